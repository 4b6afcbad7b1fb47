#include "simulator/model/values/values.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numbers>

#include "simulator/model/limits.hpp"
#include "simulator/model/values/expression_parser.hpp"
#include "simulator/model/values/set_weights_reader.hpp"
#include "simulator/numerics/distribution.hpp"

namespace spikemux::sim {
namespace {

using Kind = Distribution::Kind;

constexpr Named<Kind> kinds[] = {
    {"normal", Kind::normal}, {"lognormal", Kind::lognormal}, {"uniform", Kind::uniform}};

constexpr Named<bool> clipping[] = {{"redraw", false}, {"clip", true}};

/// The share below `value`, before bounds and scale.
double unbounded_share_below(const Distribution& d, double value) {
  if (d.kind == Kind::uniform) return std::clamp((value - d.min) / (d.max - d.min), 0.0, 1.0);
  if (d.kind == Kind::lognormal) value = value > 0 ? std::log(value) : -infinity;
  if (d.std == 0) return d.mean < value ? 1 : 0;
  return std::erfc((d.mean - value) / (d.std * std::numbers::sqrt2)) / 2;
}

double kept_share(const Distribution& d) {
  if (d.clips) return 1;
  return unbounded_share_below(d, std::nextafter(d.max, infinity)) - unbounded_share_below(d, d.min);
}

void read_bounds(const Table& table, Distribution& d) {
  if (d.kind == Kind::uniform) {
    d.min = table.get("min").number();
    d.max = table.get("max").number();
  } else {
    if (const auto min = table.find("min")) d.min = min->number_or(-infinity);
    if (const auto max = table.find("max")) d.max = max->number_or(infinity);
  }
  if (d.max < d.min) table.get("max").must_be(fmt::format("at least min ({})", d.min));
}

Distribution read_distribution_table(const Table& table) {
  table.allow_only({"distribution", "mean", "std", "min", "max", "outside", "scale", "draws"});
  Distribution d{.kind = table.get("distribution").choice("distribution", kinds)};
  if (d.kind == Kind::uniform) {
    table.allow_only({"distribution", "min", "max", "scale", "draws"}, "key of a uniform distribution");
  } else {
    d.mean = table.get("mean").number();
    d.std = table.get("std").number();
    if (d.std < 0) table.get("std").must_be("at least 0");
  }
  read_bounds(table, d);
  if (const auto outside = table.find("outside")) d.clips = outside->choice("value of outside", clipping);
  if (const auto scale = table.find("scale")) d.scale = scale->number();
  d.draws = read_draws(table);
  return d;
}

/// Text, or a table that has it beside `draws`.
Distribution read_formula(const Field& field, Inputs inputs) {
  const bool is_table = field.node().is_table();
  if (is_table) field.table().allow_only({"expression", "draws"}, "key of an expression");
  const auto expression = read_expression(
      is_table ? Field(field.table().get("expression").node(), field.key(), field.quirks()) : field, inputs);
  const std::optional<Draws> draws = is_table ? read_draws(field.table()) : std::nullopt;
  const ValueRange range = expression->whole().values.range();
  if (range.low == range.high) return Distribution::constant(range.low);
  return {.kind = Kind::expression,
          .min = range.low,
          .max = range.high,
          .draws = draws,
          .expression = expression};
}

double read_factor(const Field& field) {
  if (field.number() < 0) field.must_be("at least 0");
  return field.number();
}

std::vector<Gain::Pair> read_pairs(const Table& table) {
  table.allow_only({"from", "to"});
  const std::vector<Field> from = table.get("from").elements();
  const std::vector<Field> to = table.get("to").elements();
  if (from.size() != to.size()) table.refuse("from and to must have as many numbers");
  std::vector<Gain::Pair> pairs;
  for (std::size_t i = 0; i < from.size(); ++i) {
    if (from[i].number() <= 0) from[i].must_be("above 0");
    pairs.push_back({from[i].number(), read_factor(to[i])});
  }
  return pairs;
}

void read_last_digits(const Table& table, Gain& gain) {
  const Gain ratio = gain;
  const auto require_near = [&](const Field& field, double weight) {
    constexpr double tolerance = 1e-9;
    const double nearly = ratio.times(weight);
    if (std::abs(gain.times(weight) - nearly) <= tolerance * nearly) return;
    field.refuse(fmt::format("a weight of {} must become {}, but for its last digits", weight, nearly));
  };
  if (const auto steps = table.find("steps")) {
    gain.steps = read_pairs(steps->table());
    require_near(*steps, gain.from);
  }
  if (const auto exact = table.find("exact")) {
    gain.exact = read_pairs(exact->table());
    if (std::ranges::adjacent_find(gain.exact, std::greater_equal(), &Gain::Pair::from) != gain.exact.end())
      exact->refuse("its from must ascend");
    for (const Gain::Pair& each : gain.exact) require_near(*exact, each.from);
  }
}

Gain read_ratio(const Table& table) {
  Gain ratio(read_factor(table.get("to")), table.get("from").number());
  if (ratio.from <= 0) table.get("from").must_be("above 0");
  read_last_digits(table, ratio);
  return ratio;
}

/// One gain that does what `gain` does, and then multiplies every weight by the `factor` of `field`.
Gain multiplied(Gain gain, const Gain& factor, const Field& field) {
  if (factor == 1) return gain;
  if (!factor.steps.empty() || !factor.exact.empty())
    field.refuse("script goes with neither steps nor exact");
  if (gain.steps.empty()) gain.steps.push_back({gain.from, gain.to});
  gain.steps.push_back({factor.from, factor.to});
  gain.to = factor.times(gain.to);
  for (Gain::Pair& each : gain.exact) each.to = factor.times(each.to);
  for (SetWeights& set : gain.set) {
    for (double& weight : set.weights) {
      weight = factor.times(weight);
      if (!is_valid_weight(weight)) field.refuse("with this gain, " + describe_bad_weight(weight));
    }
  }
  return gain;
}

}  // namespace

std::shared_ptr<const Expression> read_expression(const Field& field, Inputs inputs) {
  const std::string& text = field.text();
  try {
    return parse_expression(text, inputs, field.quirks());
  } catch (const InputError& error) {
    field.refuse(fmt::format("in the expression of {}, {}", field.key(), error.what()));
  }
}

double share_below(const Distribution& d, double value) {
  const ValueRange range = range_of(d);
  if (value <= range.low) return 0;
  if (value > range.high) return 1;
  if (d.expression) return 0;
  const double redrawn_below = d.clips ? 0 : unbounded_share_below(d, d.min);
  const double share = (unbounded_share_below(d, value / d.scale) - redrawn_below) / kept_share(d);
  return d.scale > 0 ? share : 1 - share;
}

Distribution read_distribution(const Field& field, Inputs inputs) {
  if (field.node().is_number()) return Distribution::constant(field.number());
  if (field.node().is_string()) return read_formula(field, inputs);
  if (!field.node().is_table()) field.must_be("a number, a distribution or an expression");
  if (field.table().find("expression")) return read_formula(field, inputs);
  Distribution d = read_distribution_table(field.table());
  const ValueRange range = range_of(d);
  if (!std::isfinite(range.low) || !std::isfinite(range.high)) {
    field.refuse(fmt::format("the distribution of {} reaches infinite values", field.key()));
  }
  if (d.kind == Kind::uniform && d.min == d.max) return Distribution::constant(range.low);
  if (kept_share(d) < least_kept_share) {
    field.refuse(fmt::format("min and max of {} keep {:.2g} of the draws, and must keep at least {}{}",
                             field.key(), kept_share(d), least_kept_share,
                             d.scale == 1 ? "" : "; they apply before the scale"));
  }
  return d;
}

Distribution read_weight(const Field& field, Inputs inputs) {
  Distribution d = read_distribution(field, inputs);
  const ValueRange range = range_of(d);
  const double largest =
      std::max(range.low, range.high, [](double a, double b) { return std::abs(a) < std::abs(b); });
  if (is_valid_weight(largest)) return d;
  field.refuse(describe_bad_weight(largest) +
               (d.kind == Kind::constant ? "" : "; that is the largest that this distribution can give"));
}

Distribution read_delay(const Field& field, double step_ms, Inputs inputs) {
  Distribution d = read_distribution(field, inputs);
  const auto require_valid = [&](double delay_ms, std::string_view advice) {
    if (is_valid_delay(delay_in_steps(delay_ms, step_ms))) return;
    field.refuse(describe_bad_delay(delay_ms, step_ms).append(advice));
  };
  if (d.kind == Kind::constant) {
    require_valid(d.mean, "");
    return d;
  }
  if (d.expression) {
    for (const double end : {d.min, d.max})
      require_valid(end, "; the expression may give it, so bound it with redraw, min or max");
    return d;
  }
  if (d.scale <= 0) field.table().get("scale").must_be("above 0 for a delay");
  if (d.min == -infinity) {
    field.refuse(fmt::format("a distribution of delays needs a min, such as one step: min = {}", step_ms));
  }
  require_valid(d.min * d.scale, "; the distribution's min allows it");
  require_valid(range_of(d).high, "; the distribution can give it, so set a lower max");
  return d;
}

void require_one_for_each(const Field& field, std::size_t values, std::uint32_t neurons) {
  if (values == neurons) return;
  field.refuse(
      fmt::format("{} has {} values, but the population has {} neurons", field.key(), values, neurons));
}

Gain read_gain(const Field& field) {
  if (!field.node().is_table()) return read_factor(field);
  field.table().allow_only({"from", "to", "steps", "exact", "set", "script"});
  const auto set = field.table().find("set");
  const auto script = field.table().find("script");
  const std::size_t parts = (set ? 1U : 0U) + (script ? 1U : 0U);
  Gain gain = parts > 0 && field.node().as_table()->size() == parts ? Gain() : read_ratio(field.table());
  if (script) gain = multiplied(read_gain(*script), gain, field);
  if (set) std::ranges::move(read_set_weights(*set), std::back_inserter(gain.set));
  return gain;
}

Rescaling read_rescaling(const Field& field, double step_ms) {
  const Table table = field.table();
  table.allow_only({"at", "from", "to", "steps", "exact"});
  return {read_time(table.get("at"), step_ms), read_ratio(table)};
}

std::optional<Draws> read_draws(const Table& owner, std::optional<double> step_ms) {
  if (!owner.find("draws")) return {};
  const Table table = owner.get("draws").table();
  Names keys = {"seed", "stream", "first_id", "first_seed", "later_seed"};
  if (step_ms) keys.emplace_back("start");
  table.allow_only(keys);
  Draws draws = {.stream = static_cast<Stream>(table.get("stream").whole_number(0, UINT32_MAX))};
  if (const auto seed = table.find("seed")) draws.seed = seed->whole_number(0, INT64_MAX);
  if (table.find("first_seed") || table.find("later_seed")) {
    draws.reseeding = {table.get("first_seed").whole_number(0, INT64_MAX),
                       table.get("later_seed").whole_number(0, INT64_MAX)};
  }
  if (const auto id = table.find("first_id"))
    draws.first_neuron = static_cast<SourceId>(id->whole_number(1, max_sources) - 1);
  if (const auto start = table.find("start"); start && step_ms)
    draws.first_step = read_time(*start, *step_ms);
  return draws;
}

Step shortest_delay(const Distribution& delay_ms, double step_ms) {
  const double shortest_ms = delay_ms.kind == Kind::constant ? delay_ms.mean : delay_ms.min * delay_ms.scale;
  return static_cast<Step>(delay_in_steps(shortest_ms, step_ms));
}

std::pair<Step, Step> read_window(const Table& table, double step_ms) {
  const auto start = table.find("start");
  const auto stop = table.find("stop");
  std::pair window(start ? read_time(*start, step_ms) : 0, max_step);
  if (!stop || stop->number_or(infinity) >= max_step * step_ms) return window;  // No run gets that far.
  window.second = read_time(*stop, step_ms);
  if (window.second < window.first) stop->must_be("at least start");
  return window;
}

Step read_time(const Field& field, double step_ms) {
  const double time_us = in_microseconds(field.number());
  const double step_us = in_microseconds(step_ms);
  if (field.number() < 0) field.must_be("at least 0");
  if (time_us / step_us > max_step) {
    field.must_be(fmt::format("at most {:.13g} ms, the limit of {} steps", max_step * step_ms, max_step));
  }
  if (std::fmod(time_us, step_us) != 0)
    field.must_be(fmt::format("a multiple of the step of {} ms", step_ms));
  return static_cast<Step>(time_us / step_us);
}

}  // namespace spikemux::sim
