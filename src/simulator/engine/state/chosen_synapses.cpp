#include "simulator/engine/state/chosen_synapses.hpp"

#include "simulator/engine/state/modulated_synapses.hpp"

#include <algorithm>

namespace spikemux::sim {
namespace {

std::vector<bool> marks_of(const NeuronSet& chosen, const Model& model) {
  std::vector<bool> marks(model.neurons());
  for (std::size_t nth = 0; nth < chosen.size(); ++nth) marks[chosen[nth]] = true;
  return marks;
}

/// Rows go by source. For few targets, the wiring tells which rows have them.
std::vector<bool> sources_to_read(const Network& network, const SynapseChoice& choice) {
  std::vector<bool> chosen = marks_of(choice.sources, network.model());
  if (choice.targets.size() >= choice.sources.size() || network.share().size() == 0) return chosen;
  const Rank rank = network.placement().rank_of(network.share().neurons().front());
  std::vector<SourceId> own;
  for (std::size_t nth = 0; nth < choice.targets.size(); ++nth) {
    if (network.placement().rank_of(choice.targets[nth]) == rank) own.push_back(choice.targets[nth]);
  }
  std::vector<bool> reaching(chosen.size());
  network.wiring().draw(own, Detail::sources, [&](const ConnectionBatch& batch) {
    if (batch.type != choice.type) return;
    for (const SourceId source : batch.sources) reaching[source] = chosen[source];
  });
  return reaching;
}

}  // namespace

void visit_chosen(Network& network, Workers& workers, const SpikeHistory& history,
                  const SynapseChoice& choice, const LearnedVisitor& visit) {
  const std::vector<bool> is_source = sources_to_read(network, choice);
  const std::vector<bool> is_target = marks_of(choice.targets, network.model());
  const std::span<const SourceId> neurons = network.share().neurons();
  const std::optional<CatchingUp> modulated = catching_up_of(network, history, choice.type);
  workers.run([&](Worker worker) {
    DeliveryBatch batch;
    const auto visit_rows = [&](SynapseType type) {
      const Port port = network.row_types().port(type);
      network.for_own_rows(worker, type, [&](const Row& row) {
        if (!is_source[row.source]) return;
        const RowSpike whole{row};
        network.unpack(worker, type, {&whole, 1}, batch);
        const LearnedWeights weights = network.stores()[type].learned(row.first);
        for (std::size_t i = 0; i < batch.size; ++i) {
          const SourceId target = neurons[batch.positions[i]];
          if (!is_target[target]) continue;
          const double present = !modulated ? weights[i].value
                                            : modulated->present_weight({network.trace_of(type, row),
                                                                         batch.positions[i], batch.delays[i]},
                                                                        learned_at(weights[i]));
          double weight = present;
          visit(worker, {row.source, target, port, batch.delays[i]}, weight);
          if (!modulated || weight != present) weights[i].value = weight;
        }
      });
    };
    for (const SynapseType type : network.row_types().all_of(choice.type))
      std::ranges::for_each(network.row_types().with_pooled_part(type), visit_rows);
  });
}

}  // namespace spikemux::sim
