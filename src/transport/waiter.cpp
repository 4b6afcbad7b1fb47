#include "transport/waiter.hpp"

#include <algorithm>

#include "base/spin.hpp"

namespace spikemux {

Waiter::Waiter(Poller& poller, bool shared_memory)
    : poller_(poller),
      flag_memory_(shared_memory ? create_shared_memory(sizeof(SleepFlag::Word)) : Descriptor()),
      flag_(flag_memory_) {
  if (!flag_.is_valid()) flag_memory_ = {};
}

void Waiter::watch(SharedLink& link) {
  const std::lock_guard lock(links_mutex_);
  links_.push_back(&link);
}

void Waiter::forget(const SharedLink& link) {
  const std::lock_guard lock(links_mutex_);
  std::erase(links_, &link);
}

void Waiter::pass_on_doorbell() {
  if (asleep_.load()) poller_.sound_alarm();
}

void Waiter::wait(Duration limit, Duration spin, bool busy_sockets) {
  spin = std::min(spin, limit);
  const auto is_ready = [&] { return has_news() || (busy_sockets && poller_.sleep(Duration::zero())); };
  if (spin <= Duration::zero() || !spin_before_sleep(spin, is_ready)) sleep(limit - spin);
  if (woken_.load()) woken_.exchange(false);
}

void Waiter::wake() {
  if (!woken_.exchange(true) && asleep_.load()) poller_.sound_alarm();
}

bool Waiter::has_news() {
  if (woken_.load()) return true;
  const std::lock_guard lock(links_mutex_);
  return std::any_of(links_.begin(), links_.end(), [](const SharedLink* link) { return link->has_work(); });
}

void Waiter::sleep(Duration limit) {
  // Others leave their news and then look at the flags, so either they or has_news will notice.
  set_asleep(true);
  if (!has_news()) poller_.sleep(limit);
  set_asleep(false);
}

void Waiter::set_asleep(bool asleep) {
  asleep_.store(asleep);
  if (flag_memory_) flag_.set(asleep);
}

}  // namespace spikemux
