// How the members of a command (its launchers, or its ranks under mpirun) agree on terms and a generation: at
// the start, when one comes back, and when one is lost.
//
// A member is *settled* once it has the terms. One that is not, or whose ranks are held up, calls the
// machines from the first on until one answers. The lowest that is present leads, and calls all. Once each
// has answered, or has been silent for `evict_after`, the leader enters a generation of those present, if
// their current generation cannot run. Every message shows its sender's generation, and a receiver that may
// enter it does. Two leaders do no harm; see generation.hpp.
//
// If the ranks would give up before the last of several missing machines has had its time, that one is kept
// in the generation, whose new ranks wait for it anew.
//
// A member that is still reading its command, or storing its history, is neither present nor silent, so all
// wait for it.
//
// A member that may have been replaced takes or gives the terms only if a second disk vouches; see
// vouching.hpp.
//
// No member starts its ranks before all have loaded the model, since ranks would take a busy machine for a
// silent one. The first machine of the generation sees to that, and the others follow whoever has started.
#pragma once

#include <functional>
#include <map>

#include "launch/agreement/member_state.hpp"
#include "launch/agreement/vouching.hpp"
#include "spikemux/scheduler.hpp"
#include "spikemux/transport.hpp"

namespace spikemux::launch {

/// Why a member must leave.
enum class Dismissal : std::uint8_t {
  none,
  evicted,       ///< The run goes on in a generation without it.
  outdated,      ///< Its command has been followed by another.
  displaced,     ///< Another machine has its place in the others' list.
  only_witness,  ///< It may have been replaced while it waited, and no second disk would know.
};

/// For the user.
const char* describe(Dismissal dismissal);

class Agreement final : private Receiver {
 public:
  static constexpr Duration tick = std::chrono::milliseconds(250);

  /// turn() calls these, and passes on what they throw.
  struct Callbacks {
    /// Makes the history durable. No other member hears of a change before it returns.
    std::function<void(const MemberState& own)> store;
    /// Gives a leader the terms if no member has any, from the states of all that are present.
    std::function<Terms(const std::map<Machine, const MemberState*>& states)> draft = {};
    /// Sees another member's terms before they become this one's.
    std::function<void(const Terms& terms)> check = {};
    std::function<void(Machine from, const std::string& objection)> on_objection = {};
    /// Gets the messages that are no MemberState. It must not throw.
    std::function<void(Machine from, ByteView message)> on_other_message = {};
    /// Brings `own.folder_state` and `own.saved` up to date before a member without terms is sent it.
    std::function<void(MemberState& own)> refresh = {};
    /// After which ranks that wait give up. A machine that still reads its model is evicted before that.
    Duration timeout = Duration::max();
    /// For how long the member has stood still since the last call.
    std::function<Duration()> time_slept = {};
    Vouching::SharesDisk shares_disk = [](Machine /*machine*/) { return false; };
    /// Whether a peer has answered that another process has this one's place in its list.
    std::function<bool()> is_displaced = {};
    /// Whether another member may keep its marks in this one's folder now.
    std::function<bool()> shares_folder = {};
    /// For how long the member's command has been going, with all its sleeps.
    std::function<Duration()> age = {};
    /// The member has no run and names only options that `states` have, so it takes nothing back, however
    /// old.
    std::function<bool(const std::map<Machine, const MemberState*>& states)> changes_nothing = {};
    /// Whether this very member was present when the terms were drafted, and not a predecessor.
    std::function<bool(const Terms& terms, const MemberState& own)> are_drafted_with = {};
  };

  /// The condition of the ranks that a settled member has started.
  struct RankHealth {
    bool have_joined = false;  ///< They have joined all ranks of the member's latest generation.
    bool are_held_up = false;
    bool are_working = true;
    Epoch epoch = 0;               ///< The newest in which they have begun to simulate.
    bool are_starved = false;      ///< One is silent, but only waits for a core.
    Epoch joined_epoch = 0;        ///< The newest in which they have joined all others.
    bool had_other_disks = false;  ///< Not all machines shared this one's folder when they last began.
    std::uint64_t intervals = 0;   ///< It rises while they simulate.
  };

  /// `transport` has a rank for each machine.
  Agreement(Transport& transport, Scheduler& scheduler, MemberState own, Callbacks callbacks);

  /// Blocks until a message has come or the next tick is due, and at most for `limit`.
  void wait(Duration limit = tick);
  /// Takes in what has come, and acts on it. Never waits for the network.
  void turn();

  /// For Callbacks::store. Has another thread run `work`, and meanwhile answers as a member that reads.
  void stand_in_during(const std::function<void()>& work);
  /// In place of a next turn. Those that have asked for a stop meanwhile may be gone before they are called.
  void heed_held_back_stops();

  /// Call it before a turn, and only with the ranks of the generation that own() shows.
  void report(const RankHealth& ranks);
  /// The history that such a report would store, if it would store one.
  std::optional<History> history_after(const RankHealth& ranks) const;
  void set_folder_state(Bytes folder_state);
  void set_phase(Phase phase);
  /// Reaches the members that are starting, and those whose ranks are held up and so cannot pass it on.
  void request_stop(Stop stop);
  void object(std::string reason);
  /// Asks `machine` for its state.
  void call(Machine machine);

  const MemberState& own() const { return own_; }
  /// The last state of each machine that has sent one.
  const std::map<Machine, MemberState>& states() const { return states_; }
  Dismissal dismissal() const { return dismissal_; }
  /// The machines whose ranks wait for a core, as far as it knows. It asks while a stop is held up.
  MachineSet starved() const;
  /// After which the first ranks give up on one that hangs, as far as it knows. It asks while any are held
  /// up.
  Duration shortest_progress_timeout() const;
  /// The longest --evict-after that this member or its leader goes by.
  Duration longest_evict_after() const;

  /// For a settled member that has not started its ranks: the silent machines that keep it from doing so.
  MachineSet silent_at_start() const;
  /// For one that is ready.
  bool may_start() const;

 private:
  /// Counted in ticks, so that a member's own pause makes nobody else seem silent.
  struct Silence {
    std::uint32_t since_message = ~0U;
    std::uint32_t since_call = ~0U;     ///< The machine's last call to this member.
    std::uint32_t since_reading = ~0U;  ///< Its last message in that phase, which counts as no other.
    std::uint32_t ticks_reading = 0;
    std::uint32_t unanswered_calls = 0;
    std::uint32_t calls_without_ranks = 0;  ///< Since it last said that its ranks work.
    std::uint32_t since_leader_missed = 0;  ///< 0 unless one has. It outlives that leader.
    std::uint32_t since_long_missed = ~0U;  ///< Since any member last said so.
  };

  void on_message(Rank from, ByteView message) override;
  void on_link(Rank peer) override;
  void note_reader(Machine from, Stop stop);
  void consider(Machine from, const MemberState& state);
  Dismissal judge(Machine from, const MemberState& state) const;
  bool is_overtaken_by(const MemberState& state) const;
  bool heeds_stop_of(Machine from, const MemberState& state) const;
  void pass_on_outdating(const MemberState& later);
  bool is_proposed_to_it(const History& history, const Terms& terms) const;
  bool finds_remembered(const Generation& ran, std::uint64_t run);
  void seek_voucher(bool is_tick);
  void lead();
  void take_newest_evict_after(const std::map<Machine, const MemberState*>& present);
  void keep_start_together();
  void make_calls();
  Machine next_search_width() const;
  void enter(const History& history, const Terms& terms);
  void tell(Machine machine, bool wants_answer = false);
  void tell_all_present();

  Duration shortest(Duration MemberState::*progress_timeout) const;
  bool is_active() const;
  bool is_heard(Machine machine) const;
  bool is_reading(Machine machine) const;
  bool is_present(Machine machine) const;
  bool is_fellow(const MemberState& state) const;
  bool is_ready(Machine machine) const;
  bool is_silent(Machine machine) const;
  bool is_last_moment(std::uint32_t calls) const;
  bool is_overdue(Machine machine) const;
  bool is_long_missed(Machine machine) const;
  bool is_time_to_evict() const;
  std::optional<Machine> leader() const;
  bool can_run(const MemberState& settled, const std::map<Machine, const MemberState*>& present) const;

  Transport& transport_;
  Scheduler& scheduler_;
  Machine self_;
  Machine machine_count_;
  MemberState own_;
  Callbacks callbacks_;
  std::map<Machine, MemberState> states_;
  Vouching vouching_;
  std::vector<Silence> silences_;
  MachineSet unread_;                // the machines whose last message is yet to be considered, in any order
  std::map<Rank, Bytes> held_back_;  // what came to a stand-in, for the next turn
  TimePoint next_tick_;
  Machine search_width_ = 0;        // how many machines the last tick called in search of a leader
  std::size_t vouchers_asked_ = 0;  // likewise, in search of a second disk
  bool had_other_disks_ = false;
  bool is_held_up_ = false;
  bool is_starved_ = false;
  bool is_overtaken_ = false;
  bool has_asked_in_tick_ = false;
  std::uint32_t ticks_in_majority_ = 0;  // for which this member has led one
  Epoch joined_epoch_ = 0;
  Epoch missed_epoch_ = 0;  // in which others have simulated before its ranks had joined it
  Duration shortest_timeout_ = Duration::max();  // of those that it has led
  Duration age_at_last_turn_{};
  Dismissal dismissal_ = Dismissal::none;
};

}  // namespace spikemux::launch
