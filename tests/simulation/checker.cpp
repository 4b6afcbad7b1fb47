#include "simulation/checker.hpp"

#include <algorithm>

#include "checkpoint/files/part.hpp"
#include "spikemux/record.hpp"

namespace spikemux::simulation {

namespace {

using checkpoint::CheckpointId;

/// By step and epoch, of the checkpoints that have a readable part.
std::map<std::pair<Step, Epoch>, checkpoint::Chain> chains_on(const Volume& volume) {
  std::map<std::pair<Step, Epoch>, checkpoint::Chain> chains;
  const auto disk = make_disk(std::make_shared<Volume>(volume.clone()), 0, nullptr);
  const Path folder = checkpoint::checkpoints_in(run_folder);
  for (const Path& file : volume.files_in(folder)) {
    const auto id = CheckpointId::parse(file.parent_path().filename().string());
    if (!id || file.parent_path().parent_path() != folder || chains.contains({id->step, id->epoch})) continue;
    try {
      chains.emplace(std::pair(id->step, id->epoch), checkpoint::PartReader(*disk, file).chain());
    } catch (const checkpoint::Damage&) {
    }
  }
  return chains;
}

/// The folder of the state that a file is a part or a copy of.
Path state_of(const Path& file) {
  const Path folder = file.parent_path();
  for (const auto kind : {checkpoint::StateKind::checkpoint, checkpoint::StateKind::slices}) {
    if (folder.parent_path() == checkpoint::copies_in(run_folder, kind))
      return checkpoint::states_in(run_folder, kind) / folder.filename();
  }
  return file.parent_path();
}

bool is_of_a_kept_step(const Path& file) { return file.native().find("kept") != std::string::npos; }

bool is_intact(Disk& disk, const Path& part) try {
  checkpoint::PartReader(disk, part).verify();
  return true;
} catch (const checkpoint::Damage&) {
  return false;
}

}  // namespace

void Checker::check_state(Step step, SourceId id, std::uint64_t state) {
  if (state == reference_.state(step, id)) return;
  timeline_.fail(fmt::format("exactly once: neuron {} has a wrong state after step {}", id, step));
}

void Checker::check_result(const RunResult& result, Step last_step) {
  if (result.last_step > last_step || result.finished != (result.last_step == last_step)) {
    return timeline_.fail(
        fmt::format("same record: the run ended at step {} of {}", result.last_step, last_step));
  }
  const std::span<const Spike> record = reference_.record_through(result.last_step);
  Digest digest = 0;
  for (const Spike spike : record) digest += digest_of(spike);
  if (result.recorded_spikes != record.size() || result.record_digest != digest) {
    timeline_.fail("same record: the reported count or digest is not the reference's");
  }
  if (result.totals != reference_.totals_through(result.last_step)) {
    timeline_.fail("exactly once: the deliveries are not the reference's");
  }
  if (!result.finished && result.last_saved_step != result.last_step) {
    timeline_.fail("saved: a requested stop is not saved");
  }
}

Step Checker::check_record(Disk& disk) {
  RecordReader reader(disk, run_folder, 1);  // The simulated disk knows no threads.
  std::span<const Spike> expected = reference_.record_through(std::min(reader.last_step(), model_.last_step));
  for (auto spikes = reader.next(); !spikes.empty(); spikes = reader.next()) {
    if (spikes.size() > expected.size() || !std::equal(spikes.begin(), spikes.end(), expected.begin())) {
      timeline_.fail(fmt::format("same record: wrong spikes at or after step {}", spikes.front().step));
      return 0;
    }
    expected = expected.subspan(spikes.size());
  }
  if (!expected.empty() || reader.last_step() > model_.last_step) {
    timeline_.fail(fmt::format("same record: a record up to step {} is not whole", reader.last_step()));
  }
  return reader.last_step();
}

void Checker::check_durable_record(const Volume& volume, Step last_step) {
  const auto after_power_loss = std::make_shared<Volume>(volume.clone());
  after_power_loss->lose_power(nullptr);
  try {
    const Step step = check_record(*make_disk(after_power_loss, 0, nullptr));
    if (step >= last_step) return;
    timeline_.fail(
        fmt::format("saved: the run ended, with its record synced to step {} of {}", step, last_step));
  } catch (const FormatError& error) {
    timeline_.fail(fmt::format("saved: the run ended, with its record not synced: {}", error.what()));
  }
}

void Checker::note_received(Epoch epoch, Rank rank, Rank processes, Step step) {
  std::vector<Step>& received = received_[epoch];
  received.resize(processes);
  received[rank] = step;
}

void Checker::check_all_received(Epoch epoch, Step step, const char* claim) {
  const std::vector<Step>& received = received_[epoch];
  const Step least = received.empty() ? 0 : *std::min_element(received.begin(), received.end());
  if (step <= least) return;
  timeline_.fail(fmt::format("done: {} step {}, but a process has only step {}", claim, step, least));
}

void Checker::check_done_step(const Liveness& liveness) {
  const auto all_received = [&](const auto& epoch) {
    return !epoch.second.empty() && std::all_of(epoch.second.begin(), epoch.second.end(),
                                                [&](Step step) { return step >= liveness.done_step; });
  };
  if (std::any_of(received_.upper_bound(liveness.epoch), received_.end(), all_received)) return;
  check_all_received(liveness.epoch, liveness.done_step, "the status names as done");
}

void Checker::check_start(Step step, Step floor) {
  if (step >= floor) return;
  timeline_.fail(
      fmt::format("resume: the run goes on after step {}, but {} was reported as saved", step, floor));
}

void Checker::check_anchor(const std::shared_ptr<Volume>& volume, Step step) try {
  using namespace checkpoint;
  const auto disk = make_disk(volume, 0, nullptr);
  std::vector<CheckpointId> ids = parse_all<CheckpointId>(disk->list(checkpoints_in(run_folder)));
  sort_newest_first(ids);
  const auto newest = std::ranges::find(ids, step, &CheckpointId::step);
  if (newest == ids.end()) return;
  const Path folder = checkpoints_in(run_folder) / newest->name();
  for (const PartName& name : parse_all<PartName>(disk->list(folder))) {
    const PartReader part(*disk, folder / name.name());
    const Step anchor = part.chain().empty() ? part.anchor().value_or(0) : 0;
    if (anchor == 0 || std::ranges::count(ids, anchor, &CheckpointId::step) > 0) continue;
    return timeline_.fail(
        fmt::format("resume: a recovery leaves a disk without the anchor of step {}", anchor));
  }
} catch (const checkpoint::Damage&) {  // by a fault since
}

void Checker::check_links(const std::set<const Volume*>& all, const Volume& own, Step step) {
  if (!model_.has_slices) return;
  checkpoint::Chain chain;
  for (const auto& [key, each] : chains_on(own)) {
    if (key.first == step) chain = each;
  }
  std::map<std::pair<Path, Rank>, std::set<std::pair<const Volume*, Path>>> places;
  for (const Volume* volume : all) {
    const auto synced = std::make_shared<Volume>(volume->clone());
    synced->lose_power(nullptr);
    const auto disk = make_disk(synced, 0, nullptr);
    for (const Path& file : synced->files_in(checkpoint::checkpoints_in(run_folder))) {
      if (const auto name = checkpoint::PartName::parse(file.filename().string());
          name && is_intact(*disk, file))
        places[{state_of(file), name->part}].emplace(volume, all.size() == 1 ? file : Path());
    }
  }
  for (const checkpoint::Link& link : chain.links) {
    for (Rank part = 0; part < link.id.parts; ++part) {
      if (places[{checkpoint::states_in(run_folder, link.kind()) / link.id.name(), part}].size() >= 2)
        continue;
      return timeline_.fail(
          fmt::format("resume: a recovery leaves part {} of {} without a copy", part, link.id.name()));
    }
  }
}

void Checker::check_room(const Volume& volume, Epoch epoch, Step step) {
  for (const Path& file : volume.files_in(checkpoint::checkpoints_in(run_folder))) {
    const auto id = checkpoint::CheckpointId::parse(file.parent_path().filename().string());
    const bool is_base = file.parent_path().parent_path().filename() == "bases";
    if (!id || is_base || is_of_a_kept_step(file) || id->epoch >= epoch || id->step <= step) continue;
    return timeline_.fail(fmt::format("saved: the interrupted save of step {} keeps its room", id->step));
  }
}

void Checker::check_disk_use(const Volume& volume, bool had_sleepers) {
  const std::size_t most = had_sleepers ? 3 : 2;
  std::set<Path> checkpoints;
  std::set<Path> bases;
  for (const Path& file : volume.files_in(Path(run_folder) / "checkpoints")) {
    if (is_of_a_kept_step(file)) continue;
    const Path folder = state_of(file);
    (folder.parent_path().filename() == "bases" ? bases : checkpoints).insert(folder);
  }
  if (model_.has_slices) {
    auto chains = chains_on(volume);
    while (chains.size() > most) chains.erase(chains.begin());
    for (const auto& [key, chain] : chains) {
      for (const checkpoint::Link& link : chain.fresh) {
        if (had_sleepers || key == chains.rbegin()->first)
          bases.erase(checkpoint::states_in(run_folder, checkpoint::StateKind::base) / link.id.name());
      }
      for (const checkpoint::Link& link : chain.links) {
        if (link.kind() == checkpoint::StateKind::slices || !chains.contains({link.id.step, link.id.epoch}))
          checkpoints.erase(checkpoint::states_in(run_folder, link.kind()) / link.id.name());
      }
    }
  }
  const std::size_t anchors = model_.is_replayable ? 1 : 0;
  if (checkpoints.size() <= most + anchors && bases.size() <= most * anchors) return;
  timeline_.fail(
      fmt::format("saved: {} checkpoints and {} bases are kept", checkpoints.size(), bases.size()));
}

void Checker::forgive_newest_checkpoint() {
  kept_.erase(kept_.lower_bound(resume_floor()), kept_.end());
  if (resume_floor() > 0) saved_.erase(resume_floor());
  trusts_marks_ = false;
}

void Checker::forgive_all_checkpoints() {
  saved_ = {0};
  kept_.clear();
  trusts_marks_ = false;
}

}  // namespace spikemux::simulation
