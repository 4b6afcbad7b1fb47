#include "simulator/engine/state/weights.hpp"

#include <algorithm>

#include "simulator/engine/state/branch_items.hpp"
#include "simulator/engine/state/connection_lists.hpp"
#include "simulator/replay/row_replayer.hpp"
#include "simulator/replay/stored_neuron.hpp"
#include "spikemux/core_set.hpp"
#include "spikemux/stored_checkpoint.hpp"

namespace spikemux::sim {
namespace {

/// A worker takes so many targets at once: enough to fill the wiring's vectors when each target has few
/// synapses in a projection.
constexpr std::size_t targets_at_once = 64;
/// More workers would only wait for the one that writes the weights out.
constexpr Worker most_replaying_workers = 8;

using ConnectionLists = std::vector<std::vector<Connection>>;

/// Finds one type's weights in the targets' stored lists, which hold those of all learning types. For a brief
/// checkpoint, it replays them from there.
class StoredWeights {
 public:
  StoredWeights(const Model& model, const Path& folder, SynapseType type, const std::vector<bool>& is_target)
      : model_(model),
        type_(type),
        checkpoint_(open_checkpoint(*disk_, folder)),
        whole_(checkpoint_.past ? checkpoint_.past->base : checkpoint_.items.get()),
        spikes_(checkpoint_.past ? checkpoint_.past->next_spikes() : nullptr),
        others_(
            model, [&](SourceId target) { return is_target[target]; },
            [&](SynapseType other) { return other != type && learns(model.synapse_types[other]); }) {
    if (spikes_ != nullptr) load_sources();
    if (BranchItems::are_needed(model, step()))
      origin_.emplace(
          model, [&](SourceId target) { return is_target[target]; }, std::vector<Volley>());
  }

  Step step() const { return checkpoint_.step; }
  bool replays() const { return spikes_ != nullptr; }

  /// `lists` come with their first weights. Several threads may call it at once.
  void fill(std::span<const SourceId> targets, ConnectionLists& lists) const {
    std::optional<ReplayTargets> replayed;
    if (replays()) replayed.emplace(model_, targets, 1);
    if (whole_ != nullptr) load_targets(targets, lists, replayed);
    if (replayed) replay(*replayed, lists);
  }

 private:
  void load_sources() {
    ReplaySources& sources = sources_.emplace(model_);
    if (whole_ == nullptr) return;
    const NeuronRange range = traced_sources(model_)[type_];
    Bytes item;
    for (SourceId source = range.first; range.contains(source); ++source) {
      whole_->read(source, item);
      ByteReader in(StoredNeuron(model_, source, item).traces);
      sources.load(source, in);
    }
  }

  void load_targets(std::span<const SourceId> targets, ConnectionLists& lists,
                    std::optional<ReplayTargets>& replayed) const {
    std::vector<std::size_t> before(targets.size());
    std::vector<std::size_t> after(targets.size());
    others_.draw(targets, Detail::sources, [&](const ConnectionBatch& batch) {
      std::vector<std::size_t>& counts = batch.type < type_ ? before : after;
      for (const std::uint32_t nth : batch.targets) ++counts[nth];
    });
    Bytes item;
    std::vector<double> weights;
    for (std::uint32_t nth = 0; nth < targets.size(); ++nth) {
      whole_->read(targets[nth], item);
      const StoredNeuron stored(model_, targets[nth], item);
      weights.resize(before[nth] + lists[nth].size() + after[nth]);
      stored.copy_weights(weights);
      if (origin_) origin_->scale(targets[nth], weights);
      for (std::size_t next = before[nth]; const std::size_t i : stored_order(lists[nth]))
        lists[nth][i].weight = weights[next++];
      if (replayed) replayed->load(nth, stored.history);
    }
  }

  void replay(ReplayTargets& targets, ConnectionLists& lists) const {
    targets.take(0, {}, *spikes_);
    RowReplayer replayer(model_, sources_.value(), targets, *spikes_);
    for (std::uint32_t nth = 0; nth < lists.size(); ++nth) {
      for (Connection& each : lists[nth])
        replayer.add({type_, each.source, {&nth, 1}, {&each.delay, 1}, &each.weight});
    }
    replayer.finish();
  }

  const Model& model_;
  SynapseType type_;
  std::unique_ptr<Disk> disk_ = make_system_disk();
  StoredCheckpoint checkpoint_;
  ItemReader* whole_;          // null if the replay starts from step 0
  const SpikeTrains* spikes_;  // null if there is nothing to replay
  Wiring others_;
  std::optional<ReplaySources> sources_;
  std::optional<OriginSynapses> origin_;  // if the checkpoint is that of a branch's origin
};

}  // namespace

bool needs_checkpoint(const Model& model, SynapseType type) {
  return model.last_step > 0 && learns(model.synapse_types[type]);
}

Step read_weights(const Model& model, const Path& folder, SynapseType type, const WeightVisitor& visit) {
  std::vector<bool> is_target(model.neurons());
  for (const Projection& projection : model.projections) {
    if (projection.type == type)
      std::fill_n(is_target.begin() + projection.targets.first, projection.targets.size, true);
  }
  std::optional<StoredWeights> stored;
  if (needs_checkpoint(model, type)) stored.emplace(model, folder, type, is_target);
  const Wiring wiring(
      model, [&](SourceId target) { return is_target[target]; },
      [&](SynapseType each) { return each == type; });

  const Worker cores = std::min<Worker>(CoreSet::for_new_threads().cores().size(), most_replaying_workers);
  const std::unique_ptr<Workers> workers = make_thread_pool(stored && stored->replays() ? cores : 1);
  std::vector<std::vector<SourceId>> targets(workers->size());
  std::vector<ConnectionLists> lists(workers->size());
  for (SourceId next = 0; next < model.neurons();) {
    for (std::vector<SourceId>& some : targets) {
      for (some.clear(); next < model.neurons() && some.size() < targets_at_once; ++next) {
        if (is_target[next]) some.push_back(next);
      }
    }
    workers->run([&](Worker worker) {
      lists[worker] = connections_onto(wiring, targets[worker]);
      if (stored) stored->fill(targets[worker], lists[worker]);
    });
    for (Worker worker = 0; worker < workers->size(); ++worker) {
      for (std::size_t nth = 0; nth < targets[worker].size(); ++nth) {
        const SourceId target = targets[worker][nth];
        const bool has_ports = population_of(model, target).model->has_ports();
        for (const Connection& each : lists[worker][nth])
          visit(each.source, target, has_ports ? each.port + 1 : 0, each.weight, each.delay);
      }
    }
  }
  return stored ? stored->step() : 0;
}

}  // namespace spikemux::sim
