#include "cli/run_activity.hpp"

#include <fmt/format.h>

#include <cmath>

#include "cli/run_reader.hpp"
#include "simulator/output/selection.hpp"

namespace spikemux::cli {
namespace {

/// In intervals, at the end of the run. That is a rehearsal's usual second, even with intervals of 0.1 ms.
constexpr Step longest_course = 10'000;

/// The neurons of a population that were recorded in the end, over the time in which they all were.
class Counts {
 public:
  Counts(const sim::Selection& run, std::size_t population, Step interval_steps)
      : neurons_(run.recording_in(run.last_step()).recorded[population]),
        steps_{1, run.last_step()},
        interval_steps_(interval_steps) {
    for (const sim::Recording& recording : run.recordings()) {
      if (recording.until < steps_.last && recording.recorded[population] < neurons_.size())
        steps_.first = recording.until + 1;
    }
    // All populations have the same intervals, or none.
    const Step intervals = std::min(steps_.last / interval_steps, longest_course);
    course_after_ = (steps_.last / interval_steps - intervals) * interval_steps;
    if (!neurons_.empty() && course_after_ + 1 >= steps_.first) by_interval_.resize(intervals);
  }

  void add(std::size_t nth, Step step) {
    if (nth >= neurons_.size() || step < steps_.first) return;
    ++neurons_[nth][step - steps_.first >= steps_.steps() / 2];
    if (step <= course_after_) return;
    if (const Step interval = (step - course_after_ - 1) / interval_steps_; interval < by_interval_.size())
      ++by_interval_[interval];
  }

  launch::RateCourse course() const { return launch::course_of(by_interval_); }

  std::optional<launch::PopulationActivity> activity(double step_ms) const {
    if (neurons_.empty()) return {};
    return launch::activity_of(neurons_, steps_.steps() * step_ms);
  }

 private:
  std::vector<launch::HalfCounts> neurons_;
  Interval steps_;
  Step interval_steps_;
  Step course_after_ = 0;
  std::vector<std::uint32_t> by_interval_;
};

}  // namespace

launch::MeasuredActivity activity_in_run(const sim::Model& model, const Path& folder) try {
  const auto refuse = [&](const std::string& why) { throw InputError(folder.string() + " " + why); };
  sim::Selection run(Recorded(folder).folder(), {});
  if (run.unknown_until() > 0) refuse("does not tell which neurons its origins recorded");
  if (run.last_step() == 0) refuse("holds no saved step of the record");
  const std::span<const sim::Population> earlier = run.populations();
  // The run may have had other steps.
  const auto interval_steps = static_cast<Step>(std::clamp<double>(
      std::round(model.interval_steps * model.step_ms / run.model().step_ms), 1, max_step));
  std::vector<Counts> counts;
  counts.reserve(earlier.size());
  for (std::size_t population = 0; population < earlier.size(); ++population)
    counts.emplace_back(run, population, interval_steps);
  run.for_each([&](Spike spike, std::size_t population) {
    counts[population].add(spike.source - earlier[population].neurons.first, spike.step);
  });

  launch::MeasuredActivity activity;
  for (const sim::Population& population : model.populations) {
    const auto namesake = std::ranges::find(earlier, population.name, &sim::Population::name);
    if (namesake == earlier.end()) refuse(fmt::format("has no population '{}'", population.name));
    const Counts& own = counts[namesake - earlier.begin()];
    activity.means.push_back(own.activity(run.model().step_ms));
    activity.courses.push_back(own.course());
  }
  return activity;
} catch (const InputError& error) {
  throw InputError(fmt::format("--rates-from: {}", error.what()));
}

}  // namespace spikemux::cli
