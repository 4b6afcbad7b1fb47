// What the Agreement carries without reading it: the state of each member's folder, and the terms of all.
#pragma once

#include "launch/agreement/member_state.hpp"
#include "launch/folder/checks/parting.hpp"
#include "launch/folder/files/consent.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/witness.hpp"

namespace spikemux::launch {

/// Why a member begins no run, or no branch from a step up to `through`. Other disks may hold a later one.
struct Reservation {
  std::string reason = {};
  Step through = max_step;
  bool is_void_if_kept = false;  ///< It rests on this folder's lack of a step, which another may have kept.
};

/// What a member's folder of the origin knows, for a branch that has not begun.
struct OriginState {
  std::uint64_t run = 0;           ///< 0 if its run.json is lost.
  std::optional<Step> saved = {};  ///< By its mark, if it has one.
  Step witnessed = 0;              ///< By its witness, if its machines may have evicted this one.
  std::string folder = {};         ///< Where the member has looked, once it has.
  bool lacks_command = false;      ///< It never had `branch`, so it looks where another has.
  bool is_resumed = false;         ///< It offers a stored step, and not its own choice.
  bool is_only_disk = false;       ///< By its mark.
  Epoch epoch = 0;                 ///< Likewise.
  std::uint64_t revision = 0;      ///< Of its options.
};

struct FolderState {
  std::optional<Manifest> manifest;  ///< Empty unless the folder has an intact copy of the model.
  std::uint64_t launcher = 0;        ///< See Launchers.
  Epoch newest_epoch = 0;            ///< In the folder.
  Step saved = 0;                    ///< The last step that the folder has saved or recorded.
  std::string doubt = {};            ///< Why the manifest's duration needs a second witness, if it does.
  Reservation cannot_begin = {};     ///< Why the member joins only a run that has already begun, if so.
  Digest record = 0;                 ///< See record_identity().
  Epoch marked_epoch = 0;            ///< Of its mark. 0 if it has none.
  Consent consent = {};
  bool is_only_disk = false;  ///< By its mark.
  bool is_unfilled = false;   ///< It has no mark, but has joined a run that had one.
  Course course = {};         ///< Of a script's run.
  OriginState origin = {};
  std::optional<IdleDisk> disk = {};  ///< In case the member becomes a spare.

  Bytes encode() const;
  static FolderState decode(ByteView bytes);
  static FolderState of(const MemberState& state) { return decode(state.folder_state); }
};

std::vector<FolderState> folders_of(const std::map<Machine, const MemberState*>& states);
/// Whether a member has yet to look at its folder of a branch's origin.
bool awaits_origins(const std::map<Machine, const MemberState*>& states);
/// Why the duration of `newest`, one of the `folders`, cannot be trusted unless it is `given`, if so.
std::string doubt_of(const FolderState& newest, const std::vector<FolderState>& folders,
                     const Options& given);
/// The last `count` of those whose folders are furthest behind, since a spare may have taken another's place.
/// Never the first machine, which leads the start and gets the record. Unless the user `asks_for_more`, none
/// whose disk is one of several with the state to load either, since another of those may be damaged.
/// `origin_step` is a branch's first.
MachineSet choose_spares(const std::vector<FolderState>& folders, Machine count, bool asks_for_more,
                         std::optional<Step> origin_step);
bool share_one_record(const std::map<Machine, const MemberState*>& states);

struct RunTerms {
  std::optional<Manifest> manifest;       ///< Without files. Empty if no member has one.
  Machine origin = 0;                     ///< The member that the manifest came from.
  Launchers launchers = {};               ///< By machine.
  Epoch newest_epoch = 0;                 ///< On any disk.
  Step saved = 0;                         ///< Likewise.
  Step logged = 0;                        ///< Where the longest log of a script ends.
  std::string refusal = {};               ///< Why there is no manifest, unless no member has one.
  std::string named_witness = {};         ///< By the leader's command.
  std::vector<IdleDisk> idle_disks = {};  ///< Of the spares.
  std::string doubt = {};                 ///< See doubt_of(). Not sent.

  /// Terms with the newest manifest that any of `states` holds. Where a new run is not the same on all
  /// machines, the first counts.
  static RunTerms draft(const std::map<Machine, const MemberState*>& states, Machine machine_count,
                        const Options& given);
  Terms encode() const;
  static RunTerms of(const Terms& terms);
};

}  // namespace spikemux::launch
