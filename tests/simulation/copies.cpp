#include "simulation/copies.hpp"

#include <algorithm>

#include "checkpoint/files/part.hpp"
#include "checkpoint/files/segment.hpp"
#include "simulation/checker.hpp"
#include "spikemux/kept_checkpoints.hpp"
#include "spikemux/record.hpp"

namespace spikemux::simulation {
namespace {

using namespace checkpoint;

using Disks = std::vector<std::unique_ptr<Disk>>;

/// On several disks, the files must lie on different ones. From four on, all but slices have a third.
bool are_enough(const Disks& disks, const std::multiset<const Disk*>& files, bool is_sliced = false) {
  if (disks.size() == 1) return files.size() >= 2;
  return std::set(files.begin(), files.end()).size() >= (disks.size() >= 4 && !is_sliced ? 3U : 2U);
}

std::string lack_in_record(const Disks& disks, Step saved) {
  std::vector<std::multiset<const Disk*>> files(saved);
  for (const auto& disk : disks) {
    for (const Series series : both_series) {
      std::vector<bool> is_held(saved);
      for (const SegmentId& id : parse_all<SegmentId>(disk->list(record_in(run_folder)), series)) try {
          SegmentReader(*disk, record_in(run_folder), id, series).verify();
          for (Step step = id.range.after; step < std::min(id.range.last, saved); ++step)
            is_held[step] = true;
        } catch (const Damage&) {
        }
      for (Step step = 0; step < saved; ++step) {
        if (is_held[step]) files[step].insert(disk.get());
      }
    }
  }
  const auto lone = std::ranges::find_if(files, [&](const auto& each) { return !are_enough(disks, each); });
  return lone == files.end() ? ""
                             : fmt::format("the record of step {} lacks a copy", lone - files.begin() + 1);
}

/// The states in a run's folder, or in that of a kept step.
class States {
 public:
  States(const Disks& disks, Path folder) : disks_(disks), folder_(std::move(folder)) {}

  /// Whether some checkpoint of that step and all that it builds on have all copies of each part.
  bool have_copies(Step step, bool has_fallback = false) const {
    for (const auto& disk : disks_) {
      for (const Path& states : states_and_copies_in(folder_, StateKind::checkpoint)) {
        for (const auto& id : parse_all<CheckpointId>(disk->list(states))) {
          if (id.step == step && have_copies(id, has_fallback)) return true;
        }
      }
    }
    return false;
  }

 private:
  bool have_copies(const CheckpointId& id, bool has_fallback) const {
    const std::optional<PartReader> part = any_part({id}, has_fallback && disks_.size() == 1, false);
    if (!part) return false;
    if (part->chain().empty()) return part->anchor().value_or(0) == 0 || have_copies(*part->anchor());
    return std::ranges::all_of(part->chain().links, [&](const Link& link) {
      return link.id.step == 0 || any_part(link, false, true);
    });
  }

  /// Nothing unless all parts are there, and with all copies unless they `may_be_lone`.
  std::optional<PartReader> any_part(const Link& link, bool may_be_lone, bool is_sliced) const {
    std::optional<std::pair<Disk*, Path>> any;
    for (Rank number = 0; number < link.id.parts; ++number) {
      std::multiset<const Disk*> files;
      for (const auto& disk : disks_) {
        for (const Path& states : states_and_copies_in(folder_, link.kind())) {
          for (const bool copy : {false, true}) try {
              const Path file = states / link.id.name() / PartName{number, copy}.name();
              if (has_vanished(*disk, file)) continue;
              const PartReader part(*disk, file);
              part.verify();
              is_sliced = is_sliced || !part.chain().empty();
              files.insert(disk.get());
              any = {disk.get(), file};
            } catch (const Damage&) {
            }
        }
      }
      if (may_be_lone ? files.empty() : !are_enough(disks_, files, is_sliced)) return std::nullopt;
    }
    return std::optional<PartReader>(std::in_place, *any.value().first, any.value().second);
  }

  const Disks& disks_;
  Path folder_;
};

std::string lack_in_kept_steps(const Disks& disks, const Listed& listed, Step saved) {
  std::set<Step> sound;
  for (const auto& disk : disks) {
    const std::vector<Step> kept = kept_steps(*disk, run_folder);
    const std::vector<Step> lacking = kept_steps(*disk, run_folder, KeptCondition::lacks_copies);
    if (!lacking.empty() && !listed.may_name_a_lack)
      return fmt::format("the kept step {} is named as lacking copies, for no reason", lacking.front());
    for (const Step step : listed.kept) {
      // A disk that refuses the step's folder cannot list it.
      const bool may_lack_it = listed.may_name_a_lack && !disk->is_folder(kept_folder(run_folder, step));
      if (step <= saved && !std::ranges::binary_search(kept, step) && !may_lack_it)
        return fmt::format("a disk does not list the kept step {}", step);
    }
    std::ranges::set_difference(kept, lacking, std::inserter(sound, sound.end()));
  }
  for (const Step step : sound) {
    if (!States(disks, kept_folder(run_folder, step)).have_copies(step))
      return fmt::format("the kept step {} lacks a copy", step);
  }
  return "";
}

}  // namespace

std::string find_lack_of_copies(std::span<const Volume* const> volumes, const Listed& listed) {
  Disks disks;
  for (const Volume* volume : volumes) {
    const auto synced = std::make_shared<Volume>(volume->clone());
    synced->lose_power(nullptr);
    disks.push_back(make_disk(synced, 0, nullptr));
  }
  const Step saved = std::min(listed.reached, last_saved_step(*disks.front(), run_folder));
  if (saved > 0 && !States(disks, run_folder).have_copies(saved, true))
    return fmt::format("the checkpoint of step {} or what it builds on lacks a copy", saved);
  const std::string lack = lack_in_record(disks, listed.reached);
  return lack.empty() ? lack_in_kept_steps(disks, listed, saved) : lack;
}

}  // namespace spikemux::simulation
