#include "launch/rehearsal/warm_up.hpp"

#include <cmath>
#include <utility>

#include "simulator/numerics/distribution.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::launch {
namespace {

constexpr PopulationActivity first_guess{.rate_hz = 5, .spread = 0.5};
/// The others follow the rank's neurons this slowly. Faster, a strongly inhibited network would oscillate.
constexpr double following_ms = 40;
/// Settling has three stages of this length: to get near, to see which populations are alike, and to measure.
constexpr double stage_ms = 150;
constexpr double most_pooled_difference = 0.1;

/// Inhibition is corrected after each of so many trials, and the last ones' mean counts.
constexpr int trials = 25;
constexpr int averaged_trials = 8;
constexpr double trial_ms = 10;

/// Seeks the logarithm of a factor for the inhibitory rates. Networks differ a hundredfold in how strongly
/// they answer to it, so its gain grows while the error clearly keeps its sign, and shrinks when that
/// turns.
class InhibitionSearch {
 public:
  double log_factor() const { return log_factor_; }

  void correct(double spikes, double wanted) {
    const double scale = std::max(wanted, 4.0);
    const double excess = spikes - wanted;
    if (std::abs(excess) > 2 * std::sqrt(scale))  // more than chance
      gain_ *= std::exchange(last_clear_excess_, excess) * excess > 0 ? 1.5 : 0.5;
    const double change = std::clamp(gain_ * excess / scale, -largest_change, largest_change);
    log_factor_ = std::clamp(log_factor_ + change, -limit, limit);
  }

 private:
  static constexpr double largest_change = 0.2;
  static constexpr double limit = 2;
  double log_factor_ = 0;
  double gain_ = 0.04;
  double last_clear_excess_ = 0;
};

/// By population: whether most of the synapses that leave it have negative weights.
std::vector<bool> find_inhibitory(const sim::Model& model) {
  std::vector<double> votes(model.populations.size());
  for (const sim::Projection& projection : model.projections) {
    if (projection.rule == sim::Rule::from_file) continue;
    const sim::ValueRange weights = sim::range_of(projection.weight);
    const double synapses = sim::bounds_of(model, projection).expected_connections;
    votes[sim::find_population(model.populations, projection.sources.first)] +=
        weights.low + weights.high < 0 ? synapses : -synapses;
  }
  std::vector<bool> inhibitory(votes.size());
  for (std::size_t i = 0; i < votes.size(); ++i) inhibitory[i] = votes[i] > 0;
  return inhibitory;
}

}  // namespace

WarmUp::WarmUp(LoneRank& rank)
    : rank_(rank),
      model_(rank.model()),
      interval_ms_(model_.interval_steps * model_.step_ms),
      neurons_(rank.neurons()) {
  for (const sim::Population& population : model_.populations)
    starts_.push_back(std::ranges::lower_bound(neurons_, population.neurons.first) - neurons_.begin());
  starts_.push_back(neurons_.size());
}

Activity WarmUp::settle(const PartialActivity& known) {
  Activity activity(known.size());
  std::vector<Group> groups;
  for (std::size_t i = 0; i < activity.size(); ++i) {
    activity[i] = known[i].value_or(first_guess);
    if (!known[i] && size_of(i) > 0) groups.push_back({{i}, size_of(i)});
  }
  if (groups.empty()) return activity;
  follow(groups, activity);
  return follow(pool_alike(groups, follow(groups, activity)), activity);
}

Activity WarmUp::follow(const std::vector<Group>& groups, Activity& activity) {
  const double pull = -std::expm1(-interval_ms_ / following_ms);
  const Step first_step = step_;
  std::vector<HalfCounts> counts(neurons_.size());
  for (const std::size_t half : {0, 1}) {
    play(stage_ms / 2, activity, [&](std::span<const Spike> spikes) {
      Activity seen(activity.size());
      for (const Spike spike : spikes) {
        const std::size_t i = sim::find_population(model_.populations, spike.source);
        seen[i].rate_hz += 1000 / interval_ms_ / size_of(i);
        ++counts[std::ranges::lower_bound(neurons_, spike.source) - neurons_.begin()][half];
      }
      for (const Group& group : groups) {
        const double rate_hz = std::lerp(rate_of(group, activity), rate_of(group, seen), pull);
        for (const std::size_t i : group.populations) activity[i].rate_hz = rate_hz;
      }
    });
  }

  Activity mean = activity;
  for (const Group& group : groups) {
    for (const std::size_t i : group.populations) {
      mean[i] = activity_of(std::span(counts).subspan(starts_[i], starts_[i + 1] - starts_[i]),
                            (step_ - first_step) * model_.step_ms);
    }
    const double rate_hz = rate_of(group, mean);
    for (const std::size_t i : group.populations) mean[i].rate_hz = rate_hz;
  }
  return mean;
}

std::vector<WarmUp::Group> WarmUp::pool_alike(std::vector<Group> groups, const Activity& activity) const {
  std::ranges::sort(groups, {}, [&](const Group& group) { return rate_of(group, activity); });
  std::vector<Group> pools;
  for (Group& group : groups) {
    const double rate_hz = rate_of(group, activity);
    if (!pools.empty()) {
      Group& pool = pools.back();
      // A neuron's count varies by chance, and its rate by about the mean.
      const double variance =
          (rate_hz * 1000 / stage_ms + rate_hz * rate_hz) * (1 / pool.neurons + 1 / group.neurons);
      if (rate_hz - rate_of(pool, activity) <
          std::min(3 * std::sqrt(variance), most_pooled_difference * rate_hz)) {
        pool.populations.insert(pool.populations.end(), group.populations.begin(), group.populations.end());
        pool.neurons += group.neurons;
        continue;
      }
    }
    pools.push_back(std::move(group));
  }
  return pools;
}

double WarmUp::rate_of(const Group& group, const Activity& activity) const {
  double sum = 0;
  for (const std::size_t i : group.populations) sum += activity[i].rate_hz * size_of(i);
  return sum / group.neurons;
}

Activity WarmUp::balance(const Activity& activity) {
  double wanted = 0;  // spikes of the rank in an interval
  for (std::size_t i = 0; i < activity.size(); ++i)
    wanted += size_of(i) * activity[i].rate_hz * interval_ms_ / 1000;
  if (wanted == 0) return activity;

  const std::vector<bool> inhibitory = find_inhibitory(model_);
  const auto tilted = [&](double log_factor) {
    Activity result = activity;
    for (std::size_t i = 0; i < result.size(); ++i)
      result[i].rate_hz *= inhibitory[i] ? std::exp(log_factor) : 1;
    return at_mean_rate(model_, result, mean_rate_hz(model_, activity));
  };
  InhibitionSearch search;
  double sum = 0;
  for (int trial = 0; trial < trials; ++trial) {
    const Activity tried = tilted(search.log_factor());
    double spikes = 0;
    double intervals = 0;
    play(trial_ms, tried, [&](std::span<const Spike> fired) {
      spikes += static_cast<double>(fired.size());
      ++intervals;
    });
    search.correct(spikes, wanted * intervals);
    if (trial >= trials - averaged_trials) sum += search.log_factor();
  }
  return tilted(sum / averaged_trials);
}

void WarmUp::play(double span_ms, const Activity& activity,
                  const std::function<void(std::span<const Spike>)>& see) {
  for (auto left = std::llround(std::ceil(span_ms / interval_ms_)); left > 0; --left) {
    const Interval interval = interval_after(step_, max_step, model_);
    rank_.prepare(interval, activity);
    see(rank_.advance(interval));
    step_ = interval.last;
  }
}

}  // namespace spikemux::launch
