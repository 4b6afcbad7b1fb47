// What the Agreement carries without reading it: the state of each member's folder, and the terms of all.
#pragma once

#include "base/rivals.hpp"
#include "launch/agreement/member_state.hpp"
#include "launch/folder/checks/parting.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::launch {

/// Why a member begins no run, or no branch from a step up to `through`. Other disks may hold a later one.
struct Reservation {
  std::string reason = {};
  Step through = max_step;
};

/// What a member's folder of the origin knows, for a branch that has not begun.
struct OriginState {
  std::uint64_t run = 0;  ///< 0 if its run.json is lost.
  bool evicts = false;
  std::vector<Standing> standings = {};  ///< As in FolderState.
  std::string folder = {};               ///< Where the member has looked, once it has.
  std::string error = {};                ///< Why it could not read that.
  bool lacks_command = false;            ///< It never had `branch`, so it looks where another has.
  bool is_resumed = false;               ///< It offers a stored step, and not its own choice.
};

/// A folder that the user has put into a member's.
struct GatheredFolder {
  std::uint64_t run = 0;
  Epoch epoch = 0;
  Step saved = 0;
  Options options = {};        ///< Those that all machines must agree on.
  std::uint64_t revision = 0;  ///< The highest of that run in any folder beside it, or in itself.
};

struct FolderState {
  std::optional<Manifest> manifest;  ///< Empty unless the folder has an intact copy of the model.
  std::uint64_t launcher = 0;        ///< See Launchers.
  Epoch newest_epoch = 0;            ///< In the folder.
  Step saved = 0;          ///< The last step that the folder, or a leaver's in it, has saved or recorded.
  std::string doubt = {};  ///< Why the manifest's duration needs a second witness, if it does.
  Reservation cannot_begin = {};  ///< Why the member joins only a run that has already begun, if so.
  Digest record = 0;              ///< See record_identity().
  bool accepts_lost_steps = false;
  Course course = {};                    ///< Of a script's run.
  SecretTraces secret = {};              ///< Of the member's command.
  std::vector<Standing> standings = {};  ///< Its own, and those of the leavers' folders in it.
  OriginState origin = {};
  std::vector<GatheredFolder> further = {};  ///< See furthest_gathered().

  Bytes encode() const;
  static FolderState decode(ByteView bytes);
  static FolderState of(const MemberState& state) { return decode(state.folder_state); }
};

std::vector<FolderState> folders_of(const std::map<Machine, const MemberState*>& states);
/// Lets a copy of a backup that was tried count as an empty folder, if the others can then go on unasked. Its
/// epoch is later than theirs, since epochs follow the clock, but it has not come as far.
void set_aside_trials(std::vector<FolderState>& folders, std::uint64_t run);
/// Whether a member has yet to look at its folder of a branch's origin.
bool awaits_origins(const std::map<Machine, const MemberState*>& states);
/// Why the options of `newest`, one of the `folders`, cannot be trusted beyond those `given`, if so.
std::string doubt_of(const FolderState& newest, const std::vector<FolderState>& folders,
                     const Options& given);
bool share_one_record(const std::map<Machine, const MemberState*>& states);

struct RunTerms {
  std::optional<Manifest> manifest;  ///< Without files. Empty if no member has one.
  Machine origin = 0;                ///< The member that the manifest came from.
  Launchers launchers = {};          ///< By machine.
  Epoch newest_epoch = 0;            ///< On any disk.
  Step saved = 0;                    ///< Likewise.
  Step logged = 0;                   ///< Where the longest log of a script ends.
  std::string refusal = {};          ///< Why there is no manifest, unless no member has one.
  bool rests_on_one_disk = false;    ///< Of the several that the run had.
  Epoch marked_epoch = 0;            ///< The newest of any folder's mark.
  std::uint64_t marked_meeting = 0;  ///< See Absence::meeting.
  std::string doubt = {};            ///< Why the user must choose further options than those given. Not sent.

  /// Terms with the newest manifest that any of `states` holds. Where a new run is not the same on all
  /// machines, the first counts.
  static RunTerms draft(const std::map<Machine, const MemberState*>& states, Machine machine_count,
                        const Options& given);
  Terms encode() const;
  static RunTerms of(const Terms& terms);
};

}  // namespace spikemux::launch
