// The one message of the Agreement: a member's whole state, so that a lost or late one does no harm.
#pragma once

#include <optional>
#include <string>

#include "launch/agreement/generation.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::launch {

/// Members call each other so often. They count waits in ticks, so that their own pauses do not count.
inline constexpr Duration tick = std::chrono::milliseconds(250);
/// For so many ticks after the last news of it, a machine counts as present.
inline constexpr std::uint32_t ticks_present = 4;
/// Of a machine that answers every call, there is news within so many ticks.
inline constexpr std::uint32_t ticks_answering = 2;
/// The same two where answers are slow, and so calls are rare.
inline constexpr std::uint32_t ticks_present_if_slow = 20;
inline constexpr std::uint32_t ticks_answering_if_slow = 12;

inline void count_up(std::uint32_t& ticks) { ticks += ticks < ~0U ? 1 : 0; }

/// What the members of a command agree on beside the generation. Settled terms never change.
struct Terms {
  std::uint64_t run = 0;
  Digest digest = 0;           ///< Members with different digests cannot work together.
  Bytes body = {};             ///< Sent only to members that have no terms.
  TimePoint drafted = {};      ///< By this machine's clock. A message has the age.
  std::uint64_t revision = 0;  ///< Of the options. Those that a member has left behind bind nobody.
  std::uint64_t command = 0;   ///< Drawn at random. Each command has its own generations.
  MachineSet spares = {};      ///< From the draft, for the first generation. Not sent.
};

enum class Phase : std::uint8_t {
  reading,    ///< It checks its command. The rest of its state but `stop` says nothing.
  preparing,  ///< It has no terms yet, or is getting or loading the model.
  ready,      ///< It waits for the others to be so too.
  running,    ///< It has started its ranks.
  ending,     ///< They have written the report.
  gone        ///< Its last word, to those that wait outside. With a `stop`, the run has not finished.
};

enum class Stop : std::uint8_t { none, patient, urgent };

/// Why the run cannot go on without the machines that are in its way.
enum class Obstacle : std::uint8_t { none, too_few, one_folder, script, not_begun, tried };

/// The condition of the ranks that a member has started.
struct RankHealth {
  Epoch joined = 0;              ///< The newest epoch in which they have joined all others.
  Epoch started = 0;             ///< The newest in which they have loaded their state too.
  bool had_other_disks = false;  ///< Not all machines shared this one's folder then.
  Step saved = 0;
  bool are_ending = false;      ///< That is the last step, or they have been asked to stop.
  std::uint64_t intervals = 0;  ///< It rises while they simulate.
  bool are_working = true;      ///< None is paused.
  bool are_starved = false;     ///< One is silent, but only waits for a core.
  bool are_held_up = false;
  bool miss_others = false;                 ///< Those that they wait for are silent, and not only slow.
  Duration waited = {};                     ///< See Liveness.
  Duration has_held_up = {};                ///< Likewise.
  std::optional<Machine> unreachable = {};  ///< Likewise.

  bool are_stuck() const { return are_held_up || !are_working || are_starved; }
  /// Ranks tell each other of a stop only when they simulate. Until then, their last word may not get
  /// through.
  bool need_help_to_stop() const { return are_stuck() || started == 0 || started != joined; }
};

struct MemberState {
  History history;
  std::uint64_t run = 0;            ///< 0 for a new run or an empty disk.
  Bytes folder_state = {};          ///< For the leader that drafts the terms.
  std::optional<Terms> terms = {};  ///< With them, the member works in its latest generation.
  Phase phase = Phase::preparing;
  Stop stop = Stop::none;
  std::string objection = {};  ///< Why the member will not take part.
  bool wants_answer = false;

  // Which command it belongs to.
  std::uint64_t revision = 0;  ///< Of the options in its folder.
  bool begins_run = false;     ///< Its command is to make a new run.
  Epoch begun = 0;             ///< The newest epoch that it knows to have begun. An orderly end adds 1.
  Epoch attended = 0;          ///< The newest that its ranks have joined, or that came before its terms.

  // Whom it waits for.
  MachineSet missing = {};           ///< The machines that it misses, or at a start its leader.
  bool missing_are_reading = false;  ///< They all answer, in that phase.
  MachineSet unready = {};           ///< The silent ones that the generation's first awaits at the start.
  bool is_in_trouble = false;        ///< Its ranks are held up, and the launchers must see to that.
  bool has_starved_ranks = false;    ///< See RankHealth.
  Bytes hearsay = {};                ///< See Hearsay.

  // For evictions.
  bool has_working_ranks = true;
  bool has_simulated = false;               ///< So its ranks know the witness, and the run's claim there.
  Duration has_held_up = {};                ///< See RankHealth.
  std::optional<Machine> unreachable = {};  ///< Likewise, if others hear that machine.
  MachineSet unanswering = {};              ///< Those that others hear, and that it calls in vain.
  bool has_slow_answers = false;            ///< So its link is full, or it is overloaded.
  bool had_other_disks = false;             ///< See RankHealth.
  MachineSet disk_mates = {};               ///< If so, those that share its folder, itself included.
  Duration progress_timeout = Duration::max();
  bool expects_eviction = false;       ///< Enough machines can do without those that are in the way.
  Obstacle obstacle = Obstacle::none;  ///< The last that it has met.
  bool gives_up = false;
  bool takes_machines_in = false;  ///< Those that its generation lacks may wait for a place.
  bool waits_outside = false;      ///< It has no terms, and hears of such a generation.
  MachineSet tried_in_vain = {};   ///< A half that could not go on, until the run has simulated again.

  bool has_command_of(const MemberState& other) const {
    return terms && other.terms && terms->command == other.terms->command;
  }

  /// Whether this member knows that the run has gone on without `settled`, or to a later command.
  bool outdates(const MemberState& settled) const;
  /// After its ranks have failed in `tried`. Half of the machines may lack some state, or the memory, which
  /// only their ranks can tell. That must not end a run whose other half may yet come back, so this enters a
  /// generation of both. False if `tried` was no such half.
  bool wait_for_other_half(const Generation& tried);
  /// `ranks` work in `generation`.
  void learn_from(const RankHealth& ranks, const Generation& generation);

  /// With terms, `folder_state` only serves a receiver that may have to fetch the model.
  Bytes encode(TimePoint now, bool with_body, bool receiver_prepares = true) const;
  /// Empty if `message` is not a MemberState. Any other message must begin with a byte other than 0.
  static std::optional<MemberState> decode(ByteView message, Machine machine_count, TimePoint now);
};

}  // namespace spikemux::launch
