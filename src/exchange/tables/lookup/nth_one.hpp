// Two ways to drop a word's lowest ones: with one instruction where the processor has it, or else by sums.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace spikemux::tables {

struct NthOneBySums {
  /// `word` without its `dropped` lowest ones, which are fewer than 64.
  static std::uint64_t from(std::uint64_t word, unsigned dropped) {
    constexpr std::uint64_t each_byte = 0x0101010101010101;
    std::uint64_t sums = word - (word >> 1 & 0x55 * each_byte);
    sums = (sums & 0x33 * each_byte) + (sums >> 2 & 0x33 * each_byte);
    sums = ((sums + (sums >> 4)) & 0x0f * each_byte) * each_byte;  // byte i counts the ones up to itself
    const std::uint64_t beyond = ((sums | 0x80 * each_byte) - (dropped + 1) * each_byte) & 0x80 * each_byte;
    if (beyond == 0) return 0;
    const unsigned shift = std::countr_zero(beyond) - 7;
    const unsigned position = shift + positions[word >> shift & 0xff][dropped - (sums << 8 >> shift & 0xff)];
    return word >> position << position;
  }

 private:
  /// Of each byte's ones.
  static constexpr auto positions = [] {
    std::array<std::array<std::uint8_t, 8>, 256> table{};
    for (unsigned byte = 0; byte < table.size(); ++byte) {
      for (unsigned rest = byte, nth = 0; rest != 0; rest &= rest - 1)
        table[byte][nth++] = static_cast<std::uint8_t>(std::countr_zero(rest));
    }
    return table;
  }();
};

#if defined(__x86_64__)
struct NthOneByDeposit {
  [[gnu::target("bmi2")]] static std::uint64_t from(std::uint64_t word, unsigned dropped) {
    return _pdep_u64(~std::uint64_t{0} << dropped, word);
  }

  /// Compiles all of `job` for such processors.
  template <class Job>
  [[gnu::target("bmi,bmi2"), gnu::flatten]] static void run(const Job& job) {
    job(NthOneByDeposit{});
  }

  /// Before Zen 3, AMD's processors take a cycle or more for each bit.
  static bool is_fast() {
    return __builtin_cpu_supports("bmi2") && !__builtin_cpu_is("amdfam15h") && !__builtin_cpu_is("amdfam17h");
  }
};
#endif

/// Calls `job` with one of them.
template <class Job>
void with_fastest_nth_one(const Job& job) {
#if defined(__x86_64__)
  if (NthOneByDeposit::is_fast()) return NthOneByDeposit::run(job);
#endif
  job(NthOneBySums{});
}

}  // namespace spikemux::tables
