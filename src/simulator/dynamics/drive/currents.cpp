#include "simulator/dynamics/drive/currents.hpp"

#include "simulator/dynamics/vectors/subgroup_values.hpp"
#include "simulator/numerics/rows.hpp"

namespace spikemux::sim {

static_assert(max_subgroup_size <= column_capacity);

void Currents::add(const Stimulus& stimulus, std::span<const SourceId> targets, std::size_t first,
                   StimulusSynapses synapses) {
  if (feeds_.empty()) sums_ = LargeArray<double>(padded(neurons_) + max_doubles);
  feeds_.push_back({&stimulus,
                    {targets.begin(), targets.end()},
                    first,
                    std::move(synapses),
                    std::vector<double>(targets.size())});
  if (!std::get<Current>(stimulus.signal).is_correlated()) return;
  Feed& feed = feeds_.back();
  const auto size = static_cast<std::uint32_t>(targets.size());
  const std::uint32_t run_size = feed.synapses.min_delay == feed.synapses.max_delay ? size : 1;
  std::vector<CorrelatedNoise::Run> runs;
  for (std::uint32_t i = 0; i < size; i += run_size) runs.push_back({i, run_size});
  feed.correlated = std::make_unique<CorrelatedNoise>(*model_, stimulus, targets, runs);
}

void Currents::renew(Feed& feed, Step step) const {
  const auto& current = std::get<Current>(feed.stimulus->signal);
  const StimulusSynapses& synapses = feed.synapses;
  const std::size_t size = feed.targets.size();
  Sites sites;
  feed.holds = {step, max_step};
  // Runs of equal delays share a level. Most often there is one run.
  for (std::size_t first = 0, end = 0; first < size; first = end) {
    const std::int64_t lag = std::int64_t{synapses.delays[first]} + 1;
    end = synapses.min_delay == synapses.max_delay ? size : first + 1;
    const CurrentLevel level(current, step - lag);
    feed.holds.last = std::min(feed.holds.last, level.last + lag);
    if (end - first == size && level.noise_draw == 0)
      return scale_row(level.mean, synapses.weights.data(), feed.currents);
    std::fill_n(&feed.currents[first], end - first, level.mean);
    std::fill_n(&sites.counters[first], end - first, level.noise_draw);
  }
  if (feed.correlated) {
    feed.correlated->add({sites.counters.data(), synapses.min_delay == synapses.max_delay ? 1 : size},
                         feed.currents);
  } else if (current.std != 0) {
    sites.size = size;
    std::ranges::copy(feed.targets, sites.neurons.begin());
    sites.pad();
    Column<double> noise;
    draw_noise(*model_, *feed.stimulus, sites, noise);
    for (std::size_t i = 0; i < size; ++i)
      feed.currents[i] += (sites.counters[i] != 0 ? current.std : 0) * noise[i];
  }
  multiply_by_row(synapses.weights.data(), feed.currents);
}

void Currents::sum_at(Step step) {
  std::fill(sums_.begin(), sums_.end(), 0);
  holds_ = {step, max_step};
  for (Feed& feed : feeds_) {
    if (!feed.holds.contains(step)) renew(feed, step);
    holds_.last = std::min(holds_.last, feed.holds.last);
    add_row(1, feed.currents.data(), {&sums_[feed.first], feed.currents.size()});
  }
  any_ = std::any_of(sums_.begin(), sums_.end(), [](double sum) { return sum != 0; });
}

std::size_t Currents::bytes() const {
  std::size_t bytes = sums_.bytes();
  for (const Feed& feed : feeds_)
    bytes += sizeof feed + feed.targets.size() * (plain_target_bytes - sizeof(double)) +
             (feed.correlated ? feed.correlated->bytes() : 0);
  return bytes;
}

}  // namespace spikemux::sim
