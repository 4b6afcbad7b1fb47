#include "simulator/engine/state/modulated_synapses.hpp"

#include "simulator/engine/state/learning_rows.hpp"

namespace spikemux::sim {
namespace {

/// Stores change(ends, stored) for each of the type's synapses.
template <class Change>
void change_all(Network& network, Workers& workers, SynapseType type, const Change& change) {
  LearningRows rows(network, all_slices, type);
  workers.run([&](Worker worker) {
    rows.pass(worker, [&](const LearningRow& row) {
      for (std::size_t i = 0; i < row.targets.size(); ++i)
        store(change({*row.trace, row.targets[i], row.delays[i]}, learned_at(row.weights[i])),
              row.weights[i]);
    });
  });
}

void bring_forward(Network& network, Workers& workers, const SpikeHistory& history, SynapseType type,
                   Step step) {
  const CatchingUp catching_up = catching_up_of(network, history, type).value();
  change_all(network, workers, type, [&](const CatchingUp::Ends& ends, Learned stored) {
    return catching_up.between(catching_up.stored_step(ends.source), step, ends, stored);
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
    bring_forward(network, workers, history, type, step);
    modulation.forget_until(step);
  }
}

void settle_modulated(Network& network, Workers& workers, const SpikeHistory& history, SynapseType changed,
                      Step passed, const SynapseTypeSpec* renewed) {
  for (auto& [type, modulation] : network.modulations()) {
    if (type != changed) continue;
    const SynapseTypeSpec& old = network.stores()[network.row_types().all_of(type).front()].type();
    if (const Step step = settled_step(old, modulation, passed); modulation.first() < step) {
      bring_forward(network, workers, history, type, step);
      modulation.forget_until(step);
    }
    const Modulation old_course = modulation;
    const double step_ms = network.model().step_ms;
    const SynapseTypeSpec& spec = renewed != nullptr ? *renewed : old;
    if (!modulation.spare_until(scripts_step(spec, modulation), modulator_of(spec).value().range) &&
        renewed == nullptr)
      continue;
    modulation.revise(old, spec, step_ms);
    const CatchingUp before(old, step_ms, old_course, history), after(spec, step_ms, modulation, history);
    change_all(network, workers, type, [&](const CatchingUp::Ends& ends, Learned stored) {
      return after.leading_to(before.for_script(ends, stored), ends, stored);
    });
  }
}

}  // namespace spikemux::sim
