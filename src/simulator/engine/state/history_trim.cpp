#include "simulator/engine/state/history_trim.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "simulator/dynamics/learning/needed_steps.hpp"
#include "simulator/engine/state/learning_rows.hpp"
#include "simulator/synapses/individual.hpp"

namespace spikemux::sim {
namespace {

/// A sift must have a chance to forget a spike for so many synapses, and for so many spikes that it keeps.
constexpr std::uint64_t synapses_per_new_spike = 32, kept_per_new_spike = 16;

/// Of a neuron that has any, on average.
double learning_indegree(const Model& model) {
  double synapses = 0, targets = 0;
  for (const Projection& projection : model.projections) {
    if (!learns(model.synapse_types[projection.type])) continue;
    synapses += bounds_of(model, projection).expected_connections;
    targets += projection.targets.size;
  }
  return synapses / std::max(1.0, std::min<double>(targets, model.neurons()));
}

/// The time between two sifts. Their cost grows with a neuron's synapses, but so does the room beside which
/// the spikes in between are few.
double young_ms(const Model& model) { return 600 * std::sqrt(learning_indegree(model)); }

/// What a learning type's sources hold on to.
struct Reach {
  Reach() = default;
  Reach(const Model& model, const SynapseTypeSpec& type) : horizon(kept_horizon(model, type)) {
    if (has_own_traces(type)) unfired = initial_trace(widest(type));
  }

  const SourceTrace& widest_of(const SourceTrace& trace) const {
    return unfired && trace.last_step == 0 ? *unfired : trace;
  }

  Step horizon = 0;
  /// Until a source fires, its trace says nothing of those with which single synapses begin.
  std::optional<SourceTrace> unfired;
};

/// By the model's type.
std::vector<Reach> reaches_of(const Model& model) {
  std::vector<Reach> reaches;
  for (const SynapseTypeSpec& type : model.synapse_types)
    reaches.push_back(learns(type) ? Reach(model, type) : Reach());
  return reaches;
}

template <class Needed>
void keep_only(const Share& share, Workers& workers, const Needed& needed, SpikeHistory& history) {
  workers.run([&](Worker worker) {
    for (std::uint32_t index = 0; index < share.of_worker(worker).size(); ++index)
      history.keep_only(share.first_position(worker) + index, needed);
  });
}

}  // namespace

void add_silent_rows(const Model& model, Network& network, Workers& workers, Slices slices,
                     NeededSpikes& needed, const std::function<bool(SourceId)>& is_chosen) {
  if (slices == 0) return;
  const std::vector<Reach> reaches = reaches_of(model);
  LearningRows rows(network, slices);
  workers.run([&](Worker worker) {
    rows.pass(
        worker,
        [&](const LearningRow& row) { needed.add(*row.trace, reaches[row.type].horizon, row.targets); },
        [&](SynapseType type, const Row& row, const SourceTrace& trace) {
          return needed.is_silent(reaches[type].widest_of(trace)) && (!is_chosen || is_chosen(row.source));
        });
  });
}

// Many synapses need nearly all recent spikes between them, and asking each would take as long as gathering
// its weight. At 10 Hz, the spikes of this time add 2.5% to the weights.
Step silent_before_in_items(const Model& model, Slices slices, Step now) {
  constexpr double ms_per_synapse = 10;
  const double steps =
      ms_per_synapse * learning_indegree(model) * std::popcount(slices) / slice_count / model.step_ms;
  return std::min(NeededSpikes::usually_silent_before(model, now),
                  now - static_cast<Step>(std::min<double>(now, steps)));
}

HistoryTrim::HistoryTrim(const Model& model) : model_(model) {
  const double trims = std::ceil(young_ms(model) / model.step_ms / steps_between_trims);
  constexpr Step most_trims = max_step / steps_between_trims;
  young_steps_ = steps_between_trims * static_cast<Step>(std::clamp<double>(trims, 1, most_trims));
}

void HistoryTrim::trim(Network& network, Workers& workers, Interval steps, Step undelivered, Slices slices,
                       SpikeHistory& history) {
  trim_young(network, workers, undelivered, history);
  if (has_multiple(steps, young_steps_)) sift(network, workers, undelivered, slices, history);
}

void HistoryTrim::trim_young(Network& network, Workers& workers, Step undelivered,
                             SpikeHistory& history) const {
  const std::vector<Reach> reaches = reaches_of(model_);
  NeededSteps needed(undelivered, network.geometry().max_delay,
                     undelivered - std::min(undelivered, young_steps_));
  std::vector<NeededSteps> parts(workers.size(), needed);
  workers.run([&](Worker worker) {
    NeededSteps part = needed;
    for (SynapseType type = 0; type < network.stores().size(); ++type) {
      const std::span<const SourceTrace> traces = network.stores()[type].traces();
      if (traces.empty() || !learns(network.stores()[type].type())) continue;
      const std::size_t first = traces.size() * worker / parts.size();
      const std::size_t end = traces.size() * (worker + 1) / parts.size();
      const std::span<const SourceTrace> own = traces.subspan(first, end - first);
      const Reach& reach = reaches[network.row_types().model_type(type)];
      part.add(own, reach.horizon);
      if (reach.unfired && std::ranges::count(own, 0U, &SourceTrace::last_step) > 0)
        part.add(std::array{*reach.unfired}, reach.horizon);
    }
    parts[worker] = std::move(part);
  });
  for (const NeededSteps& part : parts) needed.add(part);
  keep_only(network.share(), workers, needed.ranges(), history);
}

void HistoryTrim::sift(Network& network, Workers& workers, Step undelivered, Slices slices,
                       SpikeHistory& history) {
  std::uint64_t synapses = 0;
  for (std::uint32_t position = 0; position < network.share().neurons().size(); ++position)
    synapses += network.learning_onto(position);
  NeededSpikes needed(history, NeededSpikes::usually_silent_before(model_, undelivered));
  kept_ = std::min(kept_, needed.candidates());
  if (needed.candidates() - kept_ <= std::max(synapses / synapses_per_new_spike, kept_ / kept_per_new_spike))
    return;
  add_silent_rows(model_, network, workers, slices, needed);
  keep_only(network.share(), workers, needed, history);
  kept_ = NeededSpikes(history, 0).candidates();
}

}  // namespace spikemux::sim
