#include "launch/start/session/gathering.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "launch/conversion/judgement.hpp"
#include "launch/start/session/witness_choice.hpp"
#include "launch/status/console.hpp"
#include "launch/witness/open_witness.hpp"
#include "spikemux/record.hpp"
#include "spikemux/witnessed_step.hpp"

namespace spikemux::launch {

OriginState survey_origin(const Request& request, const Path& origin, Rank members,
                          const std::string& named_witness) {
  OriginState state{.folder = absolute(origin).string()};
  try {
    const std::optional<Manifest> manifest = readable_manifest(origin);
    if (manifest) std::tie(state.run, state.revision) = std::tie(manifest->run, manifest->revision);
    const StoredSteps steps = stored_steps(*make_system_disk(), origin);
    if (steps.epoch != 0) state.saved = steps.saved;
    state.is_only_disk = steps.disks == 1;
    state.epoch = steps.epoch;
    if (manifest && settings_from(manifest->options).evict_after) {
      if (const auto witness = witness_of_origin(request, origin, *manifest, steps))
        state.witnessed = witnessed_step(*witness, witness_opener(named_witness));
    }
  } catch (const WitnessAway&) {  // The branch command has told of that.
  } catch (const Error& error) {
    if (members == 1) throw;
    say(fmt::format("{}; judging without {}", error.what(), origin.string()));
  }
  return state;
}

Gathering::Gathering(std::vector<FolderState> folders, const Machines* machines, const Manifest& run)
    : folders_(std::move(folders)) {
  for (Rank member = 0; machines != nullptr && member < folders_.size(); ++member)
    folders_[member].course.folder += " on " + machines->name(machines->of(member));
  std::erase_if(folders_, [&](const FolderState& each) {
    return each.manifest && each.manifest->run != 0 && each.manifest->run != run.run;
  });
}

void Gathering::add_reasons_to(Manifest& run) const {
  for (const FolderState& each : folders_) {
    if (each.manifest && each.manifest->run == run.run) conversion::add_reasons_of(*each.manifest, run);
  }
}

// No file of theirs names the run's witness, or tells how many disks it has.
void Gathering::refuse_if_all_are_new() const {
  if (std::ranges::any_of(folders_, &FolderState::marked_epoch) ||
      std::ranges::none_of(folders_, &FolderState::is_unfilled) || has_word(&Consent::lost_steps) ||
      has_word(&Consent::missing_disks))
    return;
  throw InputError(
      "the run has gone on without the folders that are here, so other machines may have saved steps; keep "
      "them in the list, or if they are lost, end their processes and add --accept-lost-steps");
}

// A member that never had the branch command has had no say in the step. Any that is resumed may be such a
// one, since a shared folder keeps only one choice, and cannot tell whose. But an origin that has gone on
// since has done so on every disk.
void Gathering::refuse_old_origin(const Manifest& branch) const {
  if (branch.begins_at_kept_step) return;
  const Step first = branch.origin.value().step;
  std::vector<OriginState> origins;
  for (const FolderState& folder : folders_) {
    if (folder.origin.run == 0 || folder.origin.run == branch.origins_run) origins.push_back(folder.origin);
  }
  const bool may_be_from_a_backup = std::ranges::any_of(origins, [&](const OriginState& each) {
    return each.lacks_command || (each.saved && each.saved <= first);
  });
  Step saved = 0;
  for (const OriginState& each : origins) {
    saved = std::max(saved, each.witnessed);
    if (each.lacks_command || (each.is_resumed && may_be_from_a_backup))
      saved = std::max(saved, each.saved.value_or(0));
  }
  if (saved <= first || has_word(&Consent::lost_steps)) return;
  throw InputError(fmt::format(
      "this branch was set up to begin at step {0}, but its origin is saved up to step {1}; remove the "
      "branch's folder on each machine, and give the branch command again, with no earlier --from-step; or "
      "add --accept-lost-steps to begin at step {0}",
      first, saved));
}

bool Gathering::has_word(bool Consent::*word) const {
  return std::ranges::any_of(folders_, [&](const FolderState& each) { return each.consent.*word; });
}

std::optional<ScriptEnd> Gathering::script_end() const {
  std::vector<Course> courses;
  for (const FolderState& folder : folders_) courses.push_back(folder.course);
  return common_end(courses);
}

}  // namespace spikemux::launch
