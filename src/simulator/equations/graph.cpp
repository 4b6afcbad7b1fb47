#include "simulator/equations/graph.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

namespace spikemux::sim::equations {

Graph::Graph() {
  number(0);
  number(1);
}

std::optional<double> Graph::constant(Node node) const {
  return terms_[node].op == Op::number ? std::optional(terms_[node].value) : std::nullopt;
}

Node Graph::append(const Term& term) {
  if (terms_.size() == most_nodes) throw TooLarge();
  terms_.push_back(term);
  return static_cast<Node>(terms_.size() - 1);
}

Node Graph::shared(const Term& term) {
  const std::tuple key = {term.op, term.operands, std::bit_cast<std::uint64_t>(term.value)};
  const auto found = known_.find(key);
  return found != known_.end() ? found->second : known_[key] = append(term);
}

Node Graph::number(double value) {
  // Processors differ in the bits of a NaN.
  return shared({.sign = (value > 0 ? 1 : 0) - (value < 0 ? 1 : 0),
                 .value = std::isnan(value) ? std::nan("") : value + 0.0});
}

Node Graph::leaf(Level level, int sign) { return append({Op::leaf, level, sign}); }

Node Graph::whole_power(Node base, int exponent) {
  if (exponent < 0) return divide(one, whole_power(base, -exponent));
  if (exponent == 0) return one;
  const Node half = whole_power(base, exponent / 2);
  return multiply(multiply(half, half), exponent % 2 == 1 ? base : one);
}

std::optional<Node> Graph::simplified(Op op, Node a, Node b, Node c) {
  const int sign_a = terms_[a].sign, sign_b = terms_[b].sign;
  switch (op) {
    case Op::add:
      if (a == zero || b == zero) return a == zero ? b : a;
      break;
    case Op::subtract:
      if (a == zero || b == zero) return b == zero ? a : apply(Op::negate, b);
      break;
    case Op::multiply:
      if (a == zero || b == zero) return zero;
      if (a == one || b == one) return a == one ? b : a;
      break;
    case Op::divide:
      if (a == zero || b == one) return a;
      break;
    case Op::negate:
      if (terms_[a].op == Op::negate) return terms_[a].operands[0];
      break;
    case Op::abs:
      if (sign_a != 0) return sign_a > 0 ? a : apply(Op::negate, a);
      break;
    case Op::power:
      if (const auto y = constant(b); y && *y == std::floor(*y) && std::abs(*y) <= largest_multiplied_power)
        return whole_power(a, static_cast<int>(*y));
      if (constant(b) == 0.5) return apply(Op::sqrt, a);
      break;
    case Op::less:
    case Op::less_or_equal:
      if ((a == zero && sign_b != 0) || (b == zero && sign_a != 0)) return sign_a < sign_b ? one : zero;
      break;
    case Op::min:
    case Op::max:
      if ((a == zero && sign_b != 0) || (b == zero && sign_a != 0))
        return (sign_a < sign_b) == (op == Op::min) ? a : b;
      break;
    case Op::select:
      if (constant(a) || b == c) return a == zero ? c : b;
      if (terms_[b].op == Op::select && terms_[b].operands[0] == a)
        return select(a, terms_[b].operands[1], c);
      if (terms_[c].op == Op::select && terms_[c].operands[0] == a)
        return select(a, b, terms_[c].operands[2]);
      if (b == one && c == zero && terms_[a].op >= Op::less && terms_[a].op <= Op::unequal) return a;
      break;
    default:
      break;
  }
  return {};
}

Node Graph::apply(Op op, Node a, Node b, Node c) {
  const Level level = std::max({terms_[a].level, terms_[b].level, terms_[c].level});
  if (level == Level::constant)
    return number(evaluate(op, terms_[a].value, terms_[b].value, terms_[c].value));
  if (const std::optional<Node> simpler = simplified(op, a, b, c)) return *simpler;
  if ((op == Op::add || op == Op::multiply) && a > b) std::swap(a, b);
  const bool is_product = op == Op::multiply || op == Op::divide;
  const int sign = is_product ? terms_[a].sign * terms_[b].sign : op == Op::negate ? -terms_[a].sign : 0;
  return shared({op, level, sign, {a, b, c}});
}

std::vector<Node> Graph::solve(System system) {
  std::vector<Node> results(system.initial.size());
  const Node solution =
      append({.op = Op::solve, .level = Level::state, .value = static_cast<double>(systems_.size())});
  systems_.push_back(std::move(system));
  for (std::size_t i = 0; i < results.size(); ++i)
    results[i] = append({Op::solved, Level::state, 0, {solution}, static_cast<double>(i)});
  return results;
}

std::vector<Node> Graph::operands(Node node) const {
  const Term& term = terms_[node];
  if (term.op != Op::solve) return {term.operands.begin(), term.operands.begin() + operands_of(term.op)};
  const System& system = system_of(node);
  std::vector<Node> all = {system.elapsed, system.active, system.absolute_error, system.relative_error};
  for (const auto* some : {&system.initial, &system.stage, &system.rates})
    all.insert(all.end(), some->begin(), some->end());
  return all;
}

std::vector<Node> Graph::reached(std::span<const Node> roots, std::span<const Node> ends) const {
  std::vector<bool> is_reached(size()), is_end(size());
  for (const Node end : ends) is_end[end] = true;
  std::vector<Node> nodes;
  const auto reach = [&](Node node) {
    if (!is_reached[node]) nodes.push_back(node);
    is_reached[node] = true;
  };
  std::ranges::for_each(roots, reach);
  for (std::size_t i = 0; i < nodes.size(); ++i) {  // NOLINT(modernize-loop-convert): it grows
    if (!is_end[nodes[i]]) std::ranges::for_each(operands(nodes[i]), reach);
  }
  std::ranges::sort(nodes);
  return nodes;
}

bool Graph::depends_on(Node root, std::span<const Node> nodes) const {
  const std::vector<Node> all = reached({&root, 1});
  return std::ranges::any_of(nodes, [&](Node node) { return std::ranges::binary_search(all, node); });
}

std::vector<Node> Graph::substitute(std::span<const Node> roots, Substitution replaced) {
  const auto now = [&](Node node) {
    const auto found = replaced.find(node);
    return found == replaced.end() ? node : found->second;
  };
  for (const Node node : reached(roots)) {
    const Term term = terms_[node];
    if (operands_of(term.op) == 0 || replaced.contains(node)) continue;
    const std::array<Node, 3> with = {now(term.operands[0]), now(term.operands[1]), now(term.operands[2])};
    if (with != term.operands) replaced[node] = apply(term.op, with[0], with[1], with[2]);
  }
  std::vector<Node> results(roots.size());
  std::ranges::transform(roots, results.begin(), now);
  return results;
}

}  // namespace spikemux::sim::equations
