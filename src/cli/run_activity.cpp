#include "cli/run_activity.hpp"

#include <fmt/format.h>

#include "cli/run_reader.hpp"
#include "simulator/output/selection.hpp"

namespace spikemux::cli {
namespace {

/// The neurons of a population that were recorded in the end, over the time in which they all were.
class Counts {
 public:
  Counts(const sim::Selection& run, std::size_t population)
      : neurons_(run.recording_in(run.last_step()).recorded[population]), steps_{1, run.last_step()} {
    for (const sim::Recording& recording : run.recordings()) {
      if (recording.until < steps_.last && recording.recorded[population] < neurons_.size())
        steps_.first = recording.until + 1;
    }
  }

  void add(std::size_t nth, Step step) {
    if (nth < neurons_.size() && step >= steps_.first)
      ++neurons_[nth][step - steps_.first >= steps_.steps() / 2];
  }

  std::optional<launch::PopulationActivity> activity(double step_ms) const {
    if (neurons_.empty()) return {};
    return launch::activity_of(neurons_, steps_.steps() * step_ms);
  }

 private:
  std::vector<launch::HalfCounts> neurons_;
  Interval steps_;
};

}  // namespace

launch::PartialActivity activity_in_run(const sim::Model& model, const Path& folder) try {
  const auto refuse = [&](const std::string& why) { throw InputError(folder.string() + " " + why); };
  sim::Selection run(Recorded(folder).folder(), {});
  if (run.unknown_until() > 0) refuse("does not tell which neurons its origins recorded");
  if (run.last_step() == 0) refuse("holds no saved step of the record");
  const std::span<const sim::Population> earlier = run.populations();
  std::vector<Counts> counts;
  counts.reserve(earlier.size());
  for (std::size_t population = 0; population < earlier.size(); ++population)
    counts.emplace_back(run, population);
  run.for_each([&](Spike spike, std::size_t population) {
    counts[population].add(spike.source - earlier[population].neurons.first, spike.step);
  });

  launch::PartialActivity activity;
  for (const sim::Population& population : model.populations) {
    const auto namesake = std::ranges::find(earlier, population.name, &sim::Population::name);
    if (namesake == earlier.end()) refuse(fmt::format("has no population '{}'", population.name));
    activity.push_back(counts[namesake - earlier.begin()].activity(run.model().step_ms));
  }
  return activity;
} catch (const InputError& error) {
  throw InputError(fmt::format("--rates-from: {}", error.what()));
}

}  // namespace spikemux::cli
