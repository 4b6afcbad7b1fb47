// Lets the compiler vectorise a loop for the processor that it runs on. The library is built for the oldest
// of its family, and unlike the simulator it does not depend on Highway.
#pragma once

namespace spikemux {

#if defined(__x86_64__)
template <class Job>
[[gnu::target("avx512f,avx512vl,avx512dq,avx512bw"), gnu::flatten]] auto with_avx512(const Job& job) {
  return job();
}

template <class Job>
[[gnu::target("avx2"), gnu::flatten]] auto with_avx2(const Job& job) {
  return job();
}
#endif

/// Returns job(), which is compiled once for each width. It should copy what it captures.
template <class Job>
auto with_wide_vectors(const Job& job) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512bw"))
    return with_avx512(job);
  if (__builtin_cpu_supports("avx2")) return with_avx2(job);
#endif
  return job();
}

}  // namespace spikemux
