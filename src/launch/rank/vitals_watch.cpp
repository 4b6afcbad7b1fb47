#include "launch/rank/vitals_watch.hpp"

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "launch/status/facts.hpp"
#include "launch/status/vitals_text.hpp"

namespace spikemux::launch {
namespace {

/// The readings before a step, for a legend to which a script has added populations or learning projections.
std::vector<sim::Vitals> lengthened(sim::VitalsCourse course, const sim::VitalsLegend& legend, Step step) {
  const auto projections = &sim::VitalsLegend::Group::projections;
  const auto first_groups =
      std::span(legend.groups).first(std::min(legend.groups.size(), course.legend.groups.size()));
  if (course.legend.populations.size() > legend.populations.size() ||
      !std::ranges::equal(course.legend.groups, first_groups, {}, projections, projections))
    return {};
  std::erase_if(course.readings, [&](const sim::Vitals& each) { return each.step >= step; });
  for (sim::Vitals& each : course.readings) {
    each.rates_hz.resize(legend.populations.size());
    each.weights.resize(legend.groups.size(), {NAN, NAN, NAN});
  }
  return std::move(course.readings);
}

}  // namespace

void VitalsWatch::take(const sim::Vitals& vitals, const sim::Model& model) {
  if (!legend_ || legend_->populations.size() != vitals.rates_hz.size() ||
      legend_->groups.size() != vitals.weights.size()) {
    legend_ = sim::legend_of(model);
    is_rewired_ = model.rewirings > 0;
    flush();
    file_.reset();
  }
  std::string summary = summary_of(vitals, *legend_);
  {
    const std::lock_guard lock(mutex_);
    summary_ = std::move(summary);
  }
  judge(sim::Fastest::of(vitals, model));
}

void VitalsWatch::recall(const sim::Engine& engine) {
  if (!job_.settings.stop_above_hz) return;
  const sim::Fastest fastest = engine.fastest();
  const Step own_told = std::max(job_.reported_step, job_.manifest.origin.value_or(Origin()).step);
  if (fastest.step > all_reduce(communicator_, Channel::main, {own_told}, Reduction::max)[0]) judge(fastest);
}

void VitalsWatch::judge(sim::Fastest fastest) {
  if (has_run_away() || fastest.rate_hz <= job_.settings.stop_above_hz.value_or(sim::infinity)) return;
  runaway_ = fastest.bits();
  state_runaway();
}

void VitalsWatch::store(const sim::Vitals& vitals) try {
  if (const Epoch epoch = communicator_.liveness().epoch; !file_ || epoch != epoch_of_file_) {
    file_.reset();
    disk_watch_.during("write", job_.folder / "status", [&] {
      job_.check_folder();
      const sim::VitalsCourse earlier =
          is_rewired_ ? read_vitals(job_.folder, job_.manifest.run) : sim::VitalsCourse();
      file_.emplace(job_.folder, job_.manifest.run, epoch, legend_.value());
      for (const sim::Vitals& each : lengthened(earlier, *legend_, vitals.step)) file_->add(each);
    });
    epoch_of_file_ = epoch;
  }
  file_.value().add(vitals);
} catch (const Error&) {  // A run must not end because it cannot be watched. The next reading tries again.
}

void VitalsWatch::flush() {
  if (file_) file_->flush();
}

std::string VitalsWatch::summary() const {
  const std::lock_guard lock(mutex_);
  return summary_;
}

void VitalsWatch::add_runaway(Report& report) const {
  if (!job_.settings.stop_above_hz) return;
  const std::uint64_t runaway = all_reduce(communicator_, Channel::main, {runaway_}, Reduction::max)[0];
  if (runaway == 0) return;
  state_runaway();
  const sim::VitalsLegend legend = legend_ ? *legend_ : sim::legend_of(job_.model);
  const auto fastest = sim::Fastest::from_bits(runaway);
  report["runaway"] = {{"population", legend.populations.at(fastest.population)},
                       {"rate_hz", fastest.rate_hz}};
}

}  // namespace spikemux::launch
