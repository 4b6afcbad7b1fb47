#include "spikemux/kept_checkpoints.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <tuple>

#include "base/reading.hpp"
#include "checkpoint/files/kept_notes.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/offline/held_checkpoint.hpp"
#include "checkpoint/saving/keeping.hpp"
#include "spikemux/record.hpp"
#include "spikemux/stored_checkpoint.hpp"

namespace spikemux {

using namespace checkpoint;

namespace {

/// A run removes a checkpoint two saves later, which can be sooner than its files are linked.
constexpr int most_tries = 50;

std::vector<NeededState> states_between(Disk& disk, const Path& folder, StateKind kind, Interval steps) {
  std::vector<CheckpointId> ids;
  for (const Path& states : states_and_copies_in(folder, kind))
    std::ranges::copy(parse_all<CheckpointId>(list_unless_broken(disk, states)), std::back_inserter(ids));
  sort_newest_first(ids);
  std::vector<NeededState> states;
  for (const CheckpointId& id : ids) {
    if (id.step >= steps.first && id.step <= steps.last) states.push_back({.id = id, .kind = kind});
  }
  return states;
}

/// As the first of its parts tells.
std::vector<NeededState> states_under(Disk& disk, const Path& folder, const CheckpointId& id) {
  for (const Path& states : states_and_copies_in(folder, StateKind::checkpoint)) {
    for (const PartName& name : parse_all<PartName>(list_unless_broken(disk, states / id.name()))) try {
        const PartReader part(disk, states / id.name() / name.name());
        std::vector<NeededState> needed = states_needed_by(SavedCheckpoint{.id = id, .chain = part.chain()});
        if (const std::optional<Step> anchor = part.anchor(); anchor && part.chain().empty()) {
          std::ranges::copy(states_between(disk, folder, StateKind::checkpoint, {*anchor, *anchor}),
                            std::back_inserter(needed));
          std::ranges::copy(states_between(disk, folder, StateKind::base, {*anchor, id.step}),
                            std::back_inserter(needed));
        }
        return needed;
      } catch (const Damage&) {  // Another part may tell.
      }
  }
  return {};
}

void remove_all(Disk& disk, const Path& path) {
  if (disk.is_folder(path) && !disk.leads_elsewhere(path)) {
    for (const std::string& name : disk.list(path)) remove_all(disk, path / name);
  }
  disk.remove(path);
}

/// The run's owner must be able to write into the folders that another user makes, to keep and mend steps.
/// Only root may give a folder away, and a file system may know no owners, so errors are passed over.
void give_access_like(const struct stat& model, const Path& folder) {
  if (::chown(folder.c_str(), model.st_uid, model.st_gid) != 0)
    std::ignore = ::chown(folder.c_str(), static_cast<uid_t>(-1), model.st_gid);
  std::ignore = ::chmod(folder.c_str(), model.st_mode & ALLPERMS);
}

/// Makes the missing folders down to that `place` of the run's, each with the access of its parent.
void make_like_parents(Disk& disk, const Path& run_folder, const Path& place) {
  Path folder = run_folder;
  for (const Path& name : place) {
    const std::optional<struct stat> parent = examine(folder);
    if (disk.is_folder(folder /= name)) continue;
    disk.make_folder(folder);
    if (parent) give_access_like(*parent, folder);
  }
}

std::vector<Step> kept_steps_between(Disk& disk, const Path& run_folder, KeptCondition best,
                                     KeptCondition worst) {
  std::vector<Step> steps = steps_with_kept_folders(disk, run_folder);
  if (steps.empty()) return steps;
  // In this order: a step has a note before it has a folder, and is kept before it counts as saved.
  const Step saved = last_saved_step(disk, run_folder);
  const KeptNotes notes(disk, run_folder);
  std::erase_if(steps,
                [&](Step step) { return step > saved || notes.of(step) < best || notes.of(step) > worst; });
  return steps;
}

}  // namespace

std::vector<Step> kept_steps(Disk& disk, const Path& run_folder) {
  return kept_steps_between(disk, run_folder, KeptCondition::sound, KeptCondition::lacks_copies);
}

std::vector<Step> kept_steps(Disk& disk, const Path& run_folder, KeptCondition condition) {
  return kept_steps_between(disk, run_folder, condition, condition);
}

Step keep_last_checkpoint(Disk& disk, const Path& run_folder) {
  const std::string tag = writer_tag(std::random_device()());
  for (int tries = 1; tries <= most_tries; ++tries) {
    const Step step = last_saved_step(disk, run_folder);
    const Path kept = kept_folder(run_folder, step);
    const bool is_new = !disk.is_folder(kept);
    KeptNotes notes(disk, run_folder);
    if (is_new) notes.set(step, KeptCondition::incomplete);
    for (const NeededState& each : states_between(disk, run_folder, StateKind::checkpoint, {step, step})) {
      // The oldest first, since the run removes that first.
      std::vector<NeededState> needed = states_under(disk, run_folder, each.id);
      std::ranges::stable_sort(needed, {}, [](const NeededState& state) { return state.id.step; });
      for (const NeededState& state : needed) {
        for (const Path& states : states_and_copies_in({}, state.kind)) {
          if (const Path place = states / state.id.name(); disk.is_folder(run_folder / place))
            make_like_parents(disk, run_folder, kept_folder({}, step) / place);
        }
        keep_state(disk, run_folder, step, state, tag);
      }
    }
    if (holds_checkpoint(disk, kept, step)) {
      if (notes.of(step) == KeptCondition::incomplete) notes.set(step, KeptCondition::lacks_copies);
      return step;
    }
    if (is_new) {
      remove_all(disk, kept);
      notes.set(step, KeptCondition::sound);
    }
    if (last_saved_step(disk, run_folder) == step)
      open_checkpoint(disk, run_folder);  // which tells what it lacks
  }
  throw Fault(
      fmt::format("the run in {} removes its checkpoints before one can be kept", run_folder.string()));
}

}  // namespace spikemux
