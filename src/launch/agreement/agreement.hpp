// How the members of a command (its launchers, or its ranks under mpirun) agree on terms and a generation: at
// the start, when one comes back, and when one is lost. It touches no disk.
//
// A member is *settled* once it has the terms. One that is not calls the machines from the first on until one
// answers. The lowest that is present leads, and calls all. It drafts the terms once all machines of the list
// are there and none has any.
//
// Members that have started their ranks need no leader. While any machine's ranks are held up, each calls a
// few others (rings.hpp), and passes on what it has heard (hearsay.hpp). Any may then propose a generation
// (eviction.hpp). Every message shows its sender's generation, and a receiver that may enter it does, and
// tells the others that it talks to. Two proposals do no harm; see generation.hpp.
//
// With --evict-after, the ranks never give up by themselves. The member does, by a clock that stands still
// while it expects an eviction.
//
// A machine that the generation lacks may wait outside, without terms. It takes a lost one's place in the
// eviction, or a free place right after a save, when a new generation costs no step.
//
// No member starts its ranks before all have loaded the model, since ranks would take a busy machine for a
// silent one. The first machine of the generation sees to that, and the others follow whoever has started.
#pragma once

#include <functional>
#include <map>

#include "launch/agreement/calls.hpp"
#include "launch/agreement/eviction.hpp"
#include "launch/agreement/hearsay.hpp"
#include "launch/agreement/rings.hpp"
#include "spikemux/scheduler.hpp"
#include "spikemux/transport.hpp"

namespace spikemux::launch {

/// Why a member must leave.
enum class Dismissal : std::uint8_t {
  none,
  evicted,       ///< The run goes on in a generation without it.
  outdated,      ///< It has missed an epoch, or its command has been followed by another.
  displaced,     ///< Another machine has its place in the others' list.
  run_finished,  ///< While it waited outside.
  run_stopped,   ///< Likewise.
  run_refused,   ///< Likewise, at its start.
  no_answer,     ///< The timeout has passed, and nobody can be evicted.
  no_progress,   ///< Likewise, the progress timeout.
};

/// For the user.
const char* describe(Dismissal dismissal);

class Agreement final : private Receiver {
 public:
  /// turn() calls these, and passes on what they throw.
  struct Callbacks {
    /// Gives a leader the terms if no member has any, from the states of all.
    std::function<Terms(const States& states)> draft = {};
    /// Whether the draft must wait, since a member is about to send a fuller state.
    std::function<bool(const States& states)> is_incomplete = {};
    /// Sees another member's terms before they become this one's.
    std::function<void(const Terms& terms)> check = {};
    /// For a member that has started its ranks. It must leave once its latest generation is not theirs.
    std::function<RankHealth()> look_at_ranks = {};
    /// Comes before any other member hears of a generation that this one has entered.
    std::function<void(const History& history)> on_entering = {};
    std::function<void(Machine from, const std::string& objection)> on_objection = {};
    /// Gets the messages that are no MemberState. It must not throw.
    std::function<void(Machine from, ByteView message)> on_other_message = {};
    /// Whether a machine keeps the run in this one's folder now.
    std::function<bool(Machine)> shares_disk = [](Machine /*machine*/) { return false; };
    /// Whether a peer has answered that another process has this one's place in its list.
    std::function<bool()> is_displaced = {};
  };

  /// `transport` has a rank for each machine. The `limits` are for a member that has started its ranks.
  Agreement(Transport& transport, Scheduler& scheduler, MemberState own, Callbacks callbacks,
            const Limits& limits = {});

  /// Blocks until a message has come or the next tick is due.
  void wait();
  /// Takes in what has come, and acts on it. Never waits for the network.
  void turn();

  void set_folder_state(Bytes folder_state);
  void set_phase(Phase phase);
  /// Reaches the members that are starting, and those whose ranks are held up or build.
  void request_stop(Stop stop);
  void object(std::string reason);
  /// Asks `machine` for its state.
  void call(Machine machine);

  const MemberState& own() const { return own_; }
  /// The last state of each machine that has sent one.
  const std::map<Machine, MemberState>& states() const { return states_; }
  /// The machines that are known to have a rank that waits for a core.
  const MachineSet& starved() const { return starved_; }
  Dismissal dismissal() const { return dismissal_; }
  /// Why the run was refused, with that dismissal.
  const std::string& refusal() const { return refusal_; }
  /// By its ranks, while no eviction was expected.
  Duration waited() const { return waited_for_silent_ + waited_for_slow_; }

  /// For a settled member that has not started its ranks: the silent machines that keep it from doing so.
  MachineSet silent_at_start() const;
  /// For one that is ready.
  bool may_start() const;

 private:
  /// In ticks, and of the machine's own messages.
  struct Silence {
    std::uint32_t since_message = ~0U;
    std::uint32_t since_reading = ~0U;  ///< Its last message in that phase, which counts as no other.
  };

  // agreement.cpp
  void on_message(Rank from, ByteView message) override;
  void on_link(Rank peer) override;
  void look_at_ranks();
  void find_disk_mates();
  void wait_outside(const MemberState& state);
  void hear_of_end(const MemberState& last_word);
  void consider(Machine from, const MemberState& state);
  Dismissal judge(Machine from, const MemberState& state) const;
  bool heeds_stop_of(Machine from, const MemberState& state) const;
  void pass_on_outdating(const MemberState& later);
  void lead_or_follow();
  void note_missing(const MachineSet& absent, const MachineSet& reading);
  void draft_terms(const States& present);
  void keep_start_together();
  void call_at_start();
  Machine next_search_width() const;
  void make_calls(const MachineSet& wanted);
  void enter(const History& history);
  void tell(Machine machine, bool wants_answer = false);
  void tell_all_present();

  bool has_ranks() const { return own_.phase >= Phase::running && callbacks_.look_at_ranks; }
  bool has_fellow_started() const;
  bool is_active() const;
  std::uint32_t ticks_heard() const;
  bool is_heard(Machine machine) const;
  bool is_reading(Machine machine) const;
  bool is_present(Machine machine) const;
  bool takes_part(Machine machine, const MemberState& state) const;
  bool is_fellow(const MemberState& state) const;
  bool is_ready(Machine machine) const;
  std::optional<Machine> leader() const;

  // agreement_in_run.cpp
  void note_for_others(Machine from, MemberState state);
  void tick_in_run();
  void call_in_run();
  Roll call_roll();
  void evict();
  MachineSet outside() const;
  void take_machines_in();
  bool waits_for_silent() const { return ranks_.miss_others || !ranks_.are_working; }
  bool waits_in_vain() const;
  void give_up_in_time();
  void give_up();

  Transport& transport_;
  Scheduler& scheduler_;
  Machine self_;
  Machine machine_count_;
  MemberState own_;
  Callbacks callbacks_;
  Limits limits_;
  RankHealth ranks_;
  std::map<Machine, MemberState> states_;
  std::vector<Silence> silences_;
  Calls calls_;
  MachineSet unread_;               // the machines whose last message is yet to be considered, in any order
  std::map<Machine, bool> untold_;  // those to tell once a link is up, and whether to want an answer
  TimePoint next_tick_;
  Machine search_width_ = 0;      // how many machines the last tick called in search of a leader
  std::uint32_t slow_ticks_ = 0;  // of its start, with slow answers
  bool has_waited_outside_ = false;
  Dismissal dismissal_ = Dismissal::none;
  std::string refusal_;

  // With ranks.
  Hearsay hearsay_;
  Rings rings_;
  MachineSet starved_;
  std::uint32_t ticks_held_up_ = 0;   // for which any machine has been in trouble
  std::optional<Eviction> eviction_;  // meanwhile
  Duration expected_for_{};           // an eviction, in this wait
  Duration waited_for_silent_{};
  Duration waited_for_slow_{};
};

/// Tells the machines that may wait outside that the run has ended. It takes a few ticks at most. The
/// `last_word` needs only its history, a stop unless the run has finished, and an objection if it was
/// refused.
void bid_farewell(Transport& transport, Scheduler& scheduler, MachineSet machines, MemberState last_word);

}  // namespace spikemux::launch
