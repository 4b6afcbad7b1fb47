#include "simulator/engine/state/weight_probes.hpp"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>

namespace spikemux::sim {
namespace {

/// Rows go by source, so few sources make the search short.
constexpr double sources_of_a_group = 256;
/// A probe is a cache miss, so there is one for so many synapses, within these limits for a group.
constexpr double synapses_a_probe = 256;
constexpr double fewest_probes = 256;
constexpr double most_probes = 4096;

/// From 0 to just under 1.
double lot_of(std::uint64_t key) { return static_cast<double>(mix(key + 1) >> 11) * 0x1p-53; }

/// A pair of neurons is probed if both lots are below these.
struct Odds {
  double of_source = 1;
  double of_pair = 1;
};

Odds odds_in(const Model& model, const WeightGroup& group) {
  double synapses = 0;
  for (const std::uint32_t at : group.projections)
    synapses += bounds_of(model, model.projections[at]).expected_connections;
  const double wanted = std::clamp(synapses / synapses_a_probe, fewest_probes, most_probes);
  const double share = wanted / std::max(synapses, 1.0);
  const double of_source = std::min(1.0, std::max(sources_of_a_group / group.sources.size, share));
  return {of_source, share / of_source};
}

/// The groups of one synapse type, by the populations of their sources.
class Candidates {
 public:
  struct Group {
    std::size_t position;
    NeuronRange sources;
    NeuronRange targets;
    Odds odds;
  };

  Candidates(const Model& model, std::span<const WeightGroup> groups, SynapseType type)
      : populations_(model.populations), groups_(populations_.size()) {
    for (std::size_t at = 0; at < groups.size(); ++at) {
      const WeightGroup& group = groups[at];
      if (group.type != type) continue;
      const Group candidate{at, group.sources, group.targets, odds_in(model, group)};
      highest_odds_ = std::max(highest_odds_, candidate.odds.of_source);
      const std::size_t last = find_population(populations_, group.sources.first + group.sources.size - 1);
      for (std::size_t each = find_population(populations_, group.sources.first); each <= last; ++each)
        groups_[each].push_back(candidate);
    }
  }

  /// Those that probe some of this source's synapses.
  void list(SourceId source, std::vector<Group>& into) const {
    into.clear();
    const double lot = lot_of(source);
    if (lot >= highest_odds_) return;
    for (const Group& group : groups_[find_population(populations_, source)]) {
      if (lot < group.odds.of_source && group.sources.contains(source)) into.push_back(group);
    }
  }

 private:
  std::span<const Population> populations_;
  std::vector<std::vector<Group>> groups_;
  double highest_odds_ = 0;
};

void add_doubles(Bytes& total, ByteView part) {
  std::vector<double> sums = ByteReader(total).array<double>();
  std::ranges::transform(sums, ByteReader(part).array<double>(), sums.begin(), std::plus());
  total.clear();
  ByteWriter(total).array(sums);
}

}  // namespace

WeightProbes::WeightProbes(Network& network, Workers& workers)
    : model_(network.model()), workers_(workers), groups_(weight_groups(model_)), probes_(workers.size()) {
  const std::span<const SourceId> neurons = network.share().neurons();
  const auto search = [&](Worker worker, SynapseType row_type, const Candidates& candidates) {
    DeliveryBatch batch;
    std::vector<Candidates::Group> groups;
    network.for_own_rows(worker, row_type, [&](const Row& row) {
      candidates.list(row.source, groups);
      if (groups.empty()) return;
      double highest_odds = 0;
      for (const auto& group : groups) highest_odds = std::max(highest_odds, group.odds.of_pair);
      const RowSpike whole{row};
      network.unpack(worker, row_type, {&whole, 1}, batch);
      for (std::size_t i = 0; i < batch.size; ++i) {
        const SourceId target = neurons[batch.positions[i]];
        const double lot = lot_of((std::uint64_t{target} + 1) << 32 | row.source);
        if (lot >= highest_odds) continue;
        for (const auto& group : groups) {
          if (lot < group.odds.of_pair && group.targets.contains(target))
            probes_[worker].push_back({&network.stores()[row_type].learned(row.first)[i], group.position});
        }
      }
    });
  };
  for (std::size_t type = 0; type < model_.synapse_types.size(); ++type) {
    if (std::ranges::count(groups_, type, &WeightGroup::type) == 0) continue;
    const Candidates candidates(model_, groups_, type);
    workers.run([&](Worker worker) {
      for (const SynapseType whole : network.row_types().all_of(type)) {
        for (const SynapseType part : network.row_types().with_pooled_part(whole))
          search(worker, part, candidates);
      }
    });
  }
}

template <class Terms>
std::vector<double> WeightProbes::sum_up(Communicator& communicator, const Terms& terms) const {
  std::vector<std::vector<double>> sums(workers_.size());
  workers_.run([&](Worker worker) {
    std::vector<double> own(2 * groups_.size());
    for (const Probe& probe : probes_[worker]) {
      const auto [first, second] = terms(probe.group, probe.weight->value);
      own[2 * probe.group] += first;
      own[2 * probe.group + 1] += second;
    }
    sums[worker] = std::move(own);
  });
  for (const std::vector<double>& each : std::span(sums).subspan(1))
    std::ranges::transform(sums[0], each, sums[0].begin(), std::plus());
  Bytes own;
  ByteWriter(own).array(sums[0]);
  const Bytes all = communicator.all_reduce(Channel::main, std::move(own), add_doubles);
  return ByteReader(all).array<double>();
}

std::vector<WeightSigns> WeightProbes::read(Communicator& communicator, Step step) const {
  if (groups_.empty()) return {};
  const std::vector<double> moments =
      sum_up(communicator, [](std::size_t /*group*/, double weight) { return std::pair(1.0, weight); });
  const auto per_probe = [&](std::size_t group, double sum) {
    return moments[2 * group] > 0 ? sum / moments[2 * group] : std::numeric_limits<double>::quiet_NaN();
  };
  std::vector<std::pair<double, double>> limits;
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    const double wmax =
        bound_of(widest(model_.synapse_types[groups_[group].type].in_step(step))).value_or(infinity);
    limits.emplace_back(WeightSigns::near_zero * std::abs(per_probe(group, moments[2 * group + 1])),
                        WeightSigns::near_wmax * std::abs(wmax));
  }
  const std::vector<double> at_bounds = sum_up(communicator, [&](std::size_t group, double weight) {
    const bool is_low = std::abs(weight) <= limits[group].first;
    return std::pair(is_low ? 1.0 : 0.0, !is_low && std::abs(weight) >= limits[group].second ? 1.0 : 0.0);
  });
  std::vector<WeightSigns> signs;
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    signs.push_back({static_cast<float>(per_probe(group, moments[2 * group + 1])),
                     static_cast<float>(per_probe(group, at_bounds[2 * group])),
                     static_cast<float>(per_probe(group, at_bounds[2 * group + 1]))});
  }
  return signs;
}

}  // namespace spikemux::sim
