#include "simulator/engine/weights.hpp"

#include <algorithm>

#include "simulator/engine/learned_weights.hpp"
#include "spikemux/stored_checkpoint.hpp"

namespace spikemux::sim {
namespace {

void take_learned_weights(const Model& model, ByteView item, std::vector<Connection>& connections) {
  const auto is_learning = [&](const Connection& each) { return learns(model.synapse_types[each.type]); };
  std::vector<double> weights(std::count_if(connections.begin(), connections.end(), is_learning));
  ByteReader in(item);
  read_weight_list(in, weights);
  auto weight = weights.begin();
  for (Connection& connection : connections) {
    if (is_learning(connection)) connection.weight = *weight++;
  }
}

}  // namespace

Step read_weights(const Model& model, const Path& folder, SynapseType type, const WeightVisitor& visit) {
  const std::unique_ptr<Disk> disk = make_system_disk();
  StoredCheckpoint checkpoint{};
  if (learns(model.synapse_types[type])) checkpoint = open_checkpoint(*disk, folder);

  std::vector<bool> is_target(model.neurons());
  for (const Projection& projection : model.projections) {
    if (projection.type == type)
      std::fill_n(is_target.begin() + projection.targets.first, projection.targets.size, true);
  }
  const Wiring wiring(model, [&](SourceId target) { return is_target[target]; });
  Bytes item;
  for (SourceId target = 0; target < model.neurons(); ++target) {
    if (!is_target[target]) continue;
    std::vector<Connection> connections = connections_onto(wiring, target);
    if (checkpoint.items) {
      checkpoint.items->read(target, item);
      take_learned_weights(model, item, connections);
    }
    for (const Connection& connection : connections) {
      if (connection.type == type) visit(connection.source, target, connection.weight, connection.delay);
    }
  }
  return checkpoint.step;
}

}  // namespace spikemux::sim
