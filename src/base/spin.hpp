// Busy-waiting that stays polite when threads outnumber cores.
#pragma once

#include <chrono>
#include <thread>

#include "spikemux/types.hpp"

namespace spikemux {

inline void relax_cpu() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

/// Whether `ready()` became true within about `limit`. After the first microseconds it offers the core to
/// other threads between tries, since the one that it waits for may need it.
template <class Ready>
bool spin_until(Duration limit, Ready&& ready) {
  const auto try_briefly = [&] {
    for (int i = 0; i < 128; ++i) {
      if (ready()) return true;
      relax_cpu();
    }
    return false;
  };
  if (try_briefly()) return true;
  const auto deadline = std::chrono::steady_clock::now() + limit;
  do {
    std::this_thread::yield();
    if (try_briefly()) return true;
  } while (std::chrono::steady_clock::now() < deadline);
  return false;
}

}  // namespace spikemux
