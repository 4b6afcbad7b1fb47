#include "simulator/numerics/expression.hpp"

#include <fmt/format.h>

#include <bit>
#include <cmath>
#include <memory>
#include <numeric>
#include <optional>
#include <utility>

#include "simulator/numerics/distribution.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

using Term = Expression::Term;
using Positions = Column<std::uint16_t>;

/// Each random term, and each further try of a redraw around it, has a seed of its own.
RandomKey derived(RandomKey key, std::uint64_t number) {
  key.seed = mix(mix(key.seed) + number);
  return key;
}

bool may_try_again(const Expression& expression, const Term& term) {
  if (term.operation != Operation::redraw) return false;
  const PossibleValues& possible = expression.term(term.operands[0]).values;
  return possible.may_be_nan || possible.range().low < expression.term(term.operands[1]).number ||
         possible.range().high > expression.term(term.operands[2]).number;
}

/// What a term's operands draw side by side, where a redraw counts as one.
struct Drawn {
  std::uint32_t count = 0;
  std::optional<std::uint32_t> last_series = {};  ///< Of the redraws among them.
};

void add_drawn(const Expression& expression, const Term& term, Drawn& drawn) {
  for (const Expression::TermId id : term.operands) {
    const Term& operand = expression.term(id);
    if (may_try_again(expression, operand)) {
      drawn = {drawn.count + 1, std::max(drawn.last_series.value_or(0), operand.series)};
    } else if (is_random(operand.operation)) {
      ++drawn.count;
    } else {
      add_drawn(expression, operand, drawn);
    }
  }
}

/// A redraw that shares the series of one inside it meets values that it has already refused. Alone, they are
/// just refused again. Beside other random numbers they would get a second chance, and be too frequent.
std::uint32_t series_of(const Expression& expression, const Term& redraw) {
  Drawn drawn;
  add_drawn(expression, redraw, drawn);
  return drawn.last_series ? *drawn.last_series + (drawn.count > 1 ? 1 : 0) : 0;
}

/// The sites at which a term is evaluated: all that were asked for, or some of another such choice.
struct Choice {
  const Sites& sites;
  const Choice* among = nullptr;
  const Positions* positions = nullptr;  ///< In that other one.

  std::size_t position_in_all(std::size_t i) const {
    return among == nullptr ? i : among->position_in_all((*positions)[i]);
  }
};

/// Kernels read whole vectors, so the lanes past the end need a value.
void pad(std::size_t size, Column<double>& values) { std::fill_n(&values[size], max_lanes, 0); }

/// Its steps are not inlined, so that the stack holds only the columns of those that are under way.
class Evaluator {
 public:
  Evaluator(const Expression& expression, std::span<const Column<double>> inputs, double most_redraws)
      : expression_(expression), inputs_(inputs), redraws_left_(most_redraws) {}

  void evaluate(const Term& term, const RandomKey& key, const Choice& at, Column<double>& values) {
    const std::size_t size = at.sites.size;
    if (term.operation == Operation::number) {
      std::fill_n(values.begin(), size + max_lanes, term.number);
    } else if (term.operation == Operation::input) {
      const Column<double>& input = inputs_[static_cast<std::size_t>(term.number)];
      if (at.among == nullptr) {
        std::copy_n(input.begin(), size, values.begin());
      } else {
        for (std::size_t i = 0; i < size; ++i) values[i] = input[at.position_in_all(i)];
      }
      pad(size, values);
    } else if (is_random(term.operation)) {
      draw_deviates(term.operation, term.number, derived(key, term.stream), at.sites, values);
    } else {
      evaluate(operand(term, 0), key, at, values);
      if (term.operation == Operation::conditional) return choose(term, key, at, values);
      if (term.operation == Operation::redraw) return redraw(term, key, at, values);
      if (term.operands.size() == 1) return operate(term.operation, size, values, 0);
      if (operand(term, 1).operation != Operation::number) return combine(term, key, at, values);
      operate(term.operation, size, values, operand(term, 1).number);
    }
  }

 private:
  const Term& operand(const Term& term, std::size_t nth) const {
    return expression_.term(term.operands[nth]);
  }

  // The next three find the first operand in `values`.

  [[gnu::noinline]] void combine(const Term& term, const RandomKey& key, const Choice& at,
                                 Column<double>& values) {
    Column<double> second;
    evaluate(operand(term, 1), key, at, second);
    operate(term.operation, at.sites.size, values, second);
  }

  [[gnu::noinline]] void choose(const Term& term, const RandomKey& key, const Choice& at,
                                Column<double>& values) {
    Positions yes, no;
    std::size_t yeses = 0;
    for (std::size_t i = 0; i < at.sites.size; ++i) {
      yes[yeses] = no[i - yeses] = static_cast<std::uint16_t>(i);
      yeses += values[i] != 0 ? 1 : 0;
    }
    evaluate_some(operand(term, 1), key, at, yes, yeses, values);
    evaluate_some(operand(term, 2), key, at, no, at.sites.size - yeses, values);
  }

  [[gnu::noinline]] void redraw(const Term& term, const RandomKey& key, const Choice& at,
                                Column<double>& values) {
    if (!may_try_again(expression_, term)) return;
    const double min = operand(term, 1).number, max = operand(term, 2).number;
    Positions open;
    std::size_t count = at.sites.size;
    std::iota(open.begin(), open.begin() + count, 0);
    for (std::uint64_t attempt = 1;; ++attempt) {
      std::size_t misses = 0;
      for (std::size_t i = 0; i < count; ++i) {
        const double value = values[open[misses] = open[i]];
        misses += 1 - (value >= min ? 1 : 0) * (value <= max ? 1 : 0);
      }
      count = misses;
      if (count == 0) return;
      redraws_left_ -= static_cast<double>(count);
      if (attempt == max_tries || redraws_left_ < 0) {
        throw InputError(
            fmt::format("redraw must keep at least {} of its draws, but hardly any lies between {} and {}",
                        least_kept_share, min, max));
      }
      evaluate_some(operand(term, 0), derived(key, attempt << 32 | term.series), at, open, count, values);
    }
  }

  /// Replaces the values at the first `count` of `positions`.
  [[gnu::noinline]] void evaluate_some(const Term& term, const RandomKey& key, const Choice& at,
                                       const Positions& positions, std::size_t count,
                                       Column<double>& values) {
    if (count == 0 || term.operation == Operation::number) {
      for (std::size_t i = 0; i < count; ++i) values[positions[i]] = term.number;
      return;
    }
    Sites sites;
    sites.size = count;
    for (std::size_t i = 0; i < count; ++i) {
      sites.neurons[i] = at.sites.neurons[positions[i]];
      sites.counters[i] = at.sites.counters[positions[i]];
    }
    sites.pad();
    Column<double> own;
    evaluate(term, key, {sites, &at, &positions}, own);
    for (std::size_t i = 0; i < count; ++i) values[positions[i]] = own[i];
  }

  const Expression& expression_;
  std::span<const Column<double>> inputs_;
  double redraws_left_;
};

/// Evenly within its range.
void draw_input(const ExpressionInput& input, const RandomKey& key, const Sites& sites,
                Column<double>& values) {
  const double width = input.range.high - input.range.low;
  draw_deviates(input.is_whole ? Operation::uniform_int : Operation::uniform, width + 1, key, sites, values);
  if (!input.is_whole) operate(Operation::multiply, sites.size, values, width);
  operate(Operation::add, sites.size, values, input.range.low);
}

PossibleValues values_within(const Expression& expression, const Term& term,
                             std::span<const ExpressionInput> inputs) {
  if (term.operation == Operation::input) {
    const ValueRange range = inputs[static_cast<std::size_t>(term.number)].range;
    return {{{range.low, range.high}}};
  }
  std::vector<PossibleValues> operands(term.operands.size());
  for (std::size_t i = 0; i < operands.size(); ++i)
    operands[i] = values_within(expression, expression.term(term.operands[i]), inputs);
  PossibleValues values = possible_values(term.operation, operands, term.number);
  if (values.parts.empty() || values.may_be_nan) return term.values;
  return values;
}

}  // namespace

Expression::TermId Expression::add(Operation operation, std::vector<TermId> operands, double number) {
  Term term = {operation, std::move(operands), number, is_random(operation) ? ++streams_ : 0};
  if (operation == Operation::input) {
    const auto position = static_cast<std::size_t>(number);
    term.values.parts = {
        {inputs_[position].range.low, inputs_[position].range.high, inputs_[position].is_whole}};
    read_inputs_ |= std::uint64_t{1} << position;
  } else {
    std::vector<PossibleValues> of_operands(term.operands.size());
    std::ranges::transform(term.operands, of_operands.begin(), [&](TermId id) { return terms_[id].values; });
    term.values = possible_values(operation, of_operands, number);
  }
  if (term.values.is_one_number()) {
    const double value = term.values.range().low + 0.0;  // -0 is a spelling of 0.
    term = {.number = value, .values = possible_values(Operation::number, {}, value)};
  }
  if (term.operation == Operation::redraw) {
    const bool is_biased = std::exchange(term.number, 0) != 0;
    if (!is_biased && may_try_again(*this, term)) term.series = series_of(*this, term);
  }
  term.digest = mix(mix(static_cast<std::uint64_t>(term.operation) << 32 | term.stream) ^
                    std::bit_cast<std::uint64_t>(term.number));
  for (const TermId id : term.operands) term.digest = mix(mix(term.digest + 1) ^ terms_[id].digest);
  if (term.series > 0) term.digest = mix(term.digest + term.series);
  terms_.push_back(std::move(term));
  return static_cast<TermId>(terms_.size() - 1);
}

void Expression::finish() {
  // An aligned block for each expression would leave a hole in the heap that the next one does not fit.
  thread_local std::vector<Column<double>> inputs;
  inputs.resize(inputs_.size());
  terms_.shrink_to_fit();
  Sites sites;
  sites.size = column_capacity;
  std::iota(sites.counters.begin(), sites.counters.end(), 0);
  Column<double> values;
  for (std::uint32_t batch = 0; batch < Sample::size / column_capacity; ++batch) {
    sites.neurons.fill(batch);
    for (std::uint32_t input = 0; input < inputs.size(); ++input) {
      if (reads(input)) draw_input(inputs_[input], {.index = input}, sites, inputs[input]);
    }
    Evaluator(*this, inputs, column_capacity / least_kept_share).evaluate(whole(), {}, {sites}, values);
    for (const double value : std::span(values.data(), sites.size)) {
      sample_.mean += value / Sample::size;
      sample_.mean_probability += std::clamp(value, 0.0, 1.0) / Sample::size;
      if (value != 0) sample_.smallest = std::min(sample_.smallest, std::abs(value));
      sample_.largest = std::max(sample_.largest, std::abs(value));
    }
  }
}

std::size_t Expression::bytes() const {
  constexpr std::size_t small_blocks = 64;  // a term's operands and its possible values
  return sizeof *this + inputs_.size() * sizeof(ExpressionInput) +
         terms_.size() * (sizeof(Term) + small_blocks);
}

ValueRange Expression::range_within(std::span<const ExpressionInput> inputs) const {
  return values_within(*this, whole(), inputs).range();
}

void Expression::evaluate(const RandomKey& key, const Sites& sites, std::span<const Column<double>> inputs,
                          Column<double>& values) const {
  Evaluator(*this, inputs, infinity).evaluate(whole(), key, {sites}, values);
}

}  // namespace spikemux::sim
