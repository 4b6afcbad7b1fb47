#include "simulator/model/values/expression_parser.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <charconv>
#include <cmath>
#include <numbers>

#include "simulator/model/values/names.hpp"
#include "simulator/numerics/math.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

using TermId = Expression::TermId;

// They bound the stack of the parser and of the evaluator.
constexpr std::size_t most_characters = 4000;
constexpr int most_levels = 50;

constexpr double most_whole_numbers = 0x1p32;

class Parser {
 public:
  Parser(std::string_view text, std::span<const ExpressionInput> inputs, Quirks quirks)
      : text_(text), inputs_(inputs), quirks_(quirks), expression_(inputs) {}

  Expression parse() && {
    if (text_.size() > most_characters)
      refuse(0, fmt::format("an expression may have {} characters", most_characters));
    comparison();
    if (here() < text_.size())
      refuse(here(), text_[here()] == '^' ? "write a power as **" : "expected an operator");
    if (expression_.whole().values.may_be_nan) {
      refuse(nan_place_,
             "this may give no number, as 0 / 0 and the root of a negative number do; bound its operands "
             "with redraw, min or max");
    }
    const ValueRange range = expression_.whole().values.range();
    if (!std::isfinite(range.low) || !std::isfinite(range.high))
      refuse(0, "this may be infinite; bound it with redraw, min or max");
    expression_.finish();
    return std::move(expression_);
  }

 private:
  struct Argument {
    std::string_view name;
    std::optional<double> preset = {};
  };
  /// An argument of one call.
  struct Given {
    std::string_view name;
    std::size_t place = 0;
    TermId term = 0;
  };
  using Call = std::vector<Given>;
  struct Function {
    std::string_view name;
    std::vector<Argument> arguments;
    Operation operation;
  };

  static const std::vector<Function>& functions() {
    static const std::vector<Function> all = {
        {"uniform", {{"min", 0}, {"max", 1}}, Operation::uniform},
        {"uniform_int", {{"max"}}, Operation::uniform_int},
        {"normal", {{"mean", 0}, {"std", 1}}, Operation::normal},
        {"lognormal", {{"mean", 0}, {"std", 1}}, Operation::normal},
        {"exponential", {{"beta", 1}}, Operation::exponential},
        {"exp", {{"x"}}, Operation::exp},
        {"sin", {{"x"}}, Operation::sin},
        {"cos", {{"x"}}, Operation::cos},
        {"abs", {{"x"}}, Operation::abs},
        {"min", {{"x"}, {"value"}}, Operation::min},
        {"max", {{"x"}, {"value"}}, Operation::max},
        {"redraw", {{"x"}, {"min", -infinity}, {"max", infinity}}, Operation::redraw},
        {"biased_redraw", {{"x"}, {"min", -infinity}, {"max", infinity}}, Operation::redraw},
        {"conditional", {{"condition"}, {"if_true"}, {"if_false"}}, Operation::conditional}};
    return all;
  }

  [[noreturn]] void refuse(std::size_t place, std::string_view cause) const {
    if (place >= text_.size()) throw InputError(fmt::format("at the end of {}: {}", in_quotes(text_), cause));
    throw InputError(
        fmt::format("at character {}, {}: {}", place + 1, in_quotes(text_.substr(place)), cause));
  }

  // The words of the text.

  std::size_t here() {
    return position_ = std::min(text_.find_first_not_of(" \t\r\n", position_), text_.size());
  }

  bool take(std::string_view sign) {
    if (!text_.substr(here()).starts_with(sign)) return false;
    position_ += sign.size();
    return true;
  }

  /// Empty if there is none.
  std::string_view take_name() {
    constexpr std::string_view letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_.";
    const std::string_view rest = text_.substr(here());
    const std::string_view name = rest.substr(0, rest.find_first_not_of(letters));
    position_ += name.size();
    return name;
  }

  // The grammar, from the weakest bond to the strongest.

  TermId comparison() {
    const TermId left = sum();
    const std::size_t place = here();
    if (take("<=")) return add(place, Operation::less_or_equal, {left, sum()});
    if (take(">=")) return add(place, Operation::less_or_equal, {sum(), left});
    if (take("<")) return add(place, Operation::less, {left, sum()});
    if (take(">")) return add(place, Operation::less, {sum(), left});
    if (take("==")) return add(place, Operation::equal, {left, sum()});
    if (take("!=")) return add(place, Operation::unequal, {left, sum()});
    return left;
  }

  TermId sum() {
    for (TermId left = product();;) {
      const std::size_t place = here();
      if (!take("+") && !take("-")) return left;
      left = add(place, text_[place] == '+' ? Operation::add : Operation::subtract, {left, product()});
    }
  }

  TermId product() {
    for (TermId left = signed_power();;) {
      const std::size_t place = here();
      if (!take("*") && !take("/")) return left;
      left =
          add(place, text_[place] == '*' ? Operation::multiply : Operation::divide, {left, signed_power()});
    }
  }

  TermId signed_power() {
    const std::size_t place = here();
    if (++level_ > most_levels)
      refuse(place, fmt::format("an expression may be nested {} deep", most_levels));
    const TermId term = take("-")   ? add(place, Operation::multiply, {signed_power(), number(-1)})
                        : take("+") ? signed_power()
                                    : power();
    --level_;
    return term;
  }

  TermId power() {
    const TermId base = operand();
    const std::size_t place = here();
    if (!take("**")) return base;
    const TermId exponent = signed_power();
    if (const std::optional<double> value = number_of(exponent)) {
      const TermId raised = add(place, Operation::power, {base, number(std::abs(*value))});
      return *value < 0 ? add(place, Operation::divide, {number(1), raised}) : raised;
    }
    const double value = number_of(base).value_or(0);
    if (value <= 0) refuse(place, "a power needs a number as its exponent, or one above 0 as its base");
    if (value != 1 && !is_continuous(exponent) && !quirks_.has(Quirk::inexact_powers))
      return add(place, Operation::power_of_number, {exponent, base});
    return add(place, Operation::exp,
               {add(place, Operation::multiply, {exponent, number(math::log(value))})});
  }

  TermId operand() {
    const std::size_t place = here();
    if (take("(")) {
      const TermId inner = comparison();
      if (!take(")")) refuse(here(), "expected ')'");
      return inner;
    }
    const std::string_view name = take_name();
    if (name.empty()) refuse(place, "expected a number, a name or '('");
    if (name.find_first_of("0123456789.") == 0) return literal(place);
    if (name == "inf") return number(infinity);
    if (name == "pi") return number(std::numbers::pi);
    Names known = {"inf", "pi"};
    for (std::size_t position = 0; position < inputs_.size(); ++position) {
      const ExpressionInput& input = inputs_[position];
      if (input.unmet_need.empty()) known.push_back(input.name);
      if (input.name != name) continue;
      if (!input.unmet_need.empty()) refuse(place, fmt::format("{} needs {}", name, input.unmet_need));
      return expression_.add(Operation::input, {}, static_cast<double>(position));
    }
    for (const Function& function : functions()) {
      if (function.name == name) return call(place, function, arguments_of(place, function));
      if (name.ends_with(fmt::format(".{}", function.name)))
        refuse(place, fmt::format("write only {}", function.name));
      known.push_back(function.name);
    }
    refuse(place, describe_unknown("name", name, known));
  }

  TermId literal(std::size_t place) {
    double value = 0;
    const auto [end, error] = std::from_chars(text_.data() + place, text_.data() + text_.size(), value);
    if (error != std::errc()) refuse(place, "expected a number that a double can hold");
    position_ = end - text_.data();
    return number(value);
  }

  /// The name before a single '='. Empty if there is none.
  std::string_view take_keyword() {
    const std::size_t place = here();
    const std::string_view name = take_name();
    if (!name.empty() && !take("==") && take("=")) return name;
    position_ = place;
    return {};
  }

  Call arguments_of(std::size_t place, const Function& function) {
    Names names;
    for (const Argument& argument : function.arguments) names.push_back(argument.name);
    const std::string form = fmt::format("{}({})", function.name, fmt::join(names, ", "));
    if (!take("(")) refuse(here(), "expected the arguments of " + form);
    Call call(names.size());
    for (std::size_t next = 0; !take(")"); ++next) {
      const std::size_t start = here();
      if (const std::string_view keyword = take_keyword(); !keyword.empty())
        next = std::ranges::find(names, keyword) - names.begin();
      if (next >= names.size()) refuse(start, form + " has no such argument");
      if (!call[next].name.empty()) refuse(start, fmt::format("{} is given twice", names[next]));
      call[next] = {names[next], start, comparison()};
      if (!take(",") && !text_.substr(here()).starts_with(')')) refuse(here(), "expected ',' or ')'");
    }
    for (std::size_t i = 0; i < names.size(); ++i) {
      if (!call[i].name.empty()) continue;
      const std::optional<double> preset = function.arguments[i].preset;
      if (!preset) refuse(place, fmt::format("{} needs its {}", form, names[i]));
      call[i] = {names[i], place, number(*preset)};
    }
    return call;
  }

  // The terms.

  TermId call(std::size_t place, const Function& function, const Call& given) {
    if (is_random(function.operation)) {
      const TermId drawn = random(place, function.operation, given);
      return function.name == "lognormal" ? add(place, Operation::exp, {drawn}) : drawn;
    }
    if (function.operation == Operation::redraw) bounds(given[1], given[2]);
    std::vector<TermId> operands(given.size());
    std::ranges::transform(given, operands.begin(), &Given::term);
    const bool is_biased =
        function.name == "biased_redraw" || (function.name == "redraw" && quirks_.has(Quirk::biased_redraws));
    return add(place, function.operation, operands, is_biased ? 1 : 0);
  }

  TermId random(std::size_t place, Operation operation, const Call& given) {
    const auto scaled = [&](TermId factor) {
      return add(place, Operation::multiply, {expression_.add(operation, {}), factor});
    };
    if (operation == Operation::exponential) return scaled(given[0].term);
    if (operation == Operation::normal) {
      if (values_of(given[1].term).range().low < 0) refuse(given[1].place, "std must be at least 0");
      return add(place, Operation::add, {scaled(given[1].term), given[0].term});
    }
    if (operation == Operation::uniform) {
      const ValueRange range = bounds(given[0], given[1]);
      if (!std::isfinite(range.high - range.low)) refuse(place, "min and max must be finite");
      return add(place, Operation::add, {scaled(number(range.high - range.low)), given[0].term});
    }
    const double count = fixed(given[0]);
    if (count < 1 || count > most_whole_numbers || count != std::floor(count))
      refuse(given[0].place, fmt::format("max must be a whole number from 1 to {}", most_whole_numbers));
    return expression_.add(operation, {}, count);
  }

  double fixed(const Given& given) const {
    if (const std::optional<double> value = number_of(given.term)) return *value;
    refuse(given.place, fmt::format("{} must be one number", given.name));
  }

  ValueRange bounds(const Given& min, const Given& max) const {
    const ValueRange range = {fixed(min), fixed(max)};
    if (range.high < range.low) refuse(max.place, fmt::format("max must be at least min ({})", range.low));
    return range;
  }

  TermId add(std::size_t place, Operation operation, const std::vector<TermId>& operands,
             double own_number = 0) {
    const TermId term = expression_.add(operation, operands, own_number);
    if (values_of(term).parts.empty()) {
      const ValueRange range = values_of(operands[0]).range();
      refuse(place, fmt::format("min and max keep none of the values, which lie from {:.6g} to {:.6g}",
                                range.low, range.high));
    }
    const auto may_be_nan = [&](TermId id) { return values_of(id).may_be_nan; };
    if (may_be_nan(term) && std::ranges::none_of(operands, may_be_nan)) nan_place_ = place;
    return term;
  }

  /// True only if it takes no single value with a chance above 0, and so is never whole.
  bool is_continuous(TermId id) const {
    const Expression::Term& term = expression_.term(id);
    const auto is_so = [&](std::size_t nth) { return is_continuous(term.operands[nth]); };
    const auto is_never_zero = [&](std::size_t nth) {
      const ValueRange range = values_of(term.operands[nth]).range();
      return range.low > 0 || range.high < 0;
    };
    switch (term.operation) {
      case Operation::uniform:
      case Operation::normal:
      case Operation::exponential:
        return true;
      case Operation::add:
      case Operation::subtract:
        return is_so(0) || is_so(1);
      case Operation::multiply:
      case Operation::divide:
        return is_so(0) ? is_never_zero(1) || is_so(1) : is_never_zero(0) && is_so(1);
      case Operation::min:
      case Operation::max:
        return is_so(0) && is_so(1);
      case Operation::conditional:
        return is_so(1) && is_so(2);
      default:
        return !term.operands.empty() && !is_comparison(term.operation) && is_so(0);
    }
  }

  TermId number(double value) { return expression_.add(Operation::number, {}, value); }
  const PossibleValues& values_of(TermId id) const { return expression_.term(id).values; }
  std::optional<double> number_of(TermId id) const {
    const Expression::Term& term = expression_.term(id);
    return term.operation == Operation::number ? std::optional(term.number) : std::nullopt;
  }

  std::string_view text_;
  std::span<const ExpressionInput> inputs_;
  Quirks quirks_;
  Expression expression_;
  std::size_t position_ = 0;
  std::size_t nan_place_ = 0;  ///< Of the last operation that may make a NaN of numbers.
  int level_ = 0;
};

}  // namespace

std::shared_ptr<const Expression> parse_expression(std::string_view text,
                                                   std::span<const ExpressionInput> inputs, Quirks quirks) {
  return std::make_shared<const Expression>(Parser(text, inputs, quirks).parse());
}

}  // namespace spikemux::sim
