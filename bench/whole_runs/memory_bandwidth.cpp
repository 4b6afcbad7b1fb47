// How fast all cores together read memory: in one stream each, and in random rows as delivery does.
//
//   bench_memory_bandwidth [GIB [ROW_BYTES]]
//
// It uses the cores that it may run on, so choose them with taskset.
#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <cstdlib>
#include <vector>

#include "spikemux/digest.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/workers.hpp"

namespace spikemux {
namespace {

constexpr std::size_t line_bytes = 64;
constexpr std::size_t lines_ahead = 64;
constexpr std::size_t repeats = 5;

std::vector<int> allowed_cores() {
  cpu_set_t set;
  sched_getaffinity(0, sizeof set, &set);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

void bind_to(int core) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(core, &set);
  sched_setaffinity(0, sizeof set, &set);
}

/// Fetches every cache line of the rows that `row_at` names, and sums one byte of each.
template <class RowAt>
std::size_t read_rows(const LargeArray<std::uint8_t>& memory, std::size_t row_bytes, RowAt row_at) {
  const std::size_t rows_ahead = (lines_ahead * line_bytes + row_bytes - 1) / row_bytes;
  std::size_t sum = 0;
  for (std::size_t i = 0; i < memory.size() / row_bytes; ++i) {
    const std::uint8_t* row = &memory[row_at(i) * row_bytes];
    const std::uint8_t* later = &memory[row_at(i + rows_ahead) * row_bytes];
    for (std::size_t at = 0; at < row_bytes; at += line_bytes) {
      __builtin_prefetch(later + at);
      sum += row[at];
    }
  }
  return sum;
}

/// `read` returns how many lines it saw.
void report(std::string_view name, Workers& workers, const std::function<std::size_t(Worker)>& read) {
  std::vector<double> gb_per_s;
  for (std::size_t repeat = 0; repeat < repeats; ++repeat) {
    std::atomic<std::size_t> lines = 0;
    const TimePoint start = std::chrono::steady_clock::now();
    workers.run([&](Worker worker) { lines += read(worker); });
    const double seconds = to_seconds(std::chrono::steady_clock::now() - start);
    gb_per_s.push_back(static_cast<double>(lines * line_bytes) / seconds / 1e9);
  }
  std::sort(gb_per_s.begin(), gb_per_s.end());
  fmt::print("{} on {} cores, best / median / worst: {:.1f} / {:.1f} / {:.1f} GB/s\n", name, workers.size(),
             gb_per_s.back(), gb_per_s[repeats / 2], gb_per_s.front());
}

int probe(double gib, std::size_t row_bytes) {
  const std::vector<int> cores = allowed_cores();
  if (!(gib > 0 && gib < 1e6) || row_bytes == 0 || row_bytes % line_bytes != 0) {
    fmt::print(stderr, "usage: bench_memory_bandwidth [GIB [ROW_BYTES, a multiple of {}]]\n", line_bytes);
    return 2;
  }
  const std::size_t rows = static_cast<std::size_t>(gib * 0x1p30) / cores.size() / row_bytes + 1;
  const auto workers =
      make_thread_pool(static_cast<Worker>(cores.size()), [&](Worker worker) { bind_to(cores[worker]); });
  std::vector<LargeArray<std::uint8_t>> memory(cores.size());
  workers->run([&](Worker worker) {
    memory[worker] = LargeArray<std::uint8_t>(rows * row_bytes);
    std::fill(memory[worker].begin(), memory[worker].end(), 1);
  });
  report("Streaming", *workers, [&](Worker worker) {
    return read_rows(memory[worker], row_bytes, [&](std::size_t i) { return std::min(i, rows - 1); });
  });
  report(fmt::format("Random rows of {} bytes", row_bytes), *workers, [&](Worker worker) {
    return read_rows(memory[worker], row_bytes, [&](std::size_t i) { return (mix(i) >> 32) * rows >> 32; });
  });
  return 0;
}

}  // namespace
}  // namespace spikemux

int main(int argc, char** argv) {
  return spikemux::probe(argc > 1 ? std::strtod(argv[1], nullptr) : 8,
                         argc > 2 ? std::strtoul(argv[2], nullptr, 10) : 2048);
}
