#include "simulator/engine/plan/recorded_synapses.hpp"

#include <algorithm>

#include "simulator/model/edges/edge_file.hpp"
#include "simulator/model/members.hpp"
#include "simulator/model/projection_space.hpp"
#include "simulator/synapses/list.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

constexpr std::size_t most_drawn_targets = 100;

double count_in(const NeuronSet& chosen, const Members& members) {
  if (chosen.listed.empty()) return members.count_in(chosen.range);
  return static_cast<double>(
      std::ranges::count_if(chosen.listed, [&](SourceId neuron) { return members.contains(neuron); }));
}

/// The part of a file's rows that leads to the `targets`, by its survey.
double surveyed_share(const EdgeFile& file, const NeuronSet& targets) {
  double share = 0;
  double rest = 1;
  for (const Hub& hub : file.hubs) {
    rest -= hub.part;
    if (targets.contains(hub.target)) share += hub.part;
  }
  const auto hits =
      std::ranges::count_if(file.other_targets, [&](SourceId target) { return targets.contains(target); });
  return share + rest * static_cast<double>(hits) / std::max<double>(1, file.other_targets.size());
}

double count_rows(const Model& model, const Projection& projection, const NeuronSet& senders,
                  const NeuronSet& targets) {
  double rows = 0;
  read_edges(model, projection, [&](std::span<const Edge> edges) {
    for (const Edge& edge : edges) rows += senders.contains(edge.source) && targets.contains(edge.target);
  });
  return rows;
}

/// From the synapses onto evenly spread ones of the `targets`.
double count_by_drawing(const Model& model, const Projection& projection, const NeuronSet& senders,
                        const NeuronSet& targets) {
  const auto ends = ends_of(projection);
  std::vector<SourceId> reached;
  for (std::size_t nth = 0; nth < targets.size(); ++nth) {
    if (ends->targets.contains(targets[nth])) reached.push_back(targets[nth]);
  }
  std::vector<SourceId> drawn(std::min(reached.size(), most_drawn_targets));
  for (std::size_t nth = 0; nth < drawn.size(); ++nth)
    drawn[nth] = reached[(2 * nth + 1) * reached.size() / (2 * drawn.size())];
  Model alone = model;
  alone.projections = {projection};
  double synapses = 0;
  Wiring(alone, [&](SourceId target) {
    return std::ranges::binary_search(drawn, target);
  }).draw(drawn, Detail::sources, [&](const ConnectionBatch& batch) {
    for (const SourceId source : batch.sources) synapses += senders.contains(source);
  });
  return synapses * static_cast<double>(reached.size()) / static_cast<double>(drawn.size());
}

double synapses_between(const Model& model, const Projection& projection, const NeuronSet& senders,
                        const NeuronSet& targets, Effort effort) {
  const double all = bounds_of(model, projection).expected_connections;
  if (all == 0) return 0;
  const auto ends = ends_of(projection);
  const double from = count_in(senders, ends->sources) / ends->sources.size();
  const double onto = count_in(targets, ends->targets) / ends->targets.size();
  const double evenly = all * from * onto;
  if (evenly == 0 || evenly == all) return evenly;
  if (projection.rule == Rule::one_to_one) return all * std::min(from, onto);
  if (projection.rule == Rule::from_file) {
    return effort == Effort::thorough ? count_rows(model, projection, senders, targets)
                                      : all * from * std::max(onto, surveyed_share(projection.file, targets));
  }
  if (effort == Effort::quick || !is_uneven(projection)) return evenly;
  return std::max(evenly, count_by_drawing(model, projection, senders, targets));
}

}  // namespace

double recorded_synapses(const Model& model, const Projection& projection, const Recorder& recorder,
                         Effort effort) {
  const auto* sampler = std::get_if<WeightSampler>(&recorder.model);
  if (sampler != nullptr && sampler->type == projection.type && learns(model.synapse_types[projection.type]))
    return synapses_between(model, projection, {projection.sources}, recorder.neurons, effort);
  const auto* events = std::get_if<WeightRecorder>(&recorder.model);
  if (events == nullptr || events->type != projection.type) return 0;
  return synapses_between(model, projection, events->senders, recorder.neurons, effort);
}

double predict_event_samples(const Model& model, const Projection& projection, double rate_hz,
                             Effort effort) {
  double events = 0;
  for (const Recorder& recorder : model.recorders) {
    if (!std::holds_alternative<WeightRecorder>(recorder.model)) continue;
    const Step last = std::min(recorder.stop, model.last_step), steps = last - std::min(recorder.start, last);
    events += recorded_synapses(model, projection, recorder, effort) * rate_hz * steps * model.step_ms / 1000;
  }
  return 2 * events;
}

double samples_in_a_frame(const Model& model, const Recorder& recorder, Effort effort) {
  if (const auto* meter = std::get_if<Multimeter>(&recorder.model))
    return static_cast<double>(recorder.neurons.size() * meter->recordables.size());
  if (!std::holds_alternative<WeightSampler>(recorder.model)) return 0;
  double synapses = 0;
  for (const Projection& each : model.projections)
    synapses += recorded_synapses(model, each, recorder, effort);
  return synapses;
}

}  // namespace spikemux::sim
