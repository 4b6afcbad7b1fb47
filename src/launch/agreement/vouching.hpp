// Keeps a machine that waits for restarted ones from taking saved steps back.
//
// A waiting machine may have been replaced while it was paused or cut off, and cannot know that by itself.
// Its successor has left a trace on every other disk of the run. But one disk may be lost or old, with all
// the machines that share it. So a newcomer gets the terms only once a second disk *vouches*: it is not the
// waiting machine's, and its own machine remembers that it is current. If that disk knows of a successor, it
// has an epoch that the waiting machine has missed, which dismisses that.
//
// A command that has not started its ranks needs no voucher, since it is the operator's word. That ends when
// it stands still, and it then needs one even to take the terms. Its folders are judged; see base/rivals.hpp.
//
// Nor does a script's run need one. It ends with its first machine's launcher, so that has been in every
// epoch, and dismisses a machine that has missed one.
#pragma once

#include <functional>
#include <map>

#include "launch/agreement/member_state.hpp"

namespace spikemux::launch {

class Vouching {
 public:
  /// Whether a machine keeps the run in this one's folder now. It need not be true of this one itself.
  using SharesDisk = std::function<bool(Machine)>;

  /// Keeps `own` and `states` by reference, and raises `own.question`.
  Vouching(Machine self, MemberState& own, const std::map<Machine, MemberState>& states,
           SharesDisk shares_disk);

  /// Call it when `states` has a new state of `machine`.
  void note_state(Machine machine);

  /// Call it after taking messages in, since any of them may be older than the sleep.
  void note_sleep(Duration slept);
  /// The count of the member's ranks. Once they have simulated with all others, a sleep is forgotten.
  void note_intervals(std::uint64_t intervals);

  /// The machines whose last state had no terms, and this one if it has slept without them.
  MachineSet newcomers() const;
  /// Whether this member may give `newcomer` the terms, or take them if that is itself.
  bool admits(Machine newcomer) const;
  /// For one that is not admitted. Once all machines have answered since it came, this raises the question
  /// and returns true. The newcomer must then be asked again, since it tells nobody that it has got the
  /// terms.
  bool puts_last_question(Machine newcomer);
  /// Whether no second disk vouches, and `newcomer` still had no terms after all machines had answered.
  bool has_failed(Machine newcomer) const;
  /// The first `count` machines of other disks that have not answered since the last newcomer came.
  MachineSet next_to_ask(std::size_t count) const;
  /// Whether `machines` all share this member's disk.
  bool are_on_own_disk(const MachineSet& machines) const;

 private:
  struct Arrival {
    std::uint64_t its_question;  ///< Tells it from the machine's other launchers.
    std::uint64_t own_question;
    std::optional<std::uint64_t> last_question = {};
  };

  bool is_on_own_disk(Machine machine) const { return machine == self_ || shares_disk_(machine); }
  bool is_stranger(const MemberState& state) const {
    return state.run != 0 && own_.run != 0 && state.run != own_.run;
  }
  bool may_take_terms() const;
  bool have_all_answered(Machine newcomer) const;
  bool begins_run_with(const MemberState& state) const;
  bool vouches(const MemberState& state) const;
  bool vouches_for_others(const MemberState& state) const;
  const MemberState* answer_to(std::uint64_t question, Machine machine) const;
  const MemberState* state_since(Machine newcomer, Machine machine) const;

  Machine self_;
  MemberState& own_;
  const std::map<Machine, MemberState>& states_;
  SharesDisk shares_disk_;
  std::map<Machine, Arrival> arrivals_;
  std::optional<std::uint64_t> woke_at_interval_;
};

}  // namespace spikemux::launch
