// The one message of the Agreement: a member's whole state, so that a lost or late one does no harm.
#pragma once

#include <optional>
#include <string>

#include "launch/agreement/generation.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::launch {

/// What the members of a command agree on beside the generation. Settled terms never change.
struct Terms {
  std::uint64_t run = 0;
  Digest digest = 0;       ///< Members with different digests cannot work together.
  Bytes body = {};         ///< Sent only to members that have no terms.
  TimePoint drafted = {};  ///< By this machine's clock. A message has the age.
  /// With the next, tells which command the terms are of: one that a member has left behind binds nobody.
  std::uint64_t revision = 0;
  std::uint64_t commands_ended = 0;  ///< Before this one; see History.
};

enum class Phase : std::uint8_t {
  reading,    ///< It checks its command or stores its history. The rest of its state but `stop` says nothing.
  preparing,  ///< It has no terms yet, or is getting or loading the model.
  ready,      ///< It waits for the others to be so too.
  running,    ///< It has started its ranks.
  ending      ///< They have written the report.
};

enum class Stop : std::uint8_t { none, patient, urgent };

struct MemberState {
  History history;
  std::uint64_t run = 0;            ///< The run that `history` is of. 0 for a new run or an empty disk.
  Bytes folder_state = {};          ///< For the leader that drafts the terms.
  std::optional<Terms> terms = {};  ///< With them, the member works in its latest generation.
  MachineSet missing = {};          ///< The machines that the leader misses.
  std::string objection = {};       ///< Why the member will not take part.
  bool has_working_ranks = true;    ///< False if the member answers, but its ranks do not.
  Stop stop = Stop::none;
  bool wants_answer = false;
  Phase phase = Phase::preparing;
  MachineSet unready = {};     ///< The silent machines that the first of the generation awaits at the start.
  std::uint64_t revision = 0;  ///< Of the options in the member's folder.
  bool begins_run = false;     ///< Its command is to make a new run.
  std::optional<Duration> evict_after = {};  ///< Without it, the member leaves nobody out.
  bool names_evict_after = false;            ///< Its own command does, so no folder's value counts.
  bool missing_are_reading = false;  ///< The wait is for those of `missing` that answer, in that phase.
  /// The machines that the member knows to have a rank that waits for a core.
  MachineSet starved = {};
  /// Those that its leaders have missed for so long that its ranks are about to give up.
  MachineSet long_missed = {};
  Duration timeout = Duration::max();  ///< After which its ranks give up a wait.
  /// Likewise, for ranks that answer. The second is the shortest of the members that it hears.
  Duration progress_timeout = Duration::max();
  Duration shortest_progress_timeout = Duration::max();
  /// Of its history at the start, by this machine's clock. A message has the age.
  std::optional<TimePoint> epoch_began = {};
  Step saved = 0;  ///< The last step that its folder has saved, and with terms any that it knows of.
  /// Its folder knew less when it took the terms. It is not sent.
  bool is_behind = false;
  /// It had a vote until then, so it remembers its generations.
  bool gave_up_vote = false;
  /// Differs between a machine's processes, and rises whenever the member needs fresh answers.
  std::uint64_t question = 0;
  std::uint64_t answer = 0;  ///< The receiver's last question that the member has read.
  /// With a receiver that needs a voucher. That one could no longer tell once this member has left the
  /// folder.
  bool shares_disk = false;
  /// For how long it has stood still since its command began, or since its ranks last simulated with all.
  Duration slept = {};

  bool has_slept() const { return slept > Duration(); }
  /// Its command has just been given, so the operator does not take it for replaced.
  bool is_operators_word() const { return phase < Phase::running && !has_slept(); }

  /// Whether this member has gone on to a later command than the one that `settled` works for.
  bool outdates(const MemberState& settled) const;

  /// `machine_count` is the length of --hosts.
  Bytes encode(Machine machine_count, TimePoint now, bool with_body) const;
  /// Empty if `message` is not a MemberState. Any other message must begin with a byte other than 0.
  static std::optional<MemberState> decode(ByteView message, Machine machine_count, TimePoint now);
};

}  // namespace spikemux::launch
