#include "launch/start/launcher/doorman.hpp"

#include <unistd.h>

#include <csignal>
#include <utility>

#include "launch/system/signals.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// A short check needs no doorman.
constexpr Duration opens_after = 300ms;
/// Long enough for the several rounds of a handshake.
constexpr Duration turn_length = 50ms;

}  // namespace

void Doorman::turn() {
  const std::lock_guard lock(mutex_);
  if (connect_ && Clock::now() - began_ > opens_after) {
    try {
      transport_ = std::exchange(connect_, {})();
    } catch (const Error&) {  // for the launcher to report, unless it finds the folder in use first
    }
  }
  if (!transport_) return;
  if (stop_ == Stop::none && is_stop_pending()) tell_of_stop();
  for (const TimePoint end = Clock::now() + turn_length; Clock::now() < end;) {
    transport_->wait(turn_length / 5, false);
    transport_->poll(*this);
  }
}

void Doorman::leave() {
  const std::lock_guard lock(mutex_);
  connect_ = {};
  transport_.reset();
}

void Doorman::on_message(Rank from, ByteView message) {
  const auto state = MemberState::decode(message, transport_->machines().processes(), Clock::now());
  if (!state || state->phase == Phase::gone || state->waits_outside) return;
  callers_.insert(from);
  if (state->wants_answer) tell(from);
  if (!state->terms && state->stop != Stop::none && stop_ == Stop::none) kill(getpid(), SIGTERM);
}

// Machines that are reading too have not called. They hear of it through the first, so that not all call all.
void Doorman::tell_of_stop() {
  stop_ = Stop::urgent;
  const Machine self = transport_->rank();
  for (Machine machine = 0; machine < transport_->machines().processes(); ++machine) {
    if (machine != self && (self == 0 || machine == 0 || callers_.contains(machine))) tell(machine);
  }
}

void Doorman::tell(Machine machine) {
  const Machine count = transport_->machines().processes();
  const MemberState own{.history = History::blank(count), .phase = Phase::reading, .stop = stop_};
  const Bytes message = own.encode(Clock::now(), false);
  const ByteView part = message;
  transport_->send(machine, {&part, 1});
}

}  // namespace spikemux::launch
