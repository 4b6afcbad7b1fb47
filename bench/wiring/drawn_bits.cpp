// Writes the random bits of synapses that are drawn by source, without end, for a battery of tests:
//
//   bench_drawn_bits sources | dieharder -g 200 -a
//
// The argument names the part of the counter that runs fastest: `sources`, `tiles` or `candidates`.
#include <cstdio>
#include <string_view>

#include "simulator/wiring/by_source/generator.hpp"

int main(int count, char** arguments) {
  using namespace spikemux::sim;  // NOLINT(google-build-using-namespace)
  const std::string_view order = count == 2 ? arguments[1] : "";
  if (order != "sources" && order != "tiles" && order != "candidates") {
    std::fputs("usage: bench_drawn_bits sources|tiles|candidates\n", stderr);
    return 2;
  }
  // A network of 4 million neurons, whose sources have a block of counts and three candidates in each tile.
  constexpr std::array<unsigned, 4> bits = {22, 2, 14, 26};
  const std::size_t fastest = order == "sources" ? 0 : order == "candidates" ? 1 : 2;
  const AesGenerator generator({2027, Purpose::connection}, 0);
  std::array<RandomBlock, 4096> blocks;
  std::uint64_t number = 0;
  do {
    for (RandomBlock& block : blocks) {
      std::uint64_t rest = number++;
      for (const std::size_t word : {fastest, (fastest + 1) % 3, (fastest + 2) % 3, std::size_t{3}}) {
        block[word] = rest % (1U << bits[word]);
        rest >>= bits[word];
      }
      --block[1];
      block = generator(block);
    }
  } while (std::fwrite(blocks.data(), sizeof blocks, 1, stdout) == 1);
}
