// When a member may call another. Trouble lowers the traffic: a peer has one pending call, which is repeated
// ever more rarely, and a peer that answers slowly is left alone for a while.
#pragma once

#include <functional>
#include <map>

#include "launch/agreement/member_state.hpp"

namespace spikemux::launch {

class Calls {
 public:
  /// Call it once in each tick, with all that the member wants to hear from. Gives those to call now.
  MachineSet choose(const MachineSet& wanted, TimePoint now);
  /// Before choose(). Ends one pause if all have lasted so long that the member would pass for silent.
  void keep_in_touch(const MachineSet& wanted, TimePoint now);
  /// Gives those that were called, and have not been wanted for `ticks`, each once: if their last call is
  /// still pending, or `has_link` denies them. The transport would dial a machine that has gone for ever.
  MachineSet abandon(std::uint32_t ticks, const std::function<bool(Machine)>& has_link);
  /// The call has left, which it does only once a link is up.
  void on_sent(Machine to, TimePoint now);
  /// Any message ends the pending call. A slow answer puts the next one off.
  void on_message(Machine from, bool is_call, TimePoint now);

  /// For how long a call has been pending.
  std::uint32_t ticks_unanswered(Machine machine) const;
  /// Whether at least half of those that have lately answered did so slowly.
  bool are_slow(TimePoint now) const;

 private:
  struct Peer {
    std::uint32_t ticks_unanswered = 0;
    std::uint32_t repeat_at = 0;                  // of those
    std::optional<std::uint32_t> ticks_unwanted;  // once it has been called
    bool is_pending = false;
    std::optional<TimePoint> sent;
    Duration round_trip{};
    TimePoint measured;
    std::optional<Duration> pause;  // once it has answered
    TimePoint quiet_until = TimePoint::min();
  };

  void note_round_trip(Peer& peer, TimePoint sent, TimePoint now);

  std::map<Machine, Peer> peers_;
  TimePoint last_in_touch_;
};

}  // namespace spikemux::launch
