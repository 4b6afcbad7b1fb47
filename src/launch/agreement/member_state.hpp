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

/// What the members of a command agree on beside the generation. Settled terms never change.
struct Terms {
  std::uint64_t run = 0;
  Digest digest = 0;           ///< Members with different digests cannot work together.
  Bytes body = {};             ///< Sent only to members that have no terms.
  TimePoint drafted = {};      ///< By this machine's clock. A message has the age.
  std::uint64_t revision = 0;  ///< Of the options. Those that a member has left behind bind nobody.
  std::uint64_t command = 0;   ///< Drawn at random. Each command has its own generations.
};

enum class Phase : std::uint8_t {
  reading,    ///< It checks its command. The rest of its state but `stop` says nothing.
  preparing,  ///< It has no terms yet, or is getting or loading the model.
  ready,      ///< It waits for the others to be so too.
  running,    ///< It has started its ranks.
  ending      ///< They have written the report.
};

enum class Stop : std::uint8_t { none, patient, urgent };

/// Why the run cannot go on without the machines that are in its way.
enum class Obstacle : std::uint8_t { none, no_majority, one_folder, script };

/// The condition of the ranks that a member has started.
struct RankHealth {
  Epoch joined = 0;              ///< The newest epoch in which they have joined all others.
  Epoch started = 0;             ///< The newest in which they have loaded their state too.
  bool had_other_disks = false;  ///< Not all machines shared this one's folder then.
  std::uint64_t meeting = 0;     ///< The last after which they have started. See Meeting::id.
  std::uint64_t intervals = 0;   ///< It rises while they simulate.
  bool are_working = true;       ///< None is paused.
  bool are_starved = false;      ///< One is silent, but only waits for a core.
  bool are_held_up = false;
  bool miss_others = false;                 ///< Those that they wait for are silent, and not only slow.
  Duration waited = {};                     ///< See Liveness.
  Duration has_held_up = {};                ///< Likewise.
  std::optional<Machine> unreachable = {};  ///< Likewise.

  bool are_stuck() const { return are_held_up || !are_working || are_starved; }
};

/// What a machine remembers of the last launcher in a member's folder.
struct Predecessor {
  Epoch started = 0;  ///< The newest epoch in which its ranks have loaded their state.
  std::uint64_t command = 0;
  History history;

  bool is_outdated_by(const History& later) const {
    return later.ran != history.ran || later.entered != history.entered;
  }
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
  std::uint64_t meeting = 0;   ///< Its command's last, as in RankHealth. 0 before the first.
  std::optional<TimePoint> begun_at = {};  ///< By this machine's clock. A message has the age.

  // Whom it waits for.
  MachineSet missing = {};           ///< The machines that the leader misses.
  bool missing_are_reading = false;  ///< They all answer, in that phase.
  MachineSet unready = {};           ///< The silent ones that the generation's first awaits at the start.
  MachineSet starved = {};           ///< Those that it knows to have a rank that waits for a core.

  // For evictions.
  bool has_working_ranks = true;
  Duration has_held_up = {};                ///< See RankHealth.
  std::optional<Machine> unreachable = {};  ///< Likewise.
  bool had_other_disks = false;             ///< Likewise.
  Duration progress_timeout = Duration::max();
  /// Its leader, if a majority can do without the machines that this one waits for.
  std::optional<Machine> evicting_leader = {};
  Obstacle obstacle = Obstacle::none;  ///< The last that its leader has met.
  bool gives_up = false;
  std::optional<Predecessor> predecessor = {};  ///< Not sent.

  // For CutLinks.
  MachineSet to_call = {};      ///< A leader's followers call these too, which may be ends of cut links.
  MachineSet unanswering = {};  ///< Those that the member calls in vain.
  MachineSet heard = {};        ///< Those of `missing` that it hears at work.
  bool stands_aside = false;  ///< It has found the most cut links at itself, and leads no more in this wait.

  // For Vouching.
  bool serves_script = false;     ///< Equal for all members, and not sent.
  bool has_current_disk = false;  ///< Its machine remembers that the folder is no old one.
  /// Differs between a machine's processes, and rises whenever the member needs fresh answers.
  std::uint64_t question = 0;
  std::uint64_t answer = 0;  ///< The receiver's last question that the member has read.
  bool needs_voucher = false;
  /// With a receiver that needs one. That could no longer tell once this member has left the folder.
  bool shares_disk = false;
  /// For how long it has stood still since its command began, or since its ranks last simulated with all.
  Duration slept = {};

  bool has_slept() const { return slept > Duration(); }
  /// Its command has just been given, so the operator does not take it for replaced.
  bool is_operators_word() const { return phase < Phase::running && !has_slept(); }
  bool is_beyond_doubt() const { return serves_script || is_operators_word(); }
  bool has_command_of(const MemberState& other) const {
    return terms && other.terms && terms->command == other.terms->command;
  }

  /// Whether this member knows that the run has gone on without `settled`, or to a later command.
  bool outdates(const MemberState& settled) const;
  /// Its predecessor's, with the vote, if that one could still take part beside `settled`.
  std::optional<History> inherited_history(const MemberState& settled) const;
  /// `ranks` work in `generation`.
  void learn_from(const RankHealth& ranks, const Generation& generation);

  /// With terms, `folder_state` only serves a receiver that may have to fetch the model.
  Bytes encode(TimePoint now, bool with_body, bool receiver_prepares = true) const;
  /// Empty if `message` is not a MemberState. Any other message must begin with a byte other than 0.
  static std::optional<MemberState> decode(ByteView message, Machine machine_count, TimePoint now);
};

}  // namespace spikemux::launch
