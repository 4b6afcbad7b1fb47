// What the files and folders of a run are called. Every name holds the epoch that made it.
#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/files/record_blocks.hpp"
#include "spikemux/communicator.hpp"
#include "spikemux/origin.hpp"

namespace spikemux::checkpoint {

inline Path checkpoints_in(const Path& run_folder) { return run_folder / "checkpoints"; }
inline Path record_in(const Path& run_folder) { return run_folder / "record"; }

/// Bases and links have the names and files of checkpoints, in folders of their own.
enum class StateKind { checkpoint, base, slices };
inline constexpr std::array all_state_kinds = {StateKind::checkpoint, StateKind::base, StateKind::slices};

inline Path states_in(const Path& run_folder, StateKind kind) {
  if (kind == StateKind::checkpoint) return checkpoints_in(run_folder);
  return checkpoints_in(run_folder) / (kind == StateKind::base ? "bases" : "slices");
}

/// On one disk, the copies have folders of their own, so that one damaged folder does not take both files.
/// On any number of disks, these also take what a broken file or folder keeps from its usual place.
inline Path copies_in(const Path& run_folder, StateKind kind) {
  if (kind == StateKind::base) return checkpoints_in(run_folder) / "spare-bases";
  return checkpoints_in(run_folder) / (kind == StateKind::slices ? "copied-slices" : "copies");
}

inline std::vector<Path> states_and_copies_in(const Path& run_folder, StateKind kind) {
  return {states_in(run_folder, kind), copies_in(run_folder, kind)};
}

/// A checkpoint's folder, with one part for each process that wrote it.
struct CheckpointId {
  Step step = 0;
  Rank parts = 0;
  Epoch epoch = 0;

  std::string name() const;
  static std::optional<CheckpointId> parse(std::string_view name);
  friend bool operator==(const CheckpointId&, const CheckpointId&) = default;
};

/// A file in a checkpoint's folder.
struct PartName {
  Rank part = 0;
  bool copy = false;  ///< Of another machine's file, or on one disk of an anchor's.

  std::string name() const;
  static std::optional<PartName> parse(std::string_view name);
};

/// An empty file in a link's folder. On so many disks, no run goes on while one rack has all files of the
/// part.
struct ApartNote {
  Rank part = 0;
  Machine disks = 0;

  std::string name() const;
  static std::optional<ApartNote> parse(std::string_view name);
};

/// For a file that is being written in the folder of `id`: the epoch that writes it. None for any other name.
std::optional<Epoch> writer_of_unfinished(std::string_view name, const CheckpointId& id);
/// Goes between the name and the suffix of an unfinished file in an earlier epoch's folder.
std::string writer_tag(Epoch epoch);

/// On one disk the record is kept twice. Each series of segments is whole, and is merged and mended by
/// itself.
enum class Series : std::uint32_t { original, copy };
inline constexpr std::array both_series = {Series::original, Series::copy};

/// A file with all processes' recorded spikes of some steps.
struct SegmentId {
  StepRange range;
  Epoch epoch = 0;

  std::string name(Series series = Series::original) const;
  static std::optional<SegmentId> parse(std::string_view name, Series series = Series::original);
  friend auto operator<=>(const SegmentId&, const SegmentId&) = default;
};

/// A file beside the segments that says how far the run is saved. The largest one counts. On several machines
/// it also holds the epoch's Communicator::attendance().
struct Mark {
  Epoch epoch = 0;
  Step saved = 0;
  Step held = 0;       ///< This folder has the record's segments at least up to here.
  bool ended = false;  ///< The run finished, or stopped on request.
  std::uint64_t recoveries = 0;

  /// The record is ahead of the state after an end without a checkpoint, and while lost state is recomputed.
  Step reached() const { return std::max(saved, held); }
  std::string name() const;
  static std::optional<Mark> parse(std::string_view name);
  friend auto operator<=>(const Mark&, const Mark&) = default;
};

/// A file beside the segments with the counts of a run that ended at `step`.
struct SummaryId {
  Step step = 0;
  Epoch epoch = 0;
  bool copy = false;  ///< On one disk there are two.

  std::string name() const;
  static std::optional<SummaryId> parse(std::string_view name);
};

/// An empty file among the checkpoints. It stands for a saved one of which no disk has anything left, and
/// which was of this epoch or an earlier one.
struct LossNote {
  Step step = 0;
  Epoch epoch = 0;

  std::string name() const;
  static std::optional<LossNote> parse(std::string_view name);
};

/// A file that lets processes see whether they share a folder. Until the epoch has a mark, it also holds its
/// attendance, and keeps later starts from choosing an earlier epoch.
struct FolderProbe {
  Epoch epoch = 0;
  Machine machine = 0;

  std::string name() const;
  static std::optional<FolderProbe> parse(std::string_view name);
};

/// The `names` that are names of a T, parsed.
template <class T>
std::vector<T> parse_all(const std::vector<std::string>& names, auto... kind) {
  std::vector<T> parsed;
  for (const std::string& name : names) {
    if (const std::optional<T> value = T::parse(name, kind...)) parsed.push_back(*value);
  }
  return parsed;
}

/// Also drops repeats.
void sort_newest_first(std::vector<CheckpointId>& ids);

struct StoredEpochs {
  Epoch named = 0;
  Epoch begun = 0;  ///< Without probes, and so after every machine had put its probe on its disk.
};

/// The latest that the names in that folder hold. A power loss brings back no later ones.
StoredEpochs newest_epochs_in(Disk& disk, const Path& run_folder);

}  // namespace spikemux::checkpoint
