// Rounding keeps the order of numbers, so the four basic operations have their extremes exactly at the ends
// of their operands' ranges. Those ends go through the very code that draws do.
#include "simulator/numerics/possible_values.hpp"

#include <cfloat>
#include <cmath>
#include <numbers>
#include <optional>

#include "simulator/numerics/distribution.hpp"
#include "simulator/numerics/math.hpp"

namespace spikemux::sim {
namespace {

using Part = PossibleValues::Part;
using Parts = std::vector<Part>;

constexpr std::size_t most_parts = 32;
constexpr Part all_numbers = {-infinity, infinity};

Part point(double value) { return {value, value, true}; }
bool is_point(Part part) { return part.low == part.high; }
bool has_zero(Part part) { return part.low <= 0 && part.high >= 0; }
bool is_finite(Part part) { return std::isfinite(part.low) && std::isfinite(part.high); }

/// Joins neighbours until few are left.
PossibleValues condensed(Parts parts) {
  for (Part& part : parts) part.is_discrete = part.is_discrete || is_point(part);
  std::sort(parts.begin(), parts.end());
  parts.erase(std::unique(parts.begin(), parts.end()), parts.end());
  while (parts.size() > most_parts) {
    for (std::size_t i = 0; i < parts.size(); i += 2) {
      const Part next = parts[std::min(i + 1, parts.size() - 1)];
      parts[i / 2] = {parts[i].low, std::max(parts[i].high, next.high),
                      parts[i].is_discrete || next.is_discrete};
    }
    parts.resize((parts.size() + 1) / 2);
  }
  return {std::move(parts)};
}

/// Elementary functions need not keep the order in their last digits, though they keep the sign.
Part widened(Part part) {
  const auto moved = [](double end, double direction) {
    if (end == 0 || std::isinf(end)) return end;
    const double margin = 2e-12 * std::abs(end) + DBL_MIN;
    return std::copysign(std::max(0.0, std::abs(end) + (end * direction > 0 ? margin : -margin)), end);
  };
  return {moved(part.low, -1), moved(part.high, 1)};
}

/// Whether `turn` and any whole number of turns may add up to one of the angles.
bool passes(Part angles, double turn) {
  const double margin = 1e-12 * (1 + std::max(-angles.low, angles.high));
  const auto in_turns = [&](double angle) { return angle * std::numbers::inv_pi / 2 - turn; };
  return !is_finite(angles) || std::floor(in_turns(angles.high) + margin) >= in_turns(angles.low) - margin;
}

/// None if a result may be NaN.
std::optional<Part> image(Operation operation, Part x, Part y) {
  Part ends = {infinity, -infinity};
  for (const double first : {x.low, x.high}) {
    for (const double second : {y.low, y.high}) {
      const double value = operate(operation, first, second);
      if (std::isnan(value)) return std::nullopt;
      ends = {std::min(ends.low, value), std::max(ends.high, value)};
    }
  }
  if (operation == Operation::divide && has_zero(y))  // That zero may have either sign.
    return has_zero(x) ? std::nullopt : std::optional(all_numbers);
  if (is_point(x) && is_point(y)) return ends;
  switch (operation) {
    case Operation::multiply:
      if ((has_zero(x) && !is_finite(y)) || (has_zero(y) && !is_finite(x))) return std::nullopt;
      return ends;
    case Operation::exp:
      return widened(ends);
    case Operation::power_of_number: {  // As if no end were whole, since a bound of p keys a rule's draws.
      const auto exponents = image(Operation::multiply, x, point(math::log(y.low)));
      return exponents ? image(Operation::exp, *exponents, point(0)) : std::nullopt;
    }
    case Operation::abs:
    case Operation::power:
      if (has_zero(x)) ends.low = std::min(ends.low, operate(operation, 0, y.low));
      return y.low == std::floor(y.low) ? ends : widened(ends);
    case Operation::sin:
    case Operation::cos: {
      const double crest = operation == Operation::sin ? 0.25 : 0;
      ends = widened(ends);
      return Part{passes(x, crest + 0.5) ? -1 : std::max(ends.low, -1.0),
                  passes(x, crest) ? 1 : std::min(ends.high, 1.0)};
    }
    case Operation::equal:
    case Operation::unequal:
      return x.low <= y.high && y.low <= x.high ? Part{0, 1} : ends;
    default:
      return ends;
  }
}

PossibleValues of_function(Operation operation, const Parts& firsts, const Parts& seconds) {
  const bool compares = is_comparison(operation);
  Parts parts;
  for (const Part x : firsts) {
    for (const Part y : seconds) {
      const std::optional<Part> part = image(operation, x, y);
      if (!part) return {{all_numbers}, true};
      if (compares) {
        parts.insert(parts.end(), {point(part->low), point(part->high)});
      } else {
        parts.push_back({part->low, part->high, x.is_discrete && y.is_discrete});
      }
    }
  }
  return condensed(std::move(parts));
}

void add_within(const PossibleValues& values, ValueRange bounds, Parts& parts) {
  for (const Part part : values.parts) {
    const Part kept = {std::max(part.low, bounds.low), std::min(part.high, bounds.high), part.is_discrete};
    if (kept.low <= kept.high) parts.push_back(kept);
  }
}

PossibleValues of_leaf(Operation operation, double number) {
  if (operation == Operation::number) return {{point(number)}};
  if (operation == Operation::uniform) return {{{0x1p-53, 1 - 0x1p-53}}};
  if (operation == Operation::normal) return {{{-largest_deviate, largest_deviate}}};
  if (operation == Operation::exponential) return {{{exponential_deviates.low, exponential_deviates.high}}};
  if (number > most_parts) return {{point(0), {1, number - 1, true}}};
  Parts parts;
  for (int value = 0; value < number; ++value) parts.push_back(point(value));
  return {parts};
}

}  // namespace

ValueRange PossibleValues::range() const {
  ValueRange all = {infinity, -infinity};
  for (const Part part : parts) all = {std::min(all.low, part.low), std::max(all.high, part.high)};
  return all;
}

PossibleValues possible_values(Operation operation, std::span<const PossibleValues> operands, double number) {
  if (operands.empty()) return of_leaf(operation, number);
  Parts parts;
  if (operation == Operation::redraw) {  // It draws a NaN again too.
    add_within(operands[0], {operands[1].range().low, operands[2].range().high}, parts);
  } else if (std::ranges::any_of(operands, &PossibleValues::may_be_nan)) {
    return {{all_numbers}, true};
  } else if (operation == Operation::conditional) {
    const ValueRange condition = operands[0].range();
    if (condition.low != 0 || condition.high != 0) parts = operands[1].parts;
    if (std::ranges::any_of(operands[0].parts, has_zero))
      add_within(operands[2], {-infinity, infinity}, parts);
  } else if (operation == Operation::min || operation == Operation::max) {
    const ValueRange x = operands[0].range(), y = operands[1].range();
    for (const PossibleValues& operand : operands)
      add_within(operand, {operate(operation, x.low, y.low), operate(operation, x.high, y.high)}, parts);
  } else {
    return of_function(operation, operands[0].parts,
                       operands.size() > 1 ? operands[1].parts : Parts{point(0)});
  }
  return condensed(std::move(parts));
}

}  // namespace spikemux::sim
