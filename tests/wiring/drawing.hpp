// Small models, and all their connections as plain lists.
#pragma once

#include <gtest/gtest.h>

#include <numeric>
#include <vector>

#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {

struct Drawn {
  SynapseType type = 0;
  SourceId source = 0;
  float weight = 0;
  Step delay = 0;
  friend bool operator==(const Drawn&, const Drawn&) = default;
};

/// By target.
using Incoming = std::vector<std::vector<Drawn>>;

inline Model model_of(std::uint32_t neurons, std::vector<Projection> projections) {
  Model model;
  model.seed = 11;
  model.synapse_types.emplace_back();
  model.populations.emplace_back().neurons = {0, neurons};
  model.populations.back().model = neuron_models().data();
  model.projections = std::move(projections);
  for (Stream stream = 0; stream < model.projections.size(); ++stream)
    model.projections[stream].stream = stream;
  return model;
}

inline Projection projection_of(Rule rule, NeuronRange sources, NeuronRange targets,
                                std::uint64_t count = 0) {
  Projection projection;
  projection.rule = rule;
  projection.sources = sources;
  projection.targets = targets;
  projection.count = count;
  projection.origin = "model.toml:7";
  return projection;
}

inline void draw_into(Incoming& incoming, const Wiring& wiring, std::span<const SourceId> targets,
                      Detail detail) {
  wiring.draw(targets, detail, [&](const ConnectionBatch& batch) {
    ASSERT_EQ(batch.targets.size(), batch.sources.size());
    for (std::size_t i = 0; i < batch.sources.size(); ++i) {
      incoming.at(targets[batch.targets[i]])
          .push_back({batch.type, batch.sources[i], detail == Detail::all ? batch.weights[i] : 0,
                      detail == Detail::sources ? 0 : batch.delays[i]});
    }
  });
}

/// As `processes` would draw them, each for every so-manyth neuron.
inline Incoming draw_all(const Model& model, Detail detail = Detail::all, std::uint32_t processes = 1) {
  Incoming incoming(model.neurons());
  for (std::uint32_t rank = 0; rank < processes; ++rank) {
    std::vector<SourceId> targets;
    for (SourceId neuron = rank; neuron < model.neurons(); neuron += processes) targets.push_back(neuron);
    draw_into(incoming, Wiring(model, [&](SourceId neuron) { return neuron % processes == rank; }), targets,
              detail);
  }
  return incoming;
}

inline std::vector<SourceId> sources_of(const std::vector<Drawn>& connections) {
  std::vector<SourceId> sources;
  sources.reserve(connections.size());
  for (const Drawn& connection : connections) sources.push_back(connection.source);
  return sources;
}

inline std::size_t count_of(const Incoming& incoming) {
  std::size_t count = 0;
  for (const auto& connections : incoming) count += connections.size();
  return count;
}

}  // namespace spikemux::sim
