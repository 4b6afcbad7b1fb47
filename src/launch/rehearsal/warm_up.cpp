#include "launch/rehearsal/warm_up.hpp"

#include <cmath>
#include <utility>

#include "launch/rehearsal/population_kinds.hpp"

namespace spikemux::launch {
namespace {

/// The others follow the rank's neurons this slowly. Faster, a strongly inhibited network would oscillate.
constexpr double following_ms = 40;
constexpr double settling_ms = 150;
constexpr double counting_ms = 300;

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
  Activity activity = with_guesses(known);
  const std::vector<AlikePopulations> groups = group_alike(known);
  if (groups.empty()) return activity;
  follow(settling_ms, groups, activity);
  return follow(counting_ms, groups, activity);
}

std::vector<WarmUp::AlikePopulations> WarmUp::group_alike(const PartialActivity& known) const {
  const std::vector<Digest> classes = firing_classes(model_);
  std::map<Digest, AlikePopulations> by_class;
  for (std::size_t i = 0; i < known.size(); ++i) {
    if (known[i]) continue;
    by_class[classes[i]].populations.push_back(i);
    by_class[classes[i]].neurons += size_of(i);
  }
  std::vector<AlikePopulations> groups;
  for (auto& entry : by_class) {
    if (entry.second.neurons > 0) groups.push_back(std::move(entry.second));
  }
  return groups;
}

Activity WarmUp::follow(double span_ms, const std::vector<AlikePopulations>& groups, Activity& activity) {
  const double pull = -std::expm1(-interval_ms_ / following_ms);
  const Step first_step = step_;
  std::vector<HalfCounts> counts(neurons_.size());
  for (const std::size_t half : {0, 1}) {
    play(span_ms / 2, activity, [&](std::span<const Spike> spikes) {
      std::vector<double> fired(activity.size());
      for (const Spike spike : spikes) {
        ++fired[sim::find_population(model_.populations, spike.source)];
        ++counts[std::ranges::lower_bound(neurons_, spike.source) - neurons_.begin()][half];
      }
      for (const AlikePopulations& group : groups) {
        double rate_hz = 0;
        for (const std::size_t i : group.populations)
          rate_hz += fired[i] / group.neurons / interval_ms_ * 1000;
        for (const std::size_t i : group.populations)
          activity[i].rate_hz = std::lerp(activity[i].rate_hz, rate_hz, pull);
      }
    });
  }

  Activity mean = activity;
  for (const AlikePopulations& group : groups) {
    std::vector<HalfCounts> sample;
    for (const std::size_t i : group.populations)
      sample.insert(sample.end(), counts.begin() + starts_[i], counts.begin() + starts_[i + 1]);
    for (const std::size_t i : group.populations)
      mean[i] = activity_of(sample, (step_ - first_step) * model_.step_ms);
  }
  return mean;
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
