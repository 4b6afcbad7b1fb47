#include "spikemux/kept_checkpoints.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <random>

#include "checkpoint/files/part.hpp"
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

bool is_complete(Disk& disk, const Path& kept, Step step) try {
  open_checkpoint(disk, kept, step);
  return true;
} catch (const InputError&) {
  return false;
}

}  // namespace

std::vector<Step> kept_steps(Disk& disk, const Path& run_folder) {
  const std::vector<std::string> names = list_unless_broken(disk, kept_folder(run_folder, 0).parent_path());
  // A checkpoint is kept just before it counts as saved.
  const Step saved = names.empty() ? 0 : last_saved_step(disk, run_folder);
  std::vector<Step> steps;
  for (const std::string& name : names) {
    Step step = 0;
    std::from_chars(name.data() + std::min(name.size(), name.find_first_of("0123456789")),
                    name.data() + name.size(), step);
    if (step <= saved && name == kept_folder({}, step).filename()) steps.push_back(step);
  }
  return steps;
}

Step keep_last_checkpoint(Disk& disk, const Path& run_folder) {
  const std::string tag = writer_tag(std::random_device()());
  for (int tries = 1; tries <= most_tries; ++tries) {
    const Step step = last_saved_step(disk, run_folder);
    const Path kept = kept_folder(run_folder, step);
    const bool is_new = !disk.is_folder(kept);
    for (const NeededState& each : states_between(disk, run_folder, StateKind::checkpoint, {step, step})) {
      // The oldest first, since the run removes that first.
      std::vector<NeededState> needed = states_under(disk, run_folder, each.id);
      std::ranges::stable_sort(needed, {}, [](const NeededState& state) { return state.id.step; });
      for (const NeededState& state : needed) keep_state(disk, run_folder, step, state, tag);
    }
    if (is_complete(disk, kept, step)) return step;
    if (is_new) remove_all(disk, kept);
    if (last_saved_step(disk, run_folder) == step)
      open_checkpoint(disk, run_folder);  // which tells what it lacks
  }
  throw Fault(
      fmt::format("the run in {} removes its checkpoints before one can be kept", run_folder.string()));
}

}  // namespace spikemux
