#include "launch/start/members/deputy.hpp"

#include "launch/status/facts.hpp"
#include "launch/system/signals.hpp"

namespace spikemux::launch {

Deputy::Deputy(Duties duties)
    : duties_(std::move(duties)), thread_([this] {
        while (!end_->wait(std::chrono::milliseconds(100))) turn();
      }) {}

void Deputy::keep_fresh(StatusFile& status) {
  const std::lock_guard lock(mutex_);
  status_ = &status;
}

void Deputy::show(State state, std::vector<Rank> waiting_for) {
  const std::lock_guard lock(mutex_);
  status_->status().state = state;
  status_->status().waiting_for = std::move(waiting_for);
}

void Deputy::turn() {
  const std::lock_guard lock(mutex_);
  try {
    const TimePoint now = std::chrono::steady_clock::now();
    if (!signalled_at_ && is_stop_pending()) signalled_at_ = now;
    if (signalled_at_ && now - *signalled_at_ > duties_.patience) throw Interrupted(duties_.when);
    if (duties_.look) duties_.look();
    if (status_ != nullptr) status_->refresh_sparingly();
  } catch (const std::exception& error) {
    const Outcome outcome = outcome_of(error);
    state_end(outcome);
    if (status_ != nullptr) publish(outcome, *status_);
    duties_.end_now(outcome);
  }
}

}  // namespace spikemux::launch
