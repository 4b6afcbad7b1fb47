#include "launch/status/outbox.hpp"

#include "launch/status/console.hpp"

namespace spikemux::launch {

void Outbox::post(std::string line) {
  {
    const std::lock_guard lock(mutex_);
    lines_.push_back(std::move(line));
  }
  try_again();
}

void Outbox::try_again() {
  const std::lock_guard lock(mutex_);
  for (; !lines_.empty() && console_takes_output(); lines_.pop_front()) say(lines_.front());
}

void Outbox::flush() {
  const std::lock_guard lock(mutex_);
  for (; !lines_.empty(); lines_.pop_front()) say(lines_.front());
}

}  // namespace spikemux::launch
