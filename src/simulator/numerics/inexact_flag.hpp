// The processor notes in a flag of each thread that a floating-point operation had to round.
#pragma once

#include <cfenv>

namespace spikemux::sim {

/// Whether `work` rounded nothing. The compiler keeps only such arithmetic inside it as takes its operands
/// from memory and leaves its results there.
template <class Work>
[[gnu::always_inline]] inline bool is_done_exactly(Work work) {
  const auto fence = [] { asm volatile("" : : : "memory"); };
  fence();
#if defined(__x86_64__)
  // The C library also visits the x87 unit, which takes as long as a hundred additions.
  const auto has_rounded = [] { return (__builtin_ia32_stmxcsr() & FE_INEXACT) != 0; };
  if (has_rounded()) __builtin_ia32_ldmxcsr(__builtin_ia32_stmxcsr() & ~FE_INEXACT);
#else
  const auto has_rounded = [] { return std::fetestexcept(FE_INEXACT) != 0; };
  std::feclearexcept(FE_INEXACT);
#endif
  fence();
  work();
  fence();
  return !has_rounded();
}

/// False under an emulator that lacks the flag, such as Valgrind.
inline bool notes_rounding() {
  volatile double sum = 1;
  return !is_done_exactly([&] { sum = sum + 0x1p-60; });
}

}  // namespace spikemux::sim
