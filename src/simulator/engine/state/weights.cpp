#include "simulator/engine/state/weights.hpp"

#include <algorithm>

#include "simulator/engine/state/branch_items.hpp"
#include "simulator/engine/state/connection_lists.hpp"
#include "simulator/replay/row_replayer.hpp"
#include "simulator/replay/slices.hpp"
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
  StoredWeights(const Model& model, Disk& disk, const Path& folder, SynapseType type,
                const std::vector<bool>& is_target)
      : model_(model),
        type_(type),
        checkpoint_(open_checkpoint(disk, folder)),
        others_(
            model, [&](SourceId target) { return is_target[target]; },
            [&](SynapseType other) { return other != type && learns(model.synapse_types[other]); }) {
    if (!checkpoint_.past) stages_.push_back({{step(), step(), checkpoint_.items.get(), {}}});
    for (const Past* past = checkpoint_.past.get(); past != nullptr; past = past->next) {
      Stage& stage = stages_.emplace_back(Stage{*past, past->next_spikes()});
      if (stage.spikes != nullptr) load_sources(stage);
    }
    if (BranchItems::are_needed(model, step()))
      origin_.emplace(
          model, [&](SourceId target) { return is_target[target]; }, std::vector<Volley>());
  }

  const StoredCheckpoint& checkpoint() const { return checkpoint_; }
  Step step() const { return checkpoint_.step; }
  bool replays() const { return stages_.front().spikes != nullptr; }

  /// `lists` come with their first weights. Several threads may call it at once.
  void fill(std::span<const SourceId> targets, ConnectionLists& lists) const {
    std::vector<OtherSynapses> others(targets.size());
    others_.draw(targets, Detail::sources, [&](const ConnectionBatch& batch) {
      const unsigned doubles = learned_doubles(model_.synapse_types[batch.type]);
      for (std::size_t i = 0; i < batch.targets.size(); ++i)
        others[batch.targets[i]][batch.type < type_ ? 0 : 1][slice_of(batch.sources[i])] += doubles;
    });
    const double own = initial_own(model_.synapse_types[type_]).value_or(0);
    std::vector<std::vector<Learned>> learned(lists.size());
    for (std::size_t nth = 0; nth < lists.size(); ++nth) {
      for (const Connection& each : lists[nth]) learned[nth].push_back({each.weight, own});
    }
    std::vector<std::vector<std::size_t>> orders;
    if (stages_.back().past.base != nullptr) {
      for (const std::vector<Connection>& list : lists) orders.push_back(stored_order(list));
    }
    for (const Stage& stage : stages_) {
      std::optional<ReplayTargets> replayed;
      if (stage.spikes != nullptr) replayed.emplace(model_, targets, 1);
      for (std::uint32_t nth = 0; stage.past.base != nullptr && nth < targets.size(); ++nth) {
        Bytes item;
        stage.past.base->read(targets[nth], item);
        const StoredNeuron stored(model_, targets[nth], item);
        load_weights(stored, stage.past.stored, targets[nth], others[nth], orders[nth], lists[nth],
                     learned[nth]);
        if (replayed) replayed->load(nth, stored.history);
      }
      if (replayed) replay(stage, *replayed, lists, learned);
    }
    for (std::size_t nth = 0; nth < lists.size(); ++nth) {
      for (std::size_t i = 0; i < lists[nth].size(); ++i) lists[nth][i].weight = learned[nth][i].weight;
    }
  }

 private:
  struct Stage {
    Past past;
    const SpikeTrains* spikes = nullptr;  // null if there is nothing to replay
    std::optional<ReplaySources> sources = {};
  };
  /// A target's learned_doubles() of the types before this one and of those after it, by slice.
  using OtherSynapses = std::array<std::array<std::size_t, slice_count>, 2>;

  void load_sources(Stage& stage) const {
    ReplaySources& sources = stage.sources.emplace(model_);
    if (stage.past.base == nullptr) return;
    const NeuronRange range = traced_sources(model_)[type_];
    Bytes item;
    for (SourceId source = range.first; range.contains(source); ++source) {
      stage.past.base->read(source, item);
      ByteReader in(StoredNeuron(model_, source, item).traces);
      sources.load(source, in);
    }
  }

  void load_weights(const StoredNeuron& stored, Slices slices, SourceId target, const OtherSynapses& others,
                    std::vector<std::size_t> order, const std::vector<Connection>& list,
                    std::span<Learned> learned) const {
    std::erase_if(order, [&](std::size_t i) { return !is_in(slices, list[i].source); });
    std::size_t before = 0;
    std::size_t after = 0;
    for (Slices rest = slices; rest != 0; rest &= rest - 1) {
      before += others[0][std::countr_zero(rest)];
      after += others[1][std::countr_zero(rest)];
    }
    const unsigned doubles = learned_doubles(model_.synapse_types[type_]);
    std::vector<double> weights(before + doubles * order.size() + after);
    stored.copy_weights(weights);
    if (origin_) origin_->scale(target, weights);
    for (const std::size_t i : order) {
      learned[i].weight = weights[before++];
      if (doubles > 1) learned[i].own = weights[before++];
    }
  }

  void replay(const Stage& stage, ReplayTargets& targets, const ConnectionLists& lists,
              std::span<std::vector<Learned>> learned) const {
    targets.take(0, {}, *stage.spikes);
    RowReplayer replayer(model_, stage.sources.value(), targets, *stage.spikes);
    for (std::uint32_t nth = 0; nth < lists.size(); ++nth) {
      for (std::size_t i = 0; i < lists[nth].size(); ++i) {
        const Connection& each = lists[nth][i];
        if (is_in(stage.past.needed, each.source))
          replayer.add({type_, each.source, {&nth, 1}, {&each.delay, 1}, {&learned[nth][i]}});
      }
    }
    replayer.finish();
  }

  const Model& model_;
  SynapseType type_;
  StoredCheckpoint checkpoint_;
  std::vector<Stage> stages_;
  Wiring others_;
  std::optional<ReplaySources> sources_;
  std::optional<OriginSynapses> origin_;  // if the checkpoint is that of a branch's origin
};

}  // namespace

bool needs_checkpoint(const Model& model, SynapseType type) {
  return model.last_step > 0 && learns(model.synapse_types[type]);
}

Step read_weights(const Model& model, Disk& disk, const Path& folder, SynapseType type,
                  const WeightVisitor& visit, const std::function<void(const StoredCheckpoint&)>& check) {
  std::vector<bool> is_target(model.neurons());
  for (const Projection& projection : model.projections) {
    if (projection.type == type)
      std::fill_n(is_target.begin() + projection.targets.first, projection.targets.size, true);
  }
  std::optional<StoredWeights> stored;
  if (needs_checkpoint(model, type)) stored.emplace(model, disk, folder, type, is_target);
  if (stored && check) check(stored->checkpoint());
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
