#include "simulator/engine/state/vitals_meter.hpp"

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace spikemux::sim {

VitalsMeter::VitalsMeter(Network& network, Workers& workers) : network_(network), workers_(workers) {
  restart(0);
}

void VitalsMeter::restart(Step step) {
  const Model& model = network_.model();
  const std::uint64_t period = std::max(1LL, std::llround(vitals_period_ms / model.step_ms));
  after_ = step;
  due_ = ((step + period / 2) / period + 1) * period;
  spikes_.assign(model.populations.size(), 0);
}

void VitalsMeter::count(std::span<const Spike> fired) {
  const std::span<const Population> populations = network_.model().populations;
  // Neighbours in the list are mostly of one population.
  for (auto first = fired.begin(); first != fired.end();) {
    const std::size_t at = find_population(populations, first->source);
    const auto end = std::find_if_not(first, fired.end(), [neurons = populations[at].neurons](Spike spike) {
      return neurons.contains(spike.source);
    });
    spikes_[at] += end - std::exchange(first, end);
  }
}

const Vitals& VitalsMeter::measure(Communicator& communicator, Step step) {
  const Model& model = network_.model();
  if (!probes_) probes_.emplace(network_, workers_);
  newest_ = {after_, step, {}, probes_->read(communicator, step)};
  const std::vector<std::uint64_t> spikes = all_reduce(communicator, Channel::main, spikes_, Reduction::sum);
  const double seconds = (step - after_) * model.step_ms / 1000;
  for (std::size_t at = 0; at < spikes.size(); ++at) {
    const double neurons = model.populations[at].neurons.size;
    newest_.rates_hz.push_back(static_cast<float>(static_cast<double>(spikes[at]) / neurons / seconds));
  }
  restart(step);
  return newest_;
}

}  // namespace spikemux::sim
