#include "launch/status/vitals_text.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace spikemux::launch {
namespace {

constexpr std::size_t most_rates_in_line = 3;
constexpr std::size_t most_rows = 20;

/// The positions of so many with the highest keys, ascending.
template <class Value, class Key>
std::vector<std::size_t> highest(const std::vector<Value>& values, std::size_t most, const Key& key) {
  std::vector<std::size_t> positions(values.size());
  std::iota(positions.begin(), positions.end(), 0);
  std::ranges::stable_sort(positions, std::greater(), [&](std::size_t at) { return key(values[at]); });
  positions.resize(std::min(most, positions.size()));
  std::ranges::sort(positions);
  return positions;
}

float saturation(const sim::WeightSigns& signs) { return std::isnan(signs.mean) ? -1 : signs.at_bounds(); }

/// A name must not end the line, or steer the terminal.
std::string printable(std::string name) {
  std::ranges::replace_if(
      name, [](unsigned char letter) { return letter < ' ' || letter == 0x7f; }, '?');
  return name;
}

std::string rate_text(float rate_hz) {
  return rate_hz < 100 ? fmt::format("{:.3g} Hz", rate_hz) : fmt::format("{:.0f} Hz", rate_hz);
}

std::string rest_of(std::size_t count, std::string_view which) {
  if (count <= most_rows) return "";
  return fmt::format("  these are the {} {} of {}; --json has all\n", most_rows, which, count);
}

}  // namespace

std::string summary_of(const sim::Vitals& vitals, const sim::VitalsLegend& legend) {
  const std::vector<float>& rates = vitals.rates_hz;
  std::vector<std::string> parts;
  const bool are_few = rates.size() <= most_rates_in_line;
  for (const std::size_t at : highest(rates, are_few ? rates.size() : 1, std::identity()))
    parts.push_back(fmt::format("{} {}", legend.populations[at], rate_text(rates[at])));
  if (!are_few) parts.push_back("others down to " + rate_text(std::ranges::min(rates)));
  for (const std::size_t at : highest(vitals.weights, 1, saturation)) {
    const sim::WeightSigns& signs = vitals.weights[at];
    if (std::isnan(signs.mean)) continue;
    parts.push_back(fmt::format("{} mean weight {:.4g} with {:.1f}% at bounds", legend.groups[at].name(),
                                signs.mean, 100 * signs.at_bounds()));
  }
  return printable(fmt::to_string(fmt::join(parts, ", ")));
}

std::string table_of(const sim::Vitals& vitals, const sim::VitalsLegend& legend) {
  std::string text = fmt::format("rates            from {:.10g} to {:.10g} ms\n",
                                 vitals.after * legend.step_ms, vitals.step * legend.step_ms);
  for (const std::size_t at : highest(vitals.rates_hz, most_rows, std::identity()))
    text += fmt::format("  {:14} {}\n", printable(legend.populations[at]), rate_text(vitals.rates_hz[at]));
  text += rest_of(vitals.rates_hz.size(), "fastest");
  if (vitals.weights.empty()) return text;
  text += fmt::format("learned weights  at {:.10g} ms\n", vitals.step * legend.step_ms);
  for (const std::size_t at : highest(vitals.weights, most_rows, saturation)) {
    const sim::WeightSigns& signs = vitals.weights[at];
    const std::string numbers =
        std::isnan(signs.mean) ? "no synapse in the sample"
                               : fmt::format("mean {:.4g}, {:.1f}% at the weak bound, {:.1f}% at the strong",
                                             signs.mean, 100 * signs.at_zero, 100 * signs.at_wmax);
    text += fmt::format("  {:14} {} ({})\n", printable(legend.groups[at].name()), numbers,
                        printable(legend.groups[at].synapse_type));
  }
  return text + rest_of(vitals.weights.size(), "most saturated");
}

}  // namespace spikemux::launch
