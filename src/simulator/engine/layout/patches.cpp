#include "simulator/engine/layout/patches.hpp"

#include <numeric>

#include "simulator/model/projection_space.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

/// A row of so many synapses hardly gets cheaper by being longer.
constexpr double long_row = 64;
/// So many spend much of their time in meetings, which patches do not shorten.
constexpr Thread many_threads = 9;

double share_in_reach(const Projection& projection, double patches) {
  const Search* search = search_of(projection);
  return search != nullptr ? search->share_in_reach(patches) : 1;
}

/// The populations that some projection reaches from nearby.
std::set<const Population*> patched_populations(const Model& model, Rank processes) {
  std::set<const Population*> patched;
  for (const Projection& projection : model.projections) {
    if (share_in_reach(projection, processes) < 1)
      patched.insert(&population_of(model, projection.targets.first));
  }
  return patched;
}

}  // namespace

// A few distant synapses make a process hear few more sources.
double share_heard(const Model& model, const Projection& projection, double patches) {
  if (patches == 1) return 1;
  const double synapses = bounds_of(model, projection).expected_connections / patches;
  return std::min(share_in_reach(projection, patches), synapses / std::max(1U, projection.sources.size));
}

bool patches_pay(const Model& model, Rank processes, Thread threads) {
  const double most_share_heard = threads >= many_threads ? 0.25 : 0.5;
  struct Senders {
    double synapses = 0;
    double share_heard = 0;
  };
  std::map<std::pair<SourceId, std::uint32_t>, Senders> by_range;
  for (const Projection& projection : model.projections) {
    const double synapses = bounds_of(model, projection).expected_connections;
    Senders& senders = by_range[{projection.sources.first, projection.sources.size}];
    senders.synapses += synapses;
    senders.share_heard = std::max(senders.share_heard, share_heard(model, projection, processes));
  }
  double synapses = 0, heard_in_turn = 0, heard_in_patches = 0;  // by one process
  for (const auto& [range, senders] : by_range) {
    synapses += senders.synapses / processes;
    heard_in_turn += std::min<double>(range.second, senders.synapses / processes);
    heard_in_patches += range.second * senders.share_heard;
  }
  return heard_in_patches < most_share_heard * heard_in_turn && synapses < long_row * heard_in_turn &&
         !patched_populations(model, processes).empty();
}

Placement in_turn(const Model& model, Rank processes, std::span<const double> shares) {
  return shares.empty() ? Placement::round_robin(model.neurons(), processes)
                        : Placement::weighted(model.neurons(), shares);
}

std::vector<std::uint32_t> along_patches(std::span<const Rank> patches, std::size_t shards) {
  std::vector<std::uint32_t> line(shards);
  std::iota(line.begin(), line.end(), 0);
  if (!patches.empty())
    std::ranges::stable_sort(line, {}, [&](std::uint32_t shard) { return patches[shard]; });
  return line;
}

Placement in_patches(const Model& model, const Placement& in_turn) {
  return in_patches(model, in_turn, in_turn.shards(), in_turn.processes());
}

Placement in_patches(const Model& model, const Placement& in_turn, std::span<const Rank> patches,
                     Rank count) {
  const std::set<const Population*> patched = patched_populations(model, count);
  Digest asked_for = checksum(std::as_bytes(patches), in_turn.digest());
  for (const Population* population : patched) asked_for = mix(asked_for + population->neurons.first);
  LastPatches& last = *model.last_patches;
  const std::scoped_lock lock(last.mutex);
  if (last.asked_for == asked_for) return last.placement;

  const std::vector<std::uint32_t> line = along_patches(patches, patches.size());
  std::vector<Rank> ranks(model.neurons());
  for (SourceId neuron = 0; neuron < ranks.size(); ++neuron) ranks[neuron] = in_turn.rank_of(neuron);
  for (const Population* population : patched) {
    const auto [first, size] = population->neurons;
    const std::uint32_t* place = population->layer->along_curve().data();
    for (const std::uint32_t shard : line) {
      const auto below = [&](std::size_t neuron) { return (neuron + line.size() - 1 - shard) / line.size(); };
      const Rank rank = in_turn.rank_of(shard);
      for (std::size_t left = below(first + size) - below(first); left > 0; --left)
        ranks[first + *place++] = rank;
    }
  }
  last.placement =
      Placement::custom(ranks.size(), in_turn.processes(), [&](SourceId neuron) { return ranks[neuron]; });
  last.asked_for = asked_for;
  return last.placement;
}

double patch_bytes(const Model& model) {
  constexpr double of_placement = 10, of_curve = 4;
  return static_cast<double>(model.neurons()) * (of_placement + of_curve);
}

}  // namespace spikemux::sim
