#include "simulator/engine/plan/fullest.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "simulator/model/projection_space.hpp"
#include "simulator/synapses/list.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

/// Synapses that spread evenly over their targets.
struct Bundle {
  std::size_t projection;
  NeuronRange targets;
  double synapses;
  std::span<const SourceId> sample =
      {};  ///< Of a file's or a search's targets, which may show that they do not.
};

std::vector<Bundle> bundles_of(const Model& model) {
  std::vector<Bundle> bundles;
  for (std::size_t index = 0; index < model.projections.size(); ++index) {
    const Projection& projection = model.projections[index];
    if (projection.space && !projection.space->crowding.targets.empty()) {
      const Crowding& crowding = projection.space->crowding;
      bundles.push_back({index, projection.targets, crowding.synapses, crowding.targets});
      continue;
    }
    const double synapses = bounds_of(model, projection).expected_connections;
    double rest = synapses;
    for (const Hub& hub : projection.file.hubs)
      rest -= bundles.emplace_back(Bundle{index, {hub.target, 1}, synapses * hub.part}).synapses;
    if (rest > 0) bundles.push_back({index, projection.targets, rest, projection.file.other_targets});
  }
  return bundles;
}

/// Whether some process has more of these targets than chance explains.
bool is_lopsided(const Model& model, const Placement& placement, std::span<const SourceId> sample) {
  std::map<Rank, double> hits;
  for (const SourceId target : sample) ++hits[placement.rank_of(target)];
  const double per_neuron = static_cast<double>(sample.size()) / static_cast<double>(model.neurons());
  return std::ranges::any_of(hits, [&](const auto& hit) {
    const double expected = per_neuron * placement.count_on(hit.first);
    return hit.second > expected + 5 * (std::sqrt(expected) + 1);
  });
}

/// A bundle goes by its sample if that is whole or lopsided. For others, it would only add noise.
std::vector<Bundle> placed_bundles(const Model& model, const Placement& placement) {
  std::vector<Bundle> bundles;
  for (const Bundle& each : bundles_of(model)) {
    const bool is_whole =
        !each.sample.empty() && static_cast<double>(each.sample.size()) + 0.5 > each.synapses;
    if (!is_whole && !is_lopsided(model, placement, each.sample)) {
      bundles.push_back(each);
      continue;
    }
    std::map<Rank, Bundle> by_rank;  // One target stands for all of its process.
    for (const SourceId target : each.sample) {
      by_rank.try_emplace(placement.rank_of(target), Bundle{each.projection, {target, 1}, 0})
          .first->second.synapses += each.synapses / static_cast<double>(each.sample.size());
    }
    for (const auto& [rank, bundle] : by_rank) bundles.push_back(bundle);
  }
  return bundles;
}

double part_on(const Placement& placement, Rank rank, SourceId first, std::uint32_t size) {
  return 1.0 * (placement.count_below(rank, first + size) - placement.count_below(rank, first)) / size;
}

/// Spreads the `amount` evenly over those neurons.
void add_by_rank(const Placement& placement, SourceId first, std::uint32_t size, double amount,
                 std::span<double> by_rank) {
  const bool has_few = size < by_rank.size();
  for (std::uint32_t i = 0; has_few && i < size; ++i) by_rank[placement.rank_of(first + i)] += amount / size;
  for (Rank rank = 0; !has_few && rank < by_rank.size(); ++rank)
    by_rank[rank] += amount * part_on(placement, rank, first, size);
}

}  // namespace

Fullest find_fullest(const Model& model, const Placement& placement, double parts) {
  const std::vector<Bundle> bundles = placed_bundles(model, placement);
  const auto is_small = [&](NeuronRange targets) {
    return targets.size < 20.0 * placement.processes() * placement.block_size();
  };
  std::map<std::pair<SourceId, std::uint32_t>, double> onto_small;
  double others = 0;
  for (const Bundle& each : bundles) {
    const double size = learns(model.synapse_types[model.projections[each.projection].type]) ? 2 : 1;
    (is_small(each.targets) ? onto_small[{each.targets.first, each.targets.size}] : others) +=
        size * each.synapses;
  }
  std::vector<double> by_rank(placement.processes());
  const double most_neurons = placement.largest_count();
  for (Rank rank = 0; rank < by_rank.size(); ++rank)
    by_rank[rank] = others / parts * placement.count_on(rank) / most_neurons;
  for (const auto& [targets, synapses] : onto_small)
    add_by_rank(placement, targets.first, targets.second, synapses, by_rank);
  const auto fullest = static_cast<Rank>(std::ranges::max_element(by_rank) - by_rank.begin());
  std::vector<double> synapses(model.projections.size());
  for (const Bundle& each : bundles) {
    synapses[each.projection] +=
        is_small(each.targets)
            ? each.synapses * part_on(placement, fullest, each.targets.first, each.targets.size)
            : each.synapses / parts;
  }
  return {fullest, synapses};
}

std::vector<double> learned_doubles_by_rank(const Model& model, const Placement& placement) {
  std::map<std::pair<SourceId, std::uint32_t>, double> by_targets;
  for (const Bundle& each : placed_bundles(model, placement)) {
    if (const unsigned doubles =
            learned_doubles(model.synapse_types[model.projections[each.projection].type]))
      by_targets[{each.targets.first, each.targets.size}] += doubles * each.synapses;
  }
  std::vector<double> by_rank(placement.processes());
  for (const auto& [targets, doubles] : by_targets)
    add_by_rank(placement, targets.first, targets.second, doubles, by_rank);
  return by_rank;
}

double largest_learning_indegree(const Model& model) {
  std::map<std::uint64_t, double> changes;  // by target
  for (const Bundle& each : bundles_of(model)) {
    const unsigned doubles = learned_doubles(model.synapse_types[model.projections[each.projection].type]);
    if (doubles == 0) continue;
    changes[each.targets.first] += doubles * each.synapses / each.targets.size;
    changes[std::uint64_t{each.targets.first} + each.targets.size] -=
        doubles * each.synapses / each.targets.size;
  }
  double indegree = 0, largest = 0;
  for (const auto& [target, change] : changes) largest = std::max(largest, indegree += change);
  return largest;
}

}  // namespace spikemux::sim
