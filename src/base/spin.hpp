// Busy-waiting that stays polite when threads outnumber cores.
#pragma once

#include <algorithm>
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

/// Cuts a thread's spinning short while half of its time goes into spins that end in sleep anyway. In a
/// virtual machine, the core that it waits for may get no real one until another sleeps, and no yield helps
/// that.
class SpinBudget {
 public:
  /// Longer than waking all workers takes, or one sleep would cause the next.
  static constexpr Duration brief = std::chrono::microseconds(250);

  Duration allow(Duration limit, TimePoint now) const {
    return now < brief_until_ ? std::min(limit, brief) : limit;
  }
  void on_vain_spin(Duration length, TimePoint now) {
    using namespace std::chrono_literals;
    if (length <= brief) return;
    if (now - since_ > 50ms) since_ = now, lost_ = {};
    if ((lost_ += length) > 25ms) brief_until_ = now + 500ms;
  }

 private:
  TimePoint since_;
  Duration lost_{};
  TimePoint brief_until_;
};

inline SpinBudget& own_spin_budget() {
  thread_local SpinBudget budget;
  return budget;
}

/// spin_until() for a thread that sleeps if it fails.
template <class Ready>
bool spin_before_sleep(Duration limit, Ready&& ready) {
  if (ready()) return true;
  const TimePoint start = std::chrono::steady_clock::now();
  const Duration allowed = own_spin_budget().allow(limit, start);
  if (spin_until(allowed, ready)) return true;
  own_spin_budget().on_vain_spin(allowed, start);
  return false;
}

}  // namespace spikemux
