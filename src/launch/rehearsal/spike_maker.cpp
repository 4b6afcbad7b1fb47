#include "launch/rehearsal/spike_maker.hpp"

#include <cmath>
#include <numbers>
#include <numeric>

namespace spikemux::launch {
namespace {

/// Visits all of so many neurons, and scatters those of similar rates.
std::uint64_t stride_through(std::uint32_t neurons) {
  auto stride = static_cast<std::uint64_t>(neurons / std::numbers::phi) + 1;
  while (std::gcd(stride, neurons) != 1) ++stride;
  return stride;
}

}  // namespace

SpikeMaker::SpikeMaker(const sim::Model& model) : model_(model), random_(model.seed) {
  for (const sim::Population& population : model.populations)
    strides_.push_back(stride_through(population.neurons.size));
}

// No neuron's rate is stored. If log rates are normal with deviation sigma, then the neuron behind a random
// spike lies z deviations from the median, where z is normal with mean sigma. Its quantile names it.
std::span<const Spike> SpikeMaker::make(Interval interval, const Activity& activity) {
  spikes_.clear();
  const double span_s = interval.steps() * model_.step_ms / 1000;
  std::uniform_int_distribution<Step> step(interval.first, interval.last);
  for (std::size_t i = 0; i < activity.size(); ++i) {
    const sim::NeuronRange neurons = model_.populations[i].neurons;
    const double expected = activity[i].rate_hz * neurons.size * span_s;
    if (expected <= 0) continue;
    std::normal_distribution<double> z(std::sqrt(std::log1p(activity[i].spread * activity[i].spread)));
    for (auto count = std::poisson_distribution<std::uint64_t>(expected)(random_); count > 0; --count) {
      const double quantile = std::erfc(-z(random_) / std::numbers::sqrt2) / 2;
      const auto nth = static_cast<std::uint64_t>(quantile * neurons.size);
      spikes_.push_back(
          {step(random_), neurons.first + static_cast<SourceId>(nth * strides_[i] % neurons.size)});
    }
  }
  return spikes_;
}

}  // namespace spikemux::launch
