#include "checkpoint/saving/keeping.hpp"

#include <algorithm>
#include <cerrno>
#include <map>

#include "base/reading.hpp"
#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/failure.hpp"
#include "checkpoint/files/kept_notes.hpp"
#include "checkpoint/files/noting_disk.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/saving/anchor_copy.hpp"
#include "checkpoint/saving/spare_room.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr int listings_of_a_broken_folder = 3;

void copy_part(Disk& disk, const Path& from, const Path& to, const std::string& tag) {
  const SealedFile source(disk, from, FileKind::part);
  NewFile copy(disk, to, tag);
  copy_and_verify(source, copy);
  copy.replace();
}

bool is_intact(Disk& disk, const Path& part) try {
  PartReader(disk, part).verify();
  return true;
} catch (const Damage&) {
  return false;
}

/// False for a file that is damaged or cannot be read. It is left out, since a recovery may be about to mend
/// it.
bool link_or_copy(Disk& disk, const Path& from, const Path& to, const std::string& tag) try {
  if (!disk.link(from, to) && !is_intact(disk, to)) copy_part(disk, from, to, tag);
  return true;
} catch (const Damage& damage) {
  if (damage.file != from) throw;
  return false;
}

/// Has `fill` put files into that `place` of the step's folder, and makes their names durable. False if the
/// user is removing that folder, as they may.
template <class Fill>
bool fill_unless_removed(Disk& disk, const Path& run_folder, Step step, const Path& place, const Fill& fill) {
  const Path folder = kept_folder(run_folder, step) / place;
  bool is_made = false;
  try {
    disk.make_folder(folder);
    is_made = true;
    fill(folder);
    sync_kept_names(disk, run_folder, step, place);
    return true;
  } catch (const DiskError& error) {
    const auto* const failure = dynamic_cast<const ReadFailure*>(&error);
    // A file server has other errors for a folder that is gone.
    if ((failure != nullptr && failure->error == ENOENT) || (is_made && !disk.is_folder(folder)))
      return false;
    throw;
  }
}

/// An error that passes must not cost a kept step a copy.
std::vector<std::string> list_despite_passing_errors(Disk& disk, NotingDisk& noting, const Path& folder) {
  for (int attempt = 1; attempt < listings_of_a_broken_folder; ++attempt) try {
      return disk.list(folder);
    } catch (const BrokenFile&) {
    }
  return list_unless_broken(noting, folder);
}

/// By the folders that hold them, relative to the run's. A broken one is an error unless the other has parts,
/// since the run may be living with it.
std::map<Path, std::vector<PartName>> parts_of(Disk& disk, NotingDisk& noting, const Path& run_folder,
                                               const NeededState& state) {
  std::map<Path, std::vector<PartName>> found;
  for (const Path& states : states_and_copies_in({}, state.kind)) {
    const Path place = states / state.id.name();
    auto parts = parse_all<PartName>(list_despite_passing_errors(disk, noting, run_folder / place));
    if (!parts.empty()) found[place] = std::move(parts);
  }
  if (found.empty()) noting.require_no_failure();
  return found;
}

/// On one disk, what the checkpoint builds on has a copy already.
KeptCondition copy_own_part(const Context& context, const CheckpointId& id) {
  const auto copy = [&](const Path& folder) {
    copy_part(context.disk, context.folder_of(id) / PartName{context.rank()}.name(),
              folder / PartName{context.rank(), true}.name(), writer_tag(context.epoch));
  };
  const Path place = copies_in({}, StateKind::checkpoint) / id.name();
  return fill_unless_removed(context.disk, context.folder, id.step, place, copy) ? KeptCondition::sound
                                                                                 : KeptCondition::incomplete;
}

}  // namespace

bool is_kept_step(const RunOptions& options, Step step) {
  const Step period = options.checkpoints.keep_period;
  if (period == 0 || step == 0 || options.checkpoints.when == CheckpointPolicy::When::never) return false;
  return step / period > (step - 1) / options.interval_steps * options.interval_steps / period;
}

void sync_kept_names(Disk& disk, const Path& run_folder, Step step, const Path& place) {
  const Path kept = kept_folder(run_folder, step);
  for (Path each = place; !each.empty(); each = each.parent_path()) disk.sync_folder(kept / each);
  for (const Path& each : {kept, kept.parent_path(), checkpoints_in(run_folder)}) disk.sync_folder(each);
}

KeptCondition keep_state(Disk& disk, const Path& run_folder, Step step, const NeededState& state,
                         const std::string& tag) {
  NotingDisk noting(disk);
  bool has_all = true;
  for (const auto& found : parts_of(disk, noting, run_folder, state)) {
    const auto link_all = [&](const Path& folder) {
      for (const PartName& part : found.second)
        has_all =
            link_or_copy(disk, run_folder / found.first / part.name(), folder / part.name(), tag) && has_all;
    };
    if (!fill_unless_removed(disk, run_folder, step, found.first, link_all)) return KeptCondition::incomplete;
  }
  return has_all && noting.failures().empty() ? KeptCondition::sound : KeptCondition::lacks_copies;
}

KeptCondition keep_states(const Context& context, const SavedCheckpoint& saved) {
  std::vector<NeededState> states = states_needed_by(saved);
  if (saved.base) states.push_back({.id = *saved.base, .kind = StateKind::base});
  // The processes of a folder take turns, so each state is listed once.
  const std::span<const Rank> here = context.sites.ranks_on(context.site());
  KeptCondition worst = KeptCondition::sound;
  for (std::size_t at = std::ranges::find(here, context.rank()) - here.begin(); at < states.size();
       at += here.size()) {
    worst = std::max(worst, keep_state(context.disk, context.folder, saved.id.step, states[at],
                                       writer_tag(context.epoch)));
  }
  return worst;
}

void keep_for_good(const Context& context, const SavedCheckpoint& saved, Step keep_period) {
  std::optional<KeptNotes> notes;
  if (context.leads()) {
    throw_if_overtaken(context);
    notes.emplace(context.disk, context.folder).set(saved.id.step, KeptCondition::incomplete);
  }
  const bool is_alone = context.sites.count() == 1;
  bool lacks_room = is_alone && context.leads() &&
                    !SpareRoom(context, saved, keep_period).take(bytes_of_state(context, {saved.id}));
  // No folder may be made before its note.
  if (context.has_shared_site())
    lacks_room = holds_anywhere(context.communicator, checkpoint_channel, lacks_room);
  KeptCondition own = keep_states(context, saved);
  if (is_alone && own != KeptCondition::incomplete)
    own = std::max(own, lacks_room ? KeptCondition::lacks_copies : copy_own_part(context, saved.id));
  const std::uint64_t worst = all_reduce(context.communicator, checkpoint_channel,
                                         {static_cast<std::uint64_t>(own)}, Reduction::max)[0];
  if (notes) notes->set(saved.id.step, static_cast<KeptCondition>(worst));
}

}  // namespace spikemux::checkpoint
