#include "simulator/nestml/line_parser.hpp"

#include <algorithm>
#include <charconv>
#include <limits>
#include <span>

namespace spikemux::sim::nestml {
namespace {

using Kind = Expression::Kind;

/// The loosest first. NESTML's grammar has one level for `and` and `or`, but its C++ has the usual two.
constexpr std::array<std::array<std::string_view, 7>, 5> binary_operators = {
    {{"or"}, {"and"}, {"<", "<=", "==", "!=", "<>", ">=", ">"}, {"+", "-"}, {"*", "/", "//", "%"}}};
constexpr std::size_t comparison_level = 2;
constexpr std::string_view bit_operators[] = {"&", "|", "^", "~", "<<", ">>"};
constexpr std::size_t most_names_in_a_declaration = 16;

/// An initializer list would copy them.
template <class... Operands>
std::vector<Expression> list_of(Operands... operands) {
  std::vector<Expression> list;
  (list.push_back(std::move(operands)), ...);
  return list;
}

[[noreturn]] void refuse_depth(Place place) {
  refuse(place, "this is nested more than {} deep", deepest_nesting);
}

}  // namespace

class LineParser::Nested {
 public:
  explicit Nested(LineParser& parser) : depth_(parser.depth_) {
    if (++depth_ > deepest_nesting) refuse_depth(parser.peek().place);
  }
  Nested(const Nested&) = delete;
  Nested& operator=(const Nested&) = delete;
  ~Nested() { --depth_; }

 private:
  std::size_t& depth_;
};

const Token& LineParser::take() {
  const Token& token = peek();
  ++at_;
  return token;
}

bool LineParser::accept(std::string_view text) {
  if (peek().text != text) return false;
  ++at_;
  return true;
}

void LineParser::expect(std::string_view text) {
  if (!accept(text)) refuse_token(fmt::format("'{}'", text));
}

void LineParser::expect_end() {
  accept(";");
  if (!is_over()) refuse_token("the end of the line");
}

void LineParser::refuse_token(std::string_view expected) const {
  const Token& token = peek();
  if (std::ranges::count(bit_operators, token.text) > 0)
    refuse(token.place, "the bit operator '{}' is not supported{}", token.text,
           token.text == "^" ? "; write a power with **" : "");
  if (token.kind == Token::Kind::text) refuse(token.place, "strings are not supported");
  refuse(token.place, "expected {}, but found {}", expected,
         is_over() ? "the end of the line" : fmt::format("'{}'", token.text));
}

std::string LineParser::name() {
  if (peek().kind != Token::Kind::name) refuse_token("a name");
  return std::string(take().text);
}

std::string LineParser::scalar_name() {
  std::string text = name();
  if (peek().text == "[") refuse(peek().place, "vectors, such as '{}', are not supported", text);
  return text;
}

double LineParser::number() {
  if (peek().kind != Token::Kind::number) refuse_token("a number");
  const Token& token = take();
  double value = 0;
  if (std::from_chars(token.text.data(), token.text.data() + token.text.size(), value).ec != std::errc())
    refuse(token.place, "the number {} is out of range", token.text);
  return value;
}

Expression LineParser::operation(Place place, std::string_view name, std::vector<Expression> operands) {
  Expression result = {Kind::operation, place, std::string(name), std::move(operands)};
  for (const Expression& each : result.operands) result.depth = std::max(result.depth, each.depth + 1);
  if (result.depth > deepest_nesting) refuse_depth(place);
  return result;
}

Expression LineParser::expression() {
  const Nested nested(*this);
  Expression condition = binary(0);
  const Place place = peek().place;
  if (!accept("?")) return condition;
  Expression then = expression();
  expect(":");
  return operation(place, "?", list_of(std::move(condition), std::move(then), expression()));
}

Expression LineParser::binary(std::size_t level) {
  if (level == binary_operators.size()) return unary();
  Expression left = binary(level + 1);
  for (bool is_first = true; !is_over() && std::ranges::count(binary_operators[level], peek().text) > 0;
       is_first = false) {
    const Token& token = take();
    left = operation(token.place, token.text, list_of(std::move(left), binary(level + 1)));
    left.is_chain = level == comparison_level && !is_first;
  }
  return left;
}

Expression LineParser::unary() {
  const Nested nested(*this);
  const Place place = peek().place;
  if (accept("not")) return operation(place, "not", list_of(binary(comparison_level)));
  if (accept("-")) return operation(place, "-", list_of(unary()));
  if (accept("+")) return unary();
  Expression base = primary();
  const Place of_power = peek().place;
  return accept("**") ? operation(of_power, "**", list_of(std::move(base), unary())) : std::move(base);
}

Expression LineParser::primary() {
  const Place place = peek().place;
  if (peek().kind == Token::Kind::number) return literal();
  if (accept("(")) {
    Expression inner = expression();
    expect(")");
    return inner;
  }
  if (accept("inf")) return {.place = place, .value = std::numeric_limits<double>::infinity()};
  const bool is_true = accept("true") || accept("True");
  if (is_true || accept("false") || accept("False"))
    return {.place = place, .value = is_true ? 1. : 0., .type = {Type::Kind::boolean}};
  if (peek().kind != Token::Kind::name) refuse_token("a value");
  std::string text = scalar_name();
  if (peek().text == ".") refuse(peek().place, "attributes, such as those of '{}', are not supported", text);
  if (!accept("(")) return {Kind::name, place, std::move(text)};
  if (text == "print" || text == "println" || text == "info" || text == "warning")
    refuse(place, "{}() is not supported; record the variable with a multimeter", text);
  std::vector<Expression> arguments;
  while (!accept(")")) {
    if (!arguments.empty()) expect(",");
    arguments.push_back(expression());
  }
  Expression call = operation(place, text, std::move(arguments));
  call.kind = Kind::call;
  return call;
}

Expression LineParser::literal() {
  const Token& token = peek();
  Expression result = {.place = token.place, .value = number()};
  if (peek().kind == Token::Kind::name && Unit::named(peek().text)) {
    result.type.unit = unit(true);
  } else if (token.text.find_first_of(".eE") == std::string_view::npos) {
    result.type.kind = Type::Kind::integer;
  }
  return result;
}

bool LineParser::has_unit(std::size_t ahead) const {
  const std::string_view text = peek(ahead).text;
  return Unit::named(text) && !declared_.contains(text) && peek(ahead + 1).text != "(";
}

Unit LineParser::unit(bool is_of_number) {
  const Nested nested(*this);
  Unit result = unit_factor();
  while ((peek().text == "*" || peek().text == "/") && (!is_of_number || has_unit(1))) {
    const bool divides = take().text == "/";
    result = result.times(unit_factor().to_the(divides ? -1 : 1));
  }
  return result;
}

Unit LineParser::unit_factor() {
  Unit base;
  if (accept("(")) {
    base = unit(false);
    expect(")");
  } else if (!accept("1")) {
    const Place place = peek().place;
    if (peek().kind != Token::Kind::name) refuse_token("a type or unit");
    const std::string text = name();
    const std::optional<Unit> known = Unit::named(text);
    if (!known) refuse(place, "the type or unit '{}' is not supported", text);
    base = *known;
  }
  if (!accept("**")) return base;
  const double sign = accept("-") ? -1 : 1;
  accept("+");
  if (!accept("(")) return base.to_the(sign * number());
  double exponent = (accept("-") ? -sign : sign) * number();
  if (accept("/")) exponent /= number();
  expect(")");
  return base.to_the(exponent);
}

void LineParser::read_type(Declaration& declaration) {
  if (accept("integer")) {
    declaration.type.kind = Type::Kind::integer;
  } else if (accept("boolean")) {
    declaration.type.kind = Type::Kind::boolean;
  } else if (!accept("real")) {
    const std::size_t first = at_;
    declaration.type.unit = unit(false);
    for (const Token& token : std::span(tokens_).subspan(first, at_ - first)) {
      declaration.type_text += token.text;
      // NESTML keeps such a value in NEST's unit, and then converts it again where it meets another.
      if (Unit::named(token.text).value_or(Unit()).is_foreign())
        refuse(token.place, "a declaration in {} is not supported; use ms, mV, pA, nS, pF or GOhm",
               token.text);
    }
  }
}

void LineParser::read_decorators(Declaration& declaration) {
  accept(";");
  for (Place place = peek().place; accept("@"); place = peek().place) {
    std::string text = name();
    if (accept("::")) text += "::" + name();
    declaration.is_weight |= text == "nest::weight";
    declaration.is_delay |= text == "nest::delay";
    if (text != "nest::weight" && text != "nest::delay" && text != "homogeneous" && text != "heterogeneous")
      refuse(place, "the decorator @{} is not supported", text);
  }
  expect_end();
}

std::vector<Declaration> LineParser::declarations() {
  Declaration common;
  common.is_recordable = accept("recordable");
  accept("inline");
  std::vector<std::pair<Place, std::string>> names;
  do {
    const Place place = peek().place;
    if (names.size() == most_names_in_a_declaration) refuse(place, "this line declares too many names");
    names.emplace_back(place, scalar_name());
  } while (accept(","));
  read_type(common);
  if (accept("=")) common.value = expression();
  if (accept("[[")) {
    common.invariant = expression();
    expect("]]");
  }
  read_decorators(common);
  std::vector<Declaration> all(names.size(), common);
  for (std::size_t i = 0; i < all.size(); ++i) std::tie(all[i].place, all[i].name) = names[i];
  return all;
}

}  // namespace spikemux::sim::nestml
