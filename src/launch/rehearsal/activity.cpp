#include "launch/rehearsal/activity.hpp"
#include "launch/conversion/conversion.hpp"
#include "launch/folder/checks/earlier_results.hpp"
#include "launch/folder/checks/label.hpp"

#include <fmt/format.h>

#include <cmath>

#include "launch/folder/files/model_copy.hpp"
#include "simulator/model/document/model_file.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

/// A measured spread is kept within these: few spikes can suggest none at all, or any.
constexpr double least_spread = 0.1;
constexpr double most_spread = 3;

/// Each neuron's spikes in the two halves of the record.
std::vector<HalfCounts> count_spikes(RecordReader& record, std::uint64_t neurons) {
  std::vector<HalfCounts> counts(neurons);
  const Step middle = record.last_step() / 2;
  for (auto spikes = record.next(); !spikes.empty(); spikes = record.next()) {
    for (const Spike spike : spikes) {
      if (spike.source >= neurons)
        throw InputError("--rates-from: the record has neurons that its model lacks");
      ++counts[spike.source][spike.step > middle];
    }
  }
  return counts;
}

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

PartialActivity activity_in_run(const sim::Model& model, const Path& folder) {
  const auto refuse = [&](const std::string& why) {
    throw InputError(fmt::format("--rates-from: {} {}", folder.string(), why));
  };
  if (!has_manifest(folder)) refuse("holds no run");
  require_own_label(folder);
  mention_earlier_results(folder);
  if (const auto manifest = readable_manifest(folder);
      manifest && manifest->origin && conversion::recordings_unknown_until(folder, *manifest) > 0)
    refuse("does not tell which neurons its origins recorded");
  const sim::Model earlier = sim::load_populations(model_folder(folder) / "model.toml");
  const auto disk = make_system_disk();
  RecordReader record(*disk, folder);
  if (record.last_step() == 0) refuse("holds no saved step of the record");
  const std::vector<HalfCounts> counts = count_spikes(record, earlier.neurons());

  PartialActivity activity;
  for (const sim::Population& population : model.populations) {
    const auto namesake = std::ranges::find(earlier.populations, population.name, &sim::Population::name);
    if (namesake == earlier.populations.end()) refuse(fmt::format("has no population '{}'", population.name));
    const auto recorded = std::span(counts).subspan(namesake->neurons.first, namesake->recorded);
    activity.emplace_back();
    if (!recorded.empty()) activity.back() = activity_of(recorded, record.last_step() * earlier.step_ms);
  }
  return activity;
}

}  // namespace spikemux::launch
