#include "launch/rehearsal/activity.hpp"

#include <algorithm>
#include <cmath>

namespace spikemux::launch {
namespace {

/// A measured spread is kept within these: few spikes can suggest none at all, or any.
constexpr double least_spread = 0.1;
constexpr double most_spread = 3;

}  // namespace

PopulationActivity activity_of(std::span<const HalfCounts> neurons, double span_ms) {
  double first = 0;
  double second = 0;
  double products = 0;
  for (const HalfCounts counts : neurons) {
    first += counts[0];
    second += counts[1];
    products += static_cast<double>(counts[0]) * counts[1];
  }
  const auto size = static_cast<double>(neurons.size());
  const double variance = products > 0 ? products * size / (first * second) - 1 : 0;
  return {(first + second) / size / span_ms * 1000,
          std::clamp(std::sqrt(std::max(0.0, variance)), least_spread, most_spread)};
}

RateCourse course_of(std::span<const std::uint32_t> spikes) {
  const auto size = static_cast<double>(spikes.size());
  double mean = 0;
  double variance = 0;
  for (const double count : spikes) mean += count / size;
  for (const double count : spikes) variance += (count - mean) * (count - mean) / size;
  if (variance <= mean) return {};
  // The made-up spikes bring their own chance, which is less for a larger copy of the population.
  const double kept = std::sqrt(1 - mean / variance);
  RateCourse course;
  for (const double count : spikes) course.push_back(static_cast<float>(std::lerp(1.0, count / mean, kept)));
  return course;
}

Activity in_interval(Activity activity, std::span<const RateCourse> courses, std::size_t interval) {
  for (std::size_t i = 0; i < courses.size(); ++i) {
    if (!courses[i].empty()) activity[i].rate_hz *= courses[i][interval % courses[i].size()];
  }
  return activity;
}

Activity with_guesses(const PartialActivity& known) {
  constexpr PopulationActivity guess{.rate_hz = 5, .spread = 0.5};
  Activity activity;
  for (const auto& population : known) activity.push_back(population.value_or(guess));
  return activity;
}

double mean_rate_hz(const sim::Model& model, const Activity& activity) {
  double sum = 0;
  for (std::size_t i = 0; i < activity.size(); ++i)
    sum += activity[i].rate_hz * model.populations[i].neurons.size;
  return sum / static_cast<double>(model.neurons());
}

Activity at_mean_rate(const sim::Model& model, Activity activity, double rate_hz) {
  const double mean = mean_rate_hz(model, activity);
  for (PopulationActivity& population : activity)
    population.rate_hz = mean > 0 ? population.rate_hz / mean * rate_hz : rate_hz;
  return activity;
}

}  // namespace spikemux::launch
