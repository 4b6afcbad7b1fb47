#include "simulator/engine/state/weight_probes.hpp"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>

#include "simulator/engine/rows/packed_record.hpp"
#include "simulator/engine/state/modulated_synapses.hpp"
#include "simulator/synapses/individual.hpp"

namespace spikemux::sim {
namespace {

/// A probe is a cache miss, so there is one for so many synapses, within these limits for a group.
constexpr double synapses_a_probe = 256;
constexpr double fewest_probes = 1024;
constexpr double most_probes = 4096;
/// Beside the neurons' own update, so many more cost under 1%. The groups share them.
constexpr double free_probes_a_neuron = 16;
constexpr double most_free_probes = 1 << 18;

/// Roberts's R2 sequence. Unlike a hash, it gives each stretch of sources or targets, such as a cue, its
/// share of the sample.
std::uint64_t lot_of(SourceId source, SourceId target) {
  return source * 0xC13FA9A902A6328FULL + target * 0x91E10DA5C79E7B1DULL;
}

/// A pair of neurons is probed unless its lot is higher.
std::uint64_t last_lot_in(const Model& model, const WeightGroup& group, std::size_t groups) {
  double synapses = 0;
  for (const std::uint32_t at : group.projections)
    synapses += bounds_of(model, model.projections[at]).expected_connections;
  const double free = std::min(free_probes_a_neuron * static_cast<double>(model.neurons()), most_free_probes);
  const double wanted = std::max(std::clamp(synapses / synapses_a_probe, fewest_probes, most_probes),
                                 free / static_cast<double>(groups));
  return wanted >= synapses ? UINT64_MAX : static_cast<std::uint64_t>(wanted / synapses * 0x1p63) * 2;
}

struct Candidate {
  std::uint32_t group;
  std::uint64_t last_lot;
};

/// The groups of one synapse type, by the populations of their sources.
std::vector<std::vector<Candidate>> candidates_of(const Model& model, std::span<const WeightGroup> groups,
                                                  SynapseType type) {
  std::vector<std::vector<Candidate>> by_population(model.populations.size());
  for (std::uint32_t at = 0; at < groups.size(); ++at) {
    if (groups[at].type != type) continue;
    const NeuronRange sources = groups[at].sources;
    const Candidate candidate = {at, last_lot_in(model, groups[at], groups.size())};
    const std::size_t last = find_population(model.populations, sources.first + sources.size - 1);
    for (std::size_t each = find_population(model.populations, sources.first); each <= last; ++each)
      by_population[each].push_back(candidate);
  }
  return by_population;
}

/// The neurons to which some rows can lead: those of a block, a worker or the process.
class Targets {
 public:
  explicit Targets(std::span<const SourceId> neurons = {}) : neurons_(neurons) {
    if (neurons.empty()) return;
    ids_ = std::ranges::minmax(neurons);
    if (neurons.size() > most_sorted) return;
    for (const SourceId neuron : neurons) lots_.push_back(lot_of(0, neuron));
    std::ranges::sort(lots_);
  }

  std::span<const SourceId> neurons() const { return neurons_; }
  bool may_meet(NeuronRange range) const {
    return range.first <= ids_.max && ids_.min < range.first + range.size;
  }
  /// False only if the source's lots with all of them are higher. Most rows of a large model are then not
  /// read.
  bool may_have_lot(SourceId source, std::uint64_t last_lot) const {
    if (lots_.empty() || last_lot / 2 > UINT64_MAX / lots_.size()) return true;
    const std::uint64_t own = lot_of(source, 0);
    const auto lowest = std::ranges::lower_bound(lots_, -own);  // The sum wraps around.
    return own + (lowest != lots_.end() ? *lowest : lots_.front()) <= last_lot;
  }

 private:
  static constexpr std::size_t most_sorted = 1 << 12;

  std::span<const SourceId> neurons_;
  std::ranges::minmax_result<SourceId> ids_{};
  std::vector<std::uint64_t> lots_;  // with source 0, ascending
};

/// Calls visit(i, address, lot) for those of a row's synapses whose lots are not higher.
template <class Visit>
void find_lots(const SynapseStore& store, const Row& row, std::span<const SourceId> targets,
               std::uint64_t last_lot, Visit visit) {
  constexpr std::size_t lead_bytes = 2048;
  const AddressFormat format = store.format();
  const std::size_t stride = store.record_bytes();
  const std::byte* record = store.record(row.first);
  for (std::uint32_t i = 0, count = row.count, source = row.source; i < count; ++i, record += stride) {
    prefetch(record + lead_bytes);
    const auto address = load_unaligned<std::uint32_t>(record);
    if (const std::uint64_t lot = lot_of(source, targets[format.target_of(address)]); lot <= last_lot)
        [[unlikely]]
      visit(i, address, lot);
  }
}

/// The magnitudes between which a type's weights stay.
struct Strengths {
  explicit Strengths(const SynapseTypeSpec& type) {
    const auto [low, high] = weight_range(type);
    weakest = std::abs(std::clamp(0.0, low, high));
    strongest = std::max(-low, high);
    if (const IndividualParameter* own = find_individual(type, "Wmax")) own_wmax = own->position;
  }

  double weakest;
  double strongest;
  std::optional<std::size_t> own_wmax;  ///< Its position, if a synapse may have its own.
};

void add_doubles(Bytes& total, ByteView part) {
  std::vector<double> sums = ByteReader(total).array<double>();
  std::ranges::transform(sums, ByteReader(part).array<double>(), sums.begin(), std::plus());
  total.clear();
  ByteWriter(total).array(sums);
}

}  // namespace

WeightProbes::WeightProbes(Network& network, Workers& workers)
    : network_(network), workers_(workers), groups_(weight_groups(network.model())), probes_(workers.size()) {
  const Model& model = network.model();
  const std::span<const SourceId> neurons = network.share().neurons();
  const auto search = [&](Worker worker, SynapseType row_type,
                          std::span<const std::vector<Candidate>> by_source) {
    const SynapseStore& store = network.stores()[row_type];
    const AddressFormat format = store.format();
    const bool is_of_blocks = network.blocks() != nullptr && !network.row_types().is_pooled(row_type);
    const std::size_t most_targets =
        is_of_blocks ? network.placement().block_size() : std::size_t{1} << format.target_bits;
    // These change only with the block, or with the sources' population.
    Targets targets;
    NeuronRange sources;
    std::vector<Candidate> candidates;
    std::uint64_t last_lot = 0;
    network.for_own_rows(worker, row_type, [&](const Row& row) {
      const RowSpike whole{row};
      const std::uint32_t first = network.first_target(worker, row_type, {&whole, 1});
      if (targets.neurons().data() != &neurons[first]) {
        targets = Targets(neurons.subspan(first, std::min(neurons.size() - first, most_targets)));
        sources = {};
      }
      if (!sources.contains(row.source)) {
        const std::size_t population = find_population(model.populations, row.source);
        sources = model.populations[population].neurons;
        candidates = by_source[population];
        std::erase_if(candidates,
                      [&](Candidate each) { return !targets.may_meet(groups_[each.group].targets); });
        last_lot = candidates.empty() ? 0 : std::ranges::max(candidates, {}, &Candidate::last_lot).last_lot;
      }
      if (candidates.empty() || !targets.may_have_lot(row.source, last_lot)) return;
      find_lots(store, row, targets.neurons(), last_lot,
                [&](Slot i, std::uint32_t address, std::uint64_t lot) {
                  const std::uint32_t position = first + format.target_of(address);
                  for (const Candidate each : candidates) {
                    const WeightGroup& group = groups_[each.group];
                    if (lot > each.last_lot || !group.sources.contains(row.source) ||
                        !group.targets.contains(neurons[position]))
                      continue;
                    probes_[worker].push_back({row.first + i, &network.trace_of(row_type, row), position,
                                               format.delay_of(address), each.group, row_type});
                  }
                });
    });
  };
  for (std::size_t type = 0; type < model.synapse_types.size(); ++type) {
    if (std::ranges::count(groups_, type, &WeightGroup::type) == 0) continue;
    const auto candidates = candidates_of(model, groups_, type);
    workers.run([&](Worker worker) {
      for (const SynapseType whole : network.row_types().all_of(type)) {
        for (const SynapseType part : network.row_types().with_pooled_part(whole))
          search(worker, part, candidates);
      }
    });
  }
}

template <class Terms>
std::vector<double> WeightProbes::sum_up(Communicator& communicator, const Terms& terms) {
  std::vector<std::vector<double>> sums(workers_.size());
  workers_.run([&](Worker worker) {
    std::vector<double> own(2 * groups_.size());
    for (const Probe& probe : probes_[worker]) {
      const auto [first, second] = terms(probe);
      own[2 * std::size_t{probe.group}] += first;
      own[2 * std::size_t{probe.group} + 1] += second;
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

std::vector<WeightSigns> WeightProbes::read(Communicator& communicator, const SpikeHistory* history,
                                            Step step) {
  if (groups_.empty()) return {};
  std::vector<std::optional<CatchingUp>> modulated;
  std::vector<Strengths> strengths;
  for (const WeightGroup& group : groups_) {
    modulated.push_back(catching_up_of(network_, *history, group.type));
    strengths.emplace_back(network_.model().synapse_types[group.type].in_step(step));
  }
  const auto weight_of = [&](const Probe& probe) {
    WeightInRecord& stored = network_.stores()[probe.row_type].learned(probe.slot)[0];
    const std::optional<CatchingUp>& rule = modulated[probe.group];
    return rule ? rule->present_weight({*probe.source, probe.target, probe.delay}, learned_at(stored))
                : stored.value;
  };
  const auto strongest_of = [&](const Probe& probe) {
    const Strengths& common = strengths[probe.group];
    if (!common.own_wmax) return common.strongest;
    const OwnValues& own = network_.stores()[probe.row_type].individual().values.at(*common.own_wmax);
    return own.has(probe.slot) ? std::abs(own.at(probe.slot)) : common.strongest;
  };

  const std::vector<double> moments =
      sum_up(communicator, [&](const Probe& probe) { return std::pair(1.0, weight_of(probe)); });
  const auto per_probe = [&](std::size_t group, std::span<const double> sums, std::size_t which) {
    return moments[2 * group] > 0 ? sums[2 * group + which] / moments[2 * group]
                                  : std::numeric_limits<double>::quiet_NaN();
  };
  const std::vector<double> at_bounds = sum_up(communicator, [&](const Probe& probe) {
    const double weakest = strengths[probe.group].weakest;
    const double above = std::abs(weight_of(probe)) - weakest;
    const double mean_above = std::max(0.0, std::abs(per_probe(probe.group, moments, 1)) - weakest);
    const bool is_weak = above <= WeightSigns::near_zero * mean_above;
    const bool is_strong = !is_weak && above >= WeightSigns::near_wmax * (strongest_of(probe) - weakest);
    return std::pair(is_weak ? 1.0 : 0.0, is_strong ? 1.0 : 0.0);
  });
  std::vector<WeightSigns> signs;
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    signs.push_back({static_cast<float>(per_probe(group, moments, 1)),
                     static_cast<float>(per_probe(group, at_bounds, 0)),
                     static_cast<float>(per_probe(group, at_bounds, 1))});
  }
  return signs;
}

}  // namespace spikemux::sim
