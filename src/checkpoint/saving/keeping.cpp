#include "checkpoint/saving/keeping.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "checkpoint/files/noting_disk.hpp"
#include "checkpoint/saving/anchor_copy.hpp"
#include "spikemux/kept_checkpoints.hpp"

namespace spikemux {

Path kept_folder(const Path& run_folder, Step step) {
  return checkpoint::checkpoints_in(run_folder) / "kept" / fmt::format("step{:010}", step);
}

namespace checkpoint {
namespace {

constexpr int listings_of_a_broken_folder = 3;

/// A damaged file is left out, since a recovery may be about to mend it.
void link_or_copy(Disk& disk, const Path& from, const Path& to, const std::string& tag) try {
  if (disk.link(from, to) || disk.open(to) != nullptr) return;
  const SealedFile source(disk, from, FileKind::part);
  NewFile copy(disk, to, tag);
  copy_and_verify(source, copy);
  copy.replace();
} catch (const Damage& damage) {
  damage.throw_if_unread();
  if (!has_vanished(disk, from) && damage.file != from) throw;
}

/// Nothing looks at a kept step again, so an error that passes must not cost it a copy.
std::vector<std::string> list_despite_passing_errors(Disk& disk, NotingDisk& noting, const Path& folder) {
  for (int attempt = 1; attempt < listings_of_a_broken_folder; ++attempt) try {
      return disk.list(folder);
    } catch (const BrokenFile&) {
    }
  return list_unless_broken(noting, folder);
}

/// By the folders that hold them, relative to the run's. A broken one is an error unless the other has parts,
/// since the run may be living with it.
std::map<Path, std::vector<PartName>> parts_of(Disk& disk, const Path& run_folder, const NeededState& state) {
  NotingDisk noting(disk);
  std::map<Path, std::vector<PartName>> found;
  for (const Path& states : states_and_copies_in({}, state.kind)) {
    const Path place = states / state.id.name();
    auto parts = parse_all<PartName>(list_despite_passing_errors(disk, noting, run_folder / place));
    if (!parts.empty()) found[place] = std::move(parts);
  }
  if (found.empty()) noting.require_no_failure();
  return found;
}

}  // namespace

bool is_kept_step(const RunOptions& options, Step step) {
  const Step period = options.checkpoints.keep_period;
  if (period == 0 || step == 0 || options.checkpoints.when == CheckpointPolicy::When::never) return false;
  return step / period > (step - 1) / options.interval_steps * options.interval_steps / period;
}

void keep_state(Disk& disk, const Path& run_folder, Step step, const NeededState& state,
                const std::string& tag) {
  const Path kept = kept_folder(run_folder, step);
  for (const auto& [place, parts] : parts_of(disk, run_folder, state)) {
    disk.make_folder(kept / place);
    try {
      for (const PartName& part : parts)
        link_or_copy(disk, run_folder / place / part.name(), kept / place / part.name(), tag);
      for (Path each = place; !each.empty(); each = each.parent_path()) disk.sync_folder(kept / each);
      for (const Path& each : {kept, kept.parent_path(), checkpoints_in(run_folder)}) disk.sync_folder(each);
    } catch (const DiskError&) {
      if (disk.is_folder(kept / place)) throw;  // Otherwise the user is removing it, as they may.
    }
  }
}

void keep_for_good(const Context& context, const SavedCheckpoint& saved) {
  std::vector<NeededState> states = states_needed_by(saved);
  if (saved.base) states.push_back({.id = *saved.base, .kind = StateKind::base});
  // The processes of a folder take turns, so each state is listed once.
  const std::span<const Rank> here = context.sites.ranks_on(context.site());
  for (std::size_t at = std::ranges::find(here, context.rank()) - here.begin(); at < states.size();
       at += here.size())
    keep_state(context.disk, context.folder, saved.id.step, states[at], writer_tag(context.epoch));
}

}  // namespace checkpoint
}  // namespace spikemux
