#include "simulator/output/vitals_curves.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

namespace spikemux::sim {
namespace {

constexpr std::size_t most_curves = 10;
constexpr std::size_t most_synapse_types = 8;

double span_of(const Curve& curve) {
  const double low = std::ranges::min(curve.columns, {}, &Curve::LowAndHigh::low).low;
  return std::ranges::max(curve.columns, {}, &Curve::LowAndHigh::high).high - low;
}

void add_panel(std::vector<CurvePanel>& panels, std::string title, std::vector<Curve> curves) {
  std::vector<std::pair<double, std::size_t>> ranks;
  for (std::size_t at = 0; at < curves.size(); ++at) {
    if (const double span = span_of(curves[at]); span >= 0) ranks.emplace_back(-span, at);
  }
  if (ranks.empty()) return;
  if (ranks.size() > most_curves) {
    title += fmt::format(", for the {} of {} that change most", most_curves, ranks.size());
    std::ranges::sort(ranks);
    ranks.resize(most_curves);
    std::ranges::sort(ranks, {}, [](const auto& rank) { return rank.second; });
  }
  CurvePanel& panel = panels.emplace_back(CurvePanel{std::move(title), {}, false});
  for (const auto& rank : ranks) panel.curves.push_back(std::move(curves[rank.second]));
}

}  // namespace

std::vector<CurvePanel> vitals_panels(const VitalsCourse& course, const PlottedActivity& activity) {
  const VitalsLegend& legend = course.legend;
  const auto curve_of = [&](std::string name, const auto& value_in) {
    Curve curve{std::move(name)};
    for (const Vitals& vitals : course.readings) {
      const double time_ms = vitals.step * legend.step_ms, slack_ms = legend.step_ms / 2;
      const double value = value_in(vitals);
      if (time_ms > activity.from_ms - slack_ms && time_ms < activity.to_ms + slack_ms &&
          std::isfinite(value))
        curve.add(activity.column_at(time_ms), value);
    }
    return curve;
  };
  std::vector<Curve> rates, at_bounds;
  for (std::size_t at = 0; at < legend.populations.size(); ++at) {
    if (std::ranges::count(activity.populations, legend.populations[at], &PlottedPopulation::name) == 0)
      rates.push_back(
          curve_of(legend.populations[at], [&](const Vitals& each) { return each.rates_hz[at]; }));
  }
  std::map<std::string, std::vector<Curve>> means;
  for (std::size_t at = 0; at < legend.groups.size(); ++at) {
    const VitalsLegend::Group& group = legend.groups[at];
    at_bounds.push_back(
        curve_of(group.name(), [&](const Vitals& each) { return 100 * each.weights[at].at_bounds(); }));
    if (means.size() == most_synapse_types && !means.contains(group.synapse_type)) continue;
    means[group.synapse_type].push_back(
        curve_of(group.name(), [&](const Vitals& each) { return each.weights[at].mean; }));
  }
  std::vector<CurvePanel> panels;
  add_panel(panels, "Rate (Hz) of unrecorded populations", std::move(rates));
  for (auto& [type, curves] : means) add_panel(panels, "Mean weight of " + type, std::move(curves));
  add_panel(panels, "Learned weights at their bounds (%)", std::move(at_bounds));
  return panels;
}

}  // namespace spikemux::sim
