// Compiles a job twice, so that it can use the shifts and bit scans of x86 processors since 2013.
#pragma once

namespace spikemux {
namespace detail {

template <class Job>
[[gnu::flatten]] void run_flattened(const Job& job) {
  job();
}

#if defined(__x86_64__)
template <class Job>
[[gnu::target("bmi,bmi2"), gnu::flatten]] void run_with_bmi(const Job& job) {
  job();
}
#endif

}  // namespace detail

template <class Job>
void with_bit_instructions(const Job& job) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("bmi2")) return detail::run_with_bmi(job);
#endif
  detail::run_flattened(job);
}

}  // namespace spikemux
