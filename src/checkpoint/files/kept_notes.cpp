#include "checkpoint/files/kept_notes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "checkpoint/files/names.hpp"
#include "checkpoint/files/sealed_file.hpp"

namespace spikemux {

Path kept_folder(const Path& run_folder, Step step) {
  return checkpoint::checkpoints_in(run_folder) / "kept" / fmt::format("step{:010}", step);
}

namespace checkpoint {
namespace {

std::string name_of_note(Step step, KeptCondition condition) {
  return fmt::format("step{:010}.kept-{}", step,
                     condition == KeptCondition::incomplete ? "incomplete" : "lacks-copies");
}

/// Whether the rest fits shows when the name is made from it again.
Step step_in(std::string_view name) {
  name.remove_prefix(std::min(name.size(), name.find_first_of("0123456789")));
  Step step = 0;
  std::from_chars(name.data(), name.data() + name.size(), step);
  return step;
}

}  // namespace

KeptNotes::KeptNotes(Disk& disk, const Path& run_folder) : disk_(disk), folder_(checkpoints_in(run_folder)) {
  for (const std::string& name : disk.list(folder_)) {
    for (const KeptCondition condition : {KeptCondition::lacks_copies, KeptCondition::incomplete}) {
      if (name == name_of_note(step_in(name), condition)) notes_.emplace(step_in(name), condition);
    }
  }
}

KeptCondition KeptNotes::of(Step step) const {
  KeptCondition worst = KeptCondition::sound;
  for (auto [note, end] = notes_.equal_range(step); note != end; ++note)
    worst = std::max(worst, note->second);
  return worst;
}

std::vector<Step> KeptNotes::steps() const {
  std::vector<Step> steps;
  for (const auto& note : notes_) steps.push_back(note.first);
  return steps;
}

void KeptNotes::set(Step step, KeptCondition condition) {
  const auto [first, end] = notes_.equal_range(step);
  if (first == end && condition == KeptCondition::sound) return;
  const auto is_wanted = [&](const auto& note) { return note.second == condition; };
  if (condition != KeptCondition::sound && std::none_of(first, end, is_wanted)) {
    const Path note = folder_ / name_of_note(step, condition);
    try {
      disk_.create(note);
    } catch (const DiskError&) {
      if (!disk_.open(note)) throw;  // Otherwise a branch has just made it.
    }
  }
  for (auto note = first; note != end; ++note) {
    if (is_wanted(*note)) continue;
    if (condition != KeptCondition::sound)
      disk_.sync_folder(folder_);  // so that no power loss leaves neither
    discard(disk_, folder_ / name_of_note(step, note->second));
  }
  disk_.sync_folder(folder_);
  notes_.erase(step);
  if (condition != KeptCondition::sound) notes_.emplace(step, condition);
}

std::vector<Step> steps_with_kept_folders(Disk& disk, const Path& run_folder) {
  std::vector<Step> steps;
  for (const std::string& name : list_unless_broken(disk, kept_folder(run_folder, 0).parent_path())) {
    if (name == kept_folder({}, step_in(name)).filename()) steps.push_back(step_in(name));
  }
  return steps;
}

}  // namespace checkpoint
}  // namespace spikemux
