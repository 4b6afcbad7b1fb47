#include "spikemux/stored_checkpoint.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "checkpoint/epoch/mark.hpp"

#include "checkpoint/epoch/spike_log.hpp"
#include "checkpoint/files/noting_disk.hpp"
#include "checkpoint/files/part.hpp"

#include "spikemux/record.hpp"

namespace spikemux {

using namespace checkpoint;

namespace {

/// Where the files of one run lie.
struct RunFiles {
  RunFiles(Disk& on, Path path)
      : disk(std::make_shared<NotingDisk>(on)),
        folder(std::move(path)),
        model(model_of_files(*disk, folder).value_or(0)) {}

  std::shared_ptr<NotingDisk> disk;
  Path folder;
  Digest model;
};

/// A run that goes on removes the checkpoint, so only open parts stay readable. Those of a brief one and of
/// what it builds on together leave the caller some descriptors.
std::uint64_t most_open_parts(const Chain& chain) {
  constexpr rlim_t spare = 64;
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0
             ? (std::max(limit.rlim_cur, spare) - spare) / (1 + std::max<std::size_t>(1, chain.links.size()))
             : 0;
}

/// The items of all parts of one checkpoint.
class AllItems final : public ItemReader {
 public:
  AllItems(const RunFiles& run, const CheckpointId& id, StateKind kind,
           std::optional<std::uint64_t> most_open = {})
      : disk_(run.disk), model_(run.model), most_open_(most_open), parts_(id.parts) {
    // By number, up to the first that is missing. A run that goes on may remove them while they are listed.
    for (Rank number = 0; number < id.parts; ++number) {
      for (const Path& states : states_and_copies_in(run.folder, kind)) {
        for (const bool copy : {false, true})
          add_file(id, number, states / id.name() / PartName{number, copy}.name());
      }
      if (parts_[number].files.empty()) break;
    }
    std::sort(items_.begin(), items_.end(),
              [](const LocatedItem& a, const LocatedItem& b) { return a.entry.id < b.entry.id; });
  }

  Totals totals() const override { return counts_.totals; }
  std::optional<Step> anchor() const { return anchor_; }
  const Chain& chain() const { return chain_; }
  std::uint64_t sources() const { return items_.size(); }
  bool has_all_parts() const {
    return std::none_of(parts_.begin(), parts_.end(),
                        [](const PartFiles& part) { return part.files.empty(); });
  }

  void verify() {
    Bytes item;
    for (const LocatedItem& each : items_) read(each.entry.id, item);
  }

  bool is_intact() try {
    verify();
    return true;
  } catch (const Damage&) {
    return false;
  } catch (const BrokenFile&) {
    return false;
  }

  void read(SourceId id, Bytes& item) override {
    if (id >= items_.size() || items_[id].entry.id != id) {
      throw UsageError(fmt::format("the checkpoint has no source {}", id));
    }
    const PartFiles& part = parts_[items_[id].part];
    for (std::size_t i = 0;; ++i) {
      try {
        if (i == 0 && part.open) return read_item(*part.open, items_[id].entry, item);
        return read_item(SealedFile(*disk_, part.files[i], FileKind::part), items_[id].entry, item);
      } catch (const Damage& damage) {
        if (i + 1 < part.files.size()) continue;
        if (part.open || !has_vanished(*disk_, part.files[0])) {
          damage.throw_if_unread();
          throw;
        }
        throw Fault(
            fmt::format("the run has removed {} meanwhile; stop it, or allow more open files (ulimit -n)",
                        part.files[0].string()));
      }
    }
  }

 private:
  struct PartFiles {
    std::vector<Path> files;  // with equal bytes
    std::optional<SealedFile> open;
  };

  struct LocatedItem {
    ItemEntry entry;
    Rank part = 0;
  };

  void add_file(const CheckpointId& id, Rank number, const Path& path) {
    PartFiles& part = parts_[number];
    try {
      const PartReader reader(*disk_, path);
      const PartHeader& header = reader.header();
      if (header.checkpoint != id || header.part != number || header.model != model_) return;
      if (part.files.empty()) {
        chain_ = reader.chain();
        if (!most_open_) most_open_ = most_open_parts(chain_);
        if (number < most_open_) part.open.emplace(*disk_, path, FileKind::part);
        for (const ItemEntry& entry : reader.index()) items_.push_back({entry, number});
        anchor_ = reader.anchor();
        counts_.add(reader.counts());
      }
      part.files.push_back(path);
    } catch (const Damage&) {  // a copy may still turn up
    }
  }

  std::shared_ptr<NotingDisk> disk_;
  Digest model_;
  std::optional<std::uint64_t> most_open_;
  Chain chain_;
  Counts counts_;
  std::optional<Step> anchor_;
  std::vector<PartFiles> parts_;
  std::vector<LocatedItem> items_;
};

std::vector<CheckpointId> candidates(Disk& disk, const Path& folder, Interval steps,
                                     StateKind kind = StateKind::checkpoint) {
  std::vector<CheckpointId> ids;
  std::vector<Path> folders = states_and_copies_in(folder, kind);
  std::ranges::reverse(folders);  // The copies first, since the other listing is the first to be out of date.
  for (const Path& states : folders)
    std::ranges::copy(parse_all<CheckpointId>(list_unless_broken(disk, states)), std::back_inserter(ids));
  std::erase_if(ids, [&](const CheckpointId& id) { return id.step < steps.first || id.step > steps.last; });
  sort_newest_first(ids);
  return ids;
}

/// A brief checkpoint, with what its replay needs.
struct BriefCheckpoint {
  struct Stage {
    Past past;
    std::optional<SpikeTrains> trains = {};
  };

  /// The newest base, or else the anchor. False if neither has all its parts.
  bool find_base(const RunFiles& run) {
    const Step anchor = stored->anchor().value();
    for (const auto& [kind, last] :
         {std::pair(StateKind::base, step), std::pair(StateKind::checkpoint, anchor)}) {
      for (const CheckpointId& id : candidates(*run.disk, run.folder, {anchor, last}, kind)) {
        earlier.clear();
        AllItems& items = earlier.emplace_back(run, id, kind);
        if (!items.has_all_parts() || items.anchor()) continue;
        // A base has no second copy to turn to, so damage must show before it is relied on.
        if (kind == StateKind::base && !items.is_intact()) continue;
        add_first_stage({step, id.step, &items, {}}, *stored);
        return true;
      }
    }
    add_first_stage({step, 0, nullptr, {}}, *stored);
    return anchor == 0;
  }

  /// False if a link lacks a part.
  bool find_links(const RunFiles& run) {
    const Chain& chain = stored->chain();
    // The oldest first, since a run that goes on removes that first.
    for (const Link& link : chain.links) {
      if (link.id.step > 0 &&
          !earlier.emplace_front(run, link.id, link.kind(), most_open_parts(chain)).has_all_parts())
        return false;
    }
    for (std::size_t age = 0; age < chain.links.size(); ++age) {
      Past past = chain.stage(chain.links.size() - 1 - age, step);
      if (age < earlier.size()) {
        past.base = &earlier[age];
        if (earlier[age].anchor()) past.base = &sliced.emplace_back(earlier[age]);
      }
      add_first_stage(std::move(past), age == 0 ? *stored : earlier[age - 1]);
    }
    return true;
  }

  void add_first_stage(Past past, AllItems& logged) {
    if (!stages.empty()) past.next = &stages.front().past;
    past.end = &sliced.emplace_back(logged);
    Stage& stage = stages.emplace_front(Stage{std::move(past)});
    stage.past.next_spikes = [&stage, &logged] { return next_spikes(stage, logged); };
  }

  static const SpikeTrains* next_spikes(Stage& stage, AllItems& logged) {
    if (stage.trains || stage.past.base_step == stage.past.step) return nullptr;
    const Interval steps = {stage.past.base_step + 1, stage.past.step};
    Bytes list;
    Bytes item;
    Bytes train;
    for (SourceId id = 0; id < logged.sources(); ++id) {
      logged.read(id, item);
      TrainCursor(ByteReader(item).view(), logged.anchor().value()).copy(steps, train);
      ByteWriter(list).array(train);
    }
    stage.trains.emplace(steps, logged.sources()).add(std::move(list), std::identity());
    return &*stage.trains;
  }

  std::unique_ptr<AllItems> stored;
  Step step = 0;
  std::deque<AllItems> earlier;  // newest first
  std::deque<WithoutTrains> sliced;
  std::deque<Stage> stages;
};

class BriefItems final : public ItemReader {
 public:
  explicit BriefItems(std::shared_ptr<BriefCheckpoint> brief) : brief_(std::move(brief)) {}
  void read(SourceId id, Bytes& item) override { WithoutTrains(*brief_->stored).read(id, item); }
  Totals totals() const override { return brief_->stored->totals(); }

 private:
  std::shared_ptr<BriefCheckpoint> brief_;
};

std::optional<StoredCheckpoint> try_to_open(const RunFiles& run, const CheckpointId& id,
                                            bool verifies = false) {
  auto items = std::make_unique<AllItems>(run, id, StateKind::checkpoint);
  if (!items->has_all_parts()) return std::nullopt;
  if (verifies) items->verify();
  if (!items->anchor()) return StoredCheckpoint{id.step, run.model, std::move(items)};
  const auto brief = std::make_shared<BriefCheckpoint>();
  brief->stored = std::move(items);
  brief->step = id.step;
  if (!(brief->stored->chain().empty() ? brief->find_base(run) : brief->find_links(run))) return std::nullopt;
  if (verifies) std::ranges::for_each(brief->earlier, &AllItems::verify);
  return StoredCheckpoint{
      id.step, run.model, std::make_unique<BriefItems>(brief), {brief, &brief->stages.front().past}};
}

[[noreturn]] void refuse_as_unsaved(Disk& disk, const Path& folder) {
  // A run writes a mark before its first checkpoint.
  if (!candidates(disk, folder, {1, max_step}).empty() && !newest_mark(disk, folder)) {
    throw InputError(fmt::format("{} has lost the file that says how far it is saved; resume restores it",
                                 folder.string()));
  }
  throw InputError(fmt::format("{} holds no saved checkpoint", folder.string()));
}

StoredCheckpoint open_last_saved(Disk& disk, const Path& folder, bool verifies) {
  // A run that goes on removes its older checkpoints, so files are missing only if nothing new was saved.
  for (Step saved = last_saved_step(disk, folder);;) {
    if (saved == 0) refuse_as_unsaved(disk, folder);
    const RunFiles run(disk, folder);
    // It may outrun every look at the mark. So a later checkpoint is opened first, and then found saved.
    std::vector<CheckpointId> ids = candidates(*run.disk, folder, {saved, max_step});
    std::ranges::stable_sort(ids, {}, &CheckpointId::step);
    for (const CheckpointId& id : ids) {
      std::optional<StoredCheckpoint> stored = try_to_open(run, id, verifies);
      if (stored && (id.step == saved || id.step <= last_saved_step(disk, folder))) return std::move(*stored);
    }
    if (const Step now = last_saved_step(disk, folder); std::exchange(saved, now) != now) continue;
    run.disk->require_no_failure();
    throw InputError(
        fmt::format("parts of the checkpoint of step {} are missing or damaged in {}; if the run used "
                    "several machines, stop it and bring their folders into this one with `spikemux gather`",
                    saved, folder.string()));
  }
}

}  // namespace

StoredCheckpoint open_checkpoint(Disk& disk, const Path& folder) {
  return open_last_saved(disk, folder, false);
}

void verify_checkpoint(Disk& disk, const Path& folder) { open_last_saved(disk, folder, true); }

StoredCheckpoint open_checkpoint(Disk& disk, const Path& folder, Step step) {
  const RunFiles run(disk, folder);
  for (const CheckpointId& id : candidates(*run.disk, folder, {step, step})) {
    if (std::optional<StoredCheckpoint> stored = try_to_open(run, id)) return std::move(*stored);
  }
  run.disk->require_no_failure();
  throw InputError(fmt::format("{} holds no complete checkpoint of step {}", folder.string(), step));
}

}  // namespace spikemux
