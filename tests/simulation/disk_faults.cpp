// Full, failing, lost and damaged disks.
#include "checkpoint/files/names.hpp"
#include "checkpoint/files/sealed_file.hpp"
#include "simulation/faults.hpp"
#include "spikemux/record.hpp"

namespace spikemux::simulation {

bool Faults::may_lose_a_disk() const {
  return !cluster_.has_shared_disk() && cluster_.machines().count() > 1 && cluster_.has_recovered();
}

std::optional<Duration> Faults::fill_disk(Process& victim) {
  const Duration duration = chance_.spread(1ms, 1s);
  timeline_.trace(Detail::events, "FAULT the disk of {} is full for {:.3f} s", victim.name,
                  to_seconds(duration));
  victim.volume->full_until = timeline_.now() + duration;
  return duration;
}

std::optional<Duration> Faults::fail_write(Process& victim) {
  victim.fails_next_write = true;
  return 0s;
}

Volume Faults::spoilt_copy_of(const Volume& volume) {
  Volume copy = volume.clone();
  const unsigned one_in = chance_.pick({1, 3, 10});
  for (const Path& file : copy.files_in(run_folder)) {
    if (!chance_.one_in(one_in)) continue;
    timeline_.trace(Detail::events, "spoils {}", file.native());
    copy.spoil(file, chance_);
  }
  return copy;
}

std::optional<Duration> Faults::lose_disk(Process& victim) {
  if (!may_lose_a_disk()) return std::nullopt;
  const std::optional<Duration> downtime = lose_power(victim);
  const auto backup = backups_.find(victim.computer);
  const auto fate =
      chance_.pick<std::string_view>({"empty", "damaged", backup == backups_.end() ? "empty" : "old"});
  timeline_.trace(Detail::events, "FAULT and comes back with a disk that is {}", fate);
  Volume volume = fate == "empty" ? Volume()
                  : fate == "old" ? backup->second.clone()
                                  : spoilt_copy_of(*victim.volume);
  volume.lose_power(&chance_);
  cluster_.change_disk(machine_of(victim), std::move(volume));
  // Its whole rack may go with it.
  if (const Machine machines = cluster_.machines().count(); cluster_.may_lose_a_rack()) {
    for (Machine further = 1; further < machines / 2; ++further) {
      const Machine machine = (machine_of(victim) + further) % machines;
      timeline_.trace(Detail::events, "FAULT and m{} with an empty one", machine);
      cluster_.lose_power(machine, downtime.value());
      cluster_.change_disk(machine, Volume());
    }
  }
  return downtime;
}

std::optional<Duration> Faults::spoil_newest_checkpoint(Process& victim) {
  if (cluster_.has_lost_files() || !cluster_.has_recovered()) return std::nullopt;
  // A step that every disk shows as saved is the newest, also before any process has said so.
  Step marked = max_step;
  for (Machine machine = 0; machine < cluster_.machines().count(); ++machine) {
    const auto volume = std::make_shared<Volume>(cluster_.place(machine).volume->clone());
    volume->lose_power(nullptr);
    marked = std::min(marked, last_saved_step(*make_disk(volume, 0, nullptr), run_folder));
  }
  checker_.note_saved(marked);
  const Step newest = checker_.resume_floor();
  if (newest == 0) return std::nullopt;
  const bool is_gone = chance_.one_in(2);
  timeline_.trace(Detail::events, "FAULT the checkpoint of step {} is {} everywhere", newest,
                  is_gone ? "gone" : "damaged");
  for (Machine machine = 0; machine < cluster_.machines().count(); ++machine) {
    Volume volume = cluster_.place(machine).volume->clone();
    for (const Path& file : volume.files_in(run_folder)) {
      const auto id = checkpoint::CheckpointId::parse(file.parent_path().filename().string());
      if (!id || id->step != newest || !volume.find(file)) continue;
      is_gone ? volume.remove(file.parent_path()) : volume.spoil(file, chance_);
    }
    cluster_.change_disk(machine, std::move(volume));
  }
  checker_.forgive_newest_checkpoint();
  if (is_gone) changes_until_crash_ = chance_.spread(1, 10 * cluster_.machines().processes());
  return end_job(victim);
}

std::optional<Duration> Faults::spoil_all_disks(Process& victim) {
  timeline_.trace(Detail::events, "FAULT all disks are damaged");
  for (Machine machine = 0; machine < (cluster_.has_shared_disk() ? 1 : cluster_.machines().count());
       ++machine) {
    cluster_.change_disk(machine, spoilt_copy_of(*cluster_.place(machine).volume));
  }
  checker_.forgive_all_checkpoints();
  return end_job(victim);
}

std::optional<Duration> Faults::spoil_file_in_use(Process& victim) {
  std::vector<Path> files = victim.volume->files_in(run_folder);
  // On one disk the record and the kept steps have copies, and a checkpoint has none.
  const bool is_one_disk = cluster_.has_shared_disk() || cluster_.machines().count() == 1;
  std::erase_if(files, [&](const Path& file) {
    const auto state = checkpoint::CheckpointId::parse(file.parent_path().filename().string());
    const auto series = file.extension() == ".copy" ? checkpoint::Series::copy : checkpoint::Series::original;
    const auto spikes = checkpoint::SegmentId::parse(file.filename().string(), series);
    return state ? is_one_disk && file.native().find("/kept/") == std::string::npos
                 : !spikes || spikes->range.last > checker_.resume_floor();
  });
  if (!cluster_.has_recovered() || files.empty()) return std::nullopt;
  const Path file = chance_.pick(files);
  timeline_.trace(Detail::events, "FAULT {} rots on c{}", file.native(), victim.computer);
  // A save whose own file vanishes or cannot be opened fails, as it does in fail_write().
  const auto state = checkpoint::CheckpointId::parse(file.parent_path().filename().string());
  const bool is_being_saved =
      state && (state->step > checker_.resume_floor() || file.extension() == checkpoint::unfinished_suffix);
  is_being_saved ? victim.volume->flip_a_bit(file, chance_) : victim.volume->spoil(file, chance_);
  state ? cluster_.note_loss_of_files(machine_of(victim)) : cluster_.note_loss_of_segment(machine_of(victim));
  return 0s;
}

}  // namespace spikemux::simulation
