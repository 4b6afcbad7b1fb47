#include "simulator/engine/state/vitals_meter.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

namespace spikemux::sim {

Fastest Fastest::of(const Vitals& vitals, const Model& model) {
  Fastest fastest;
  for (std::uint32_t at = 0; at < vitals.rates_hz.size(); ++at) {
    if (!model.populations[at].model->counts_spikes && vitals.rates_hz[at] >= fastest.rate_hz)
      fastest = {at, vitals.rates_hz[at], vitals.step};
  }
  return fastest;
}

Fastest Fastest::from_bits(std::uint64_t bits) {
  return {static_cast<std::uint32_t>(bits), std::bit_cast<float>(static_cast<std::uint32_t>(bits >> 32))};
}

std::uint64_t Fastest::bits() const {
  return std::uint64_t{std::bit_cast<std::uint32_t>(rate_hz)} << 32 | population;
}

VitalsMeter::VitalsMeter(Network& network, Workers& workers, Rank rank)
    : network_(network),
      workers_(workers),
      counts_steps_(rank == 0),
      period_(std::max(1LL, std::llround(vitals_period_ms / network.model().step_ms))) {
  go_on_from(0, {});
}

void VitalsMeter::go_on_from(Step step, const Totals& saved) {
  due_ = (step / period_ + 1) * period_;
  loaded_.assign(saved.begin() + static_cast<std::ptrdiff_t>(std::min(first_total, saved.size())),
                 saved.end());
  loaded_.resize(1 + network_.model().populations.size());
  counts_ = loaded_;
  fastest_ = loaded_fastest_ = saved.size() > total_fastest ? saved[total_fastest] : 0;
}

void VitalsMeter::add_to(Totals& totals) const {
  totals.resize(first_total);
  totals[total_fastest] = fastest_ - loaded_fastest_;
  std::ranges::transform(counts_, loaded_, std::back_inserter(totals), std::minus());
}

void VitalsMeter::count(Interval steps, std::span<const Spike> fired) {
  if (counts_steps_) counts_[0] += steps.steps();
  const std::span<const Population> populations = network_.model().populations;
  // Neighbours in the list are mostly of one population.
  for (auto first = fired.begin(); first != fired.end();) {
    const std::size_t at = find_population(populations, first->source);
    const auto end = std::find_if_not(first, fired.end(), [neurons = populations[at].neurons](Spike spike) {
      return neurons.contains(spike.source);
    });
    counts_[1 + at] += end - std::exchange(first, end);
  }
}

Fastest VitalsMeter::fastest(Communicator& communicator, Step step) const {
  const Totals sums = all_reduce(communicator, Channel::main, {fastest_, counts_[0]}, Reduction::sum);
  Fastest newest = Fastest::from_bits(sums[0]);
  newest.step = static_cast<Step>(step - sums[1]);
  return newest;
}

const Vitals* VitalsMeter::measure(Communicator& communicator, const SpikeHistory* history, Step step) {
  const Model& model = network_.model();
  due_ = (step / period_ + 1) * period_;
  const Totals sums = all_reduce(communicator, Channel::main, counts_, Reduction::sum);
  if (2 * sums[0] < period_) return nullptr;
  if (!probes_) probes_.emplace(network_, workers_);
  newest_ = {static_cast<Step>(step - sums[0]), step, {}, probes_->read(communicator, history, step)};
  const double seconds = static_cast<double>(sums[0]) * model.step_ms / 1000;
  for (std::size_t at = 0; at < model.populations.size(); ++at) {
    const double neurons = model.populations[at].neurons.size;
    newest_.rates_hz.push_back(static_cast<float>(static_cast<double>(sums[1 + at]) / neurons / seconds));
  }
  std::ranges::fill(counts_, 0);
  fastest_ = counts_steps_ ? Fastest::of(newest_, model).bits() : 0;
  return &newest_;
}

}  // namespace spikemux::sim
