#include "simulator/engine/weights.hpp"

#include <algorithm>

#include "simulator/engine/connection_lists.hpp"
#include "simulator/engine/learned_weights.hpp"
#include "spikemux/stored_checkpoint.hpp"

namespace spikemux::sim {
namespace {

/// Enough to fill the wiring's vectors when each target has few synapses in a projection.
constexpr std::size_t targets_at_once = 64;

/// Finds one type's weights in the targets' stored lists, which hold those of all learning types.
class StoredWeights {
 public:
  StoredWeights(const Model& model, const Path& folder, SynapseType type, const std::vector<bool>& is_target)
      : type_(type),
        checkpoint_(open_checkpoint(*disk_, folder)),
        others_(
            model, [&](SourceId target) { return is_target[target]; },
            [&](SynapseType other) { return other != type && learns(model.synapse_types[other]); }) {}

  Step step() const { return checkpoint_.step; }

  void fill(std::span<const SourceId> targets, std::span<std::vector<Connection>> lists) {
    if (!checkpoint_.items) return;
    std::vector<std::size_t> before(targets.size());
    std::vector<std::size_t> after(targets.size());
    others_.draw(targets, Detail::sources, [&](const ConnectionBatch& batch) {
      std::vector<std::size_t>& counts = batch.type < type_ ? before : after;
      for (const std::uint32_t nth : batch.targets) ++counts[nth];
    });
    for (std::size_t nth = 0; nth < targets.size(); ++nth) {
      checkpoint_.items->read(targets[nth], item_);
      ByteReader in(item_);
      weights_.resize(before[nth] + lists[nth].size() + after[nth]);
      read_weight_list(in, weights_);
      for (std::size_t i = 0; i < lists[nth].size(); ++i) lists[nth][i].weight = weights_[before[nth] + i];
    }
  }

 private:
  SynapseType type_;
  std::unique_ptr<Disk> disk_ = make_system_disk();
  StoredCheckpoint checkpoint_;
  Wiring others_;
  Bytes item_;
  std::vector<double> weights_;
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

  std::vector<SourceId> targets;
  for (SourceId next = 0; next < model.neurons(); targets.clear()) {
    for (; next < model.neurons() && targets.size() < targets_at_once; ++next) {
      if (is_target[next]) targets.push_back(next);
    }
    std::vector<std::vector<Connection>> lists = connections_onto(wiring, targets);
    if (stored) stored->fill(targets, lists);
    for (std::size_t nth = 0; nth < targets.size(); ++nth) {
      for (const Connection& each : lists[nth]) visit(each.source, targets[nth], each.weight, each.delay);
    }
  }
  return stored ? stored->step() : 0;
}

}  // namespace spikemux::sim
