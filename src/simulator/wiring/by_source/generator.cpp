#include "simulator/wiring/by_source/generator.hpp"

#include <bit>

#ifdef __x86_64__
#include <cpuid.h>
#endif

namespace spikemux::sim {
namespace {

/// In AES's field of 256 elements.
constexpr std::uint8_t twice(std::uint8_t x) { return static_cast<std::uint8_t>(x << 1 ^ (x >> 7) * 0x1b); }

/// What each byte of the first row adds to its column, once it is substituted and mixed.
constexpr std::array<std::uint32_t, 256> columns_of_bytes = [] {
  std::array<std::uint8_t, 256> powers_of_three = {1}, inverses = {};
  for (std::size_t i = 1; i < 256; ++i)
    powers_of_three[i] = powers_of_three[i - 1] ^ twice(powers_of_three[i - 1]);
  for (std::size_t i = 0; i < 256; ++i) inverses[powers_of_three[i]] = powers_of_three[255 - i];
  std::array<std::uint32_t, 256> columns = {};
  for (std::size_t byte = 0; byte < 256; ++byte) {
    std::uint8_t substitute = 0x63;
    for (int turn = 0; turn < 5; ++turn) substitute ^= std::rotl(inverses[byte], turn);
    columns[byte] = substitute * 0x01010100U ^ twice(substitute) * 0x01000001U;
  }
  return columns;
}();

}  // namespace

RandomBlock aes_round(const RandomBlock& state, const RandomBlock& key) {
  RandomBlock next = key;
  for (int column = 0; column < 4; ++column) {
    for (int row = 0; row < 4; ++row)
      next[column] ^= std::rotl(columns_of_bytes[state[(column + row) % 4] >> 8 * row & 0xff], 8 * row);
  }
  return next;
}

AesGenerator::AesGenerator(const RandomKey& key, std::uint32_t neuron) {
  for (std::uint32_t round = 0; round <= rounds; ++round) keys_[round] = random_block(key, neuron, round);
}

RandomBlock AesGenerator::operator()(RandomBlock counter) const {
  for (std::size_t word = 0; word < counter.size(); ++word) counter[word] ^= keys_[0][word];
  for (std::size_t round = 1; round <= rounds; ++round) counter = aes_round(counter, keys_[round]);
  return counter;
}

bool has_wide_aes() {
#ifdef __x86_64__
  static const bool has = [] {
    unsigned a = 0, b = 0, c = 0, d = 0;
    return __get_cpuid_count(7, 0, &a, &b, &c, &d) != 0 && (c & bit_VAES) != 0;
  }();
  return has;
#else
  return false;
#endif
}

}  // namespace spikemux::sim
