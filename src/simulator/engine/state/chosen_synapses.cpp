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

void for_each_chosen(Network& network, Workers& workers, const SynapseChoice& choice,
                     const std::function<void(Worker, const ChosenSynapse&)>& visit) {
  const std::vector<bool> is_source = sources_to_read(network, choice);
  const std::vector<bool> is_target = marks_of(choice.targets, network.model());
  const std::span<const SourceId> neurons = network.share().neurons();
  workers.run([&](Worker worker) {
    DeliveryBatch batch;
    const auto visit_rows = [&](SynapseType type) {
      const Port port = network.row_types().port(type);
      network.for_own_rows(worker, type, [&](const Row& row) {
        if (!is_source[row.source]) return;
        const RowSpike whole{row};
        network.unpack(worker, type, {&whole, 1}, batch);
        for (std::size_t i = 0; i < batch.size; ++i) {
          const std::uint32_t position = batch.positions[i];
          if (is_target[neurons[position]])
            visit(worker, {type, row, row.first + i, position, neurons[position], port, batch.delays[i]});
        }
      });
    };
    for (const SynapseType type : network.row_types().all_of(choice.type))
      std::ranges::for_each(network.row_types().with_pooled_part(type), visit_rows);
  });
}

void visit_chosen(Network& network, Workers& workers, const SpikeHistory& history,
                  const SynapseChoice& choice, const LearnedVisitor& visit) {
  const std::optional<CatchingUp> modulated = catching_up_of(network, history, choice.type);
  for_each_chosen(network, workers, choice, [&](Worker worker, const ChosenSynapse& each) {
    WeightInRecord& stored = network.stores()[each.row_type].learned(each.slot)[0];
    const LearningSynapse synapse = {each.row.source, each.target, each.port, each.delay};
    if (!modulated) {
      double weight = stored.value;
      visit(worker, synapse, weight);
      stored.value = weight;
      return;
    }
    const CatchingUp::Ends ends = {network.trace_of(each.row_type, each.row), each.position, each.delay};
    const Learned present = modulated->for_script(ends, learned_at(stored));
    Learned wanted = present;
    visit(worker, synapse, wanted.weight);
    if (wanted.weight != present.weight)
      store(modulated->leading_to(wanted, ends, learned_at(stored)), stored);
  });
}

void visit_chosen_traces(Network& network, Workers& workers, const SynapseChoice& choice,
                         const TraceVisitor& visit) {
  for_each_chosen(network, workers, choice, [&](Worker worker, const ChosenSynapse& each) {
    const SourceTrace* own = network.stores()[each.row_type].individual().own_trace(each.slot);
    visit(worker, {each.row.source, each.target, each.port, each.delay},
          own != nullptr ? *own : network.trace_of(each.row_type, each.row));
  });
}

}  // namespace spikemux::sim
