#include "launch/agreement/calls.hpp"

#include <algorithm>
#include <utility>

namespace spikemux::launch {
namespace {

/// A link loses no message while it is up. The repeats are for a peer that dropped the call, and show the
/// transport that a link has died.
constexpr std::uint32_t first_repeat_after = 2;
constexpr std::uint32_t slowest_repeat = 8;

/// A longer one shows a queue. A pause of so many times the excess leaves most of a full link to the ranks.
constexpr Duration usual_round_trip = std::chrono::milliseconds(50);
/// A longer one is that of an outage.
constexpr Duration longest_queue = 12 * tick;
constexpr Duration timed_every = 4 * tick;
constexpr int yielding = 16;
constexpr Duration longest_pause = 8 * tick;
/// Of a peer that answers, a round trip is timed well within this.
constexpr Duration timing_lasts = timed_every + 3 * longest_pause;

}  // namespace

MachineSet Calls::choose(const MachineSet& wanted, TimePoint now) {
  for (auto& [machine, peer] : peers_) {
    if (contains(wanted, machine)) continue;
    peer.ticks_unanswered = 0;
    peer.sent.reset();
    if (peer.ticks_unwanted) count_up(*peer.ticks_unwanted);
  }
  return those_of(wanted, [&](Machine machine) {
    Peer& peer = peers_[machine];
    peer.ticks_unwanted = 0;
    if (peer.ticks_unanswered == 0 && now < peer.quiet_until) return false;
    const std::uint32_t waited = peer.ticks_unanswered++;
    if (waited != 0 && waited < peer.repeat_at) return false;
    const auto paused = static_cast<std::uint32_t>(peer.pause.value_or(Duration()) / tick);
    peer.repeat_at = waited + std::clamp(waited, first_repeat_after + paused, slowest_repeat);
    return peer.is_pending = true;
  });
}

void Calls::keep_in_touch(const MachineSet& wanted, TimePoint now) {
  if (now - last_in_touch_ < tick + tick / 2) return;
  Peer* next = nullptr;
  for (const Machine machine : wanted) {
    Peer& peer = peers_[machine];
    if (peer.ticks_unanswered == 0 && (next == nullptr || peer.quiet_until < next->quiet_until)) next = &peer;
  }
  if (next != nullptr) next->quiet_until = last_in_touch_ = now;
}

MachineSet Calls::abandon(std::uint32_t ticks, const std::function<bool(Machine)>& has_link) {
  MachineSet abandoned;
  for (auto& [machine, peer] : peers_) {
    if (peer.ticks_unwanted <= ticks || (!peer.is_pending && has_link(machine))) continue;
    abandoned.push_back(machine);
    peer = {};
  }
  return abandoned;
}

void Calls::on_sent(Machine to, TimePoint now) {
  if (Peer& peer = peers_[to]; !peer.sent) peer.sent = now;
}

// Of two that want to hear from each other, mostly one calls. The other does so now and then, to time
// answers.
void Calls::on_message(Machine from, bool is_call, TimePoint now) {
  Peer& peer = peers_[from];
  if (!is_call) {
    if (const std::optional<TimePoint> sent = std::exchange(peer.sent, {}); sent)
      note_round_trip(peer, *sent, now);
  }
  last_in_touch_ = now;
  peer.ticks_unanswered = 0;
  const bool was_pending = std::exchange(peer.is_pending, false);
  const Duration pause = peer.pause.value_or(Duration());
  const bool must_time = !peer.sent && now - peer.measured > timed_every + pause;
  if (is_call ? !must_time : was_pending) peer.quiet_until = now + tick / 2 + pause;
}

// A single long one may be the peer's pause.
void Calls::note_round_trip(Peer& peer, TimePoint sent, TimePoint now) {
  const Duration round_trip = now - sent;
  if (round_trip > longest_queue) return;
  peer.measured = now;
  const Duration excess = std::min(std::exchange(peer.round_trip, round_trip), round_trip) - usual_round_trip;
  const Duration rest = peer.pause.value_or(Duration()) * 7 / 8 - tick / 10;
  peer.pause = std::clamp(std::max(yielding * excess, rest), Duration(), longest_pause);
}

std::uint32_t Calls::ticks_unanswered(Machine machine) const {
  const auto peer = peers_.find(machine);
  return peer == peers_.end() ? 0 : peer->second.ticks_unanswered;
}

bool Calls::are_slow(TimePoint now) const {
  unsigned slow = 0, quick = 0;
  for (const auto& [machine, peer] : peers_) {
    if (peer.pause && now - peer.measured < timing_lasts) ++(*peer.pause > Duration() ? slow : quick);
  }
  return slow > 0 && slow >= quick;
}

}  // namespace spikemux::launch
