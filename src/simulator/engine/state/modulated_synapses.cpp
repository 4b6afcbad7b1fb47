#include "simulator/engine/state/modulated_synapses.hpp"

#include "simulator/engine/state/learning_rows.hpp"

namespace spikemux::sim {
namespace {

/// Takes the type's synapses to `step`, and their weights on to `weights_step`.
void bring_forward(Network& network, Workers& workers, const SpikeHistory& history, SynapseType type,
                   Step step, Step weights_step) {
  const CatchingUp catching_up = catching_up_of(network, history, type).value();
  LearningRows rows(network, all_slices, type);
  workers.run([&](Worker worker) {
    rows.pass(worker, [&](const LearningRow& row) {
      const Step from = catching_up.stored_step(*row.trace);
      for (std::size_t i = 0; i < row.targets.size(); ++i) {
        const CatchingUp::Ends ends = {*row.trace, row.targets[i], row.delays[i]};
        Learned synapse = catching_up.between(from, step, ends, learned_at(row.weights[i]));
        if (weights_step > step)
          synapse.weight = catching_up.between(step, weights_step, ends, synapse).weight;
        store(synapse, row.weights[i]);
      }
    });
  });
}

}  // namespace

void extend_modulations(Network& network, Communicator& communicator, Interval steps,
                        std::span<const Spike> fired) {
  Modulations& modulations = network.modulations();
  if (!modulations.any()) return;
  modulations.extend(network.model(),
                     all_reduce(communicator, Channel::main, modulations.count(network.model(), steps, fired),
                                Reduction::sum));
}

void share_modulations(const Model& model, const Placement& placement, Communicator& communicator,
                       Modulations& modulations) {
  if (!modulations.any()) return;
  Bytes own;
  for (auto& [type, modulation] : modulations) {
    if (placement.rank_of(model.synapse_types[type].transmitter.value()) != communicator.rank()) continue;
    ByteWriter out(own);
    modulation.save(out);
  }
  const std::vector<Bytes> all = communicator.all_gather(Channel::main, std::move(own));
  std::vector<ByteReader> readers(all.begin(), all.end());
  for (auto& [type, modulation] : modulations)
    modulation.load(readers[placement.rank_of(model.synapse_types[type].transmitter.value())]);
}

std::optional<CatchingUp> catching_up_of(Network& network, const SpikeHistory& history, SynapseType type) {
  const Modulation* modulation = network.modulations().find(type);
  if (modulation == nullptr) return std::nullopt;
  return CatchingUp(network.stores()[network.row_types().all_of(type).front()].type(),
                    network.model().step_ms, *modulation, history);
}

void catch_up(Network& network, Workers& workers, const SpikeHistory& history, Step step) {
  for (auto& [type, modulation] : network.modulations()) {
    if (Modulation::next_catch_up(network.model().synapse_types[type], step) != step) continue;
    bring_forward(network, workers, history, type, step, step);
    modulation.forget_until(step);
  }
}

void settle_modulated(Network& network, Workers& workers, const SpikeHistory& history, SynapseType changed,
                      Step passed) {
  for (auto& [type, modulation] : network.modulations()) {
    if (type != changed || modulation.is_settled()) continue;
    bring_forward(network, workers, history, type, passed, modulation.last());
    modulation.forget_until(passed);
    modulation.settle();
  }
}

}  // namespace spikemux::sim
