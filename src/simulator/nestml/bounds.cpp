#include "simulator/nestml/bounds.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

namespace spikemux::sim::nestml {
namespace {

using equations::Term;

constexpr double infinity = std::numeric_limits<double>::infinity();

bool is_bound(Op op) { return op == Op::min || op == Op::max; }

/// Its condition and its two values, without any `not`.
std::array<Node, 3> plain_selection(const Graph& graph, Node node) {
  auto [condition, then, otherwise] = graph[node].operands;
  while (graph[condition].op == Op::subtract && graph[condition].operands[0] == one) {
    condition = graph[condition].operands[1];
    std::swap(then, otherwise);
  }
  return {condition, then, otherwise};
}

/// The finite numbers that a selection, min() or max() chooses by the weight.
std::vector<double> numbers_chosen(const Graph& graph, Node node, Node weight) {
  const auto [a, b, c] = graph[node].operands;
  const bool selects = graph[node].op == Op::select;
  std::vector<double> numbers;
  if (!(selects || is_bound(graph[node].op)) || !graph.depends_on(selects ? a : node, {&weight, 1}))
    return numbers;
  for (const Node each : {b, selects ? c : a}) {
    if (const double value = graph.constant(each).value_or(infinity); std::isfinite(value))
      numbers.push_back(value);
  }
  return numbers;
}

/// What is left of a term without its arithmetic with numbers.
Node unscaled(const Graph& graph, Node node) {
  while (graph[node].op == Op::negate || (graph[node].op >= Op::add && graph[node].op <= Op::divide)) {
    const auto [a, b, unused] = graph[node].operands;
    if (!graph.constant(a) && !graph.constant(b)) break;
    node = graph.constant(a) ? b : a;
  }
  return node;
}

/// Works out a new weight with each of its selections, min() and max() forced either way. That shows a number
/// from which the old weight has cancelled, as in `w - min(b, w - Wmin)`.
class ForcedChoices {
 public:
  ForcedChoices(const Graph& graph, Node root, Node weight)
      : graph_(graph), nodes_(graph.reached({&root, 1})), traits_(root + 1), values_(root + 1) {
    std::vector<bool> reads_weight(root + 1);
    for (const Node node : nodes_) {
      const auto [a, b, c] = graph[node].operands;
      reads_weight[node] = node == weight || reads_weight[a] || reads_weight[b] || reads_weight[c];
      const bool selects = graph[node].op == Op::select;
      if (reads_weight[node] && (selects || is_bound(graph[node].op)))
        choices_.emplace(node, Choice{choices_.size(), !selects || reads_weight[a]});
    }
  }

  /// Whether some choice by the weight leads to such a number, which is no end of the range.
  bool can_cancel(WeightRange range) {
    if (std::ranges::none_of(choices_, [](const auto& each) { return each.second.is_by_weight; }))
      return false;
    if (choices_.size() > most_choices) return true;
    const double sign = range.low < 0 ? -1 : 1;
    for (unsigned ways = 0; ways < 1U << choices_.size(); ++ways) {
      const double value = value_at(ways, sign * 0.37);
      const auto is_near = [&](double other) {
        return std::abs(value - other) < 1e-9 * std::abs(value) + 1e-11;
      };
      if (traits_.back() == (has_leaf | is_chosen) && !is_near(range.low) && !is_near(range.high) &&
          is_near(value_at(ways, sign * 29.1)) && is_near(value_at(ways, sign * 2113.7)))
        return true;
    }
    return false;
  }

 private:
  static constexpr std::size_t most_choices = 12;
  static constexpr unsigned has_leaf = 1, is_chosen = 2;

  struct Choice {
    std::size_t bit;
    bool is_by_weight;
  };

  /// The leaves get different multiples of `scale`.
  double value_at(unsigned ways, double scale) {
    for (const Node node : nodes_) {
      const Term& term = graph_[node];
      const auto [a, b, c] = term.operands;
      if (const auto choice = choices_.find(node); choice != choices_.end()) {
        const Node taken = (ways >> choice->second.bit & 1U) != 0 ? b : term.op == Op::select ? c : a;
        values_[node] = values_[taken];
        traits_[node] = traits_[taken] | (choice->second.is_by_weight ? is_chosen : 0);
      } else if (term.op == Op::number) {
        values_[node] = term.value;
      } else if (term.op == Op::leaf) {
        values_[node] = scale * (1 + 1.0 / node);
        traits_[node] = has_leaf;
      } else {
        values_[node] = equations::evaluate(term.op, values_[a], values_[b], values_[c]);
        traits_[node] = traits_[a] | traits_[b] | traits_[c];
      }
    }
    return values_.back();
  }

  const Graph& graph_;
  std::vector<Node> nodes_;
  std::map<Node, Choice> choices_;
  std::vector<unsigned> traits_;  ///< By node, as the values.
  std::vector<double> values_;
};

}  // namespace

Outcomes outcomes_of(Graph& graph, Node root, Negations negations) {
  Outcomes found;
  std::set<Node> seen;
  const auto note_bound = [&](Node node, bool is_ceiling) {
    if (std::isfinite(graph.constant(node).value_or(infinity)))
      (is_ceiling ? found.has_ceiling : found.has_floor) = true;
  };
  for (std::vector<Node> open = {root}; !open.empty();) {
    const Node node = open.back();
    open.pop_back();
    if (!seen.insert(node).second) continue;
    const Term term = graph[node];
    const auto [a, b, c] = term.operands;
    const auto [number, other] = graph.constant(a) ? std::pair(a, b) : std::pair(b, a);
    const Term inner = graph[other];
    if (term.op == Op::select) {
      open.insert(open.end(), {b, c});
    } else if (is_bound(term.op) && graph.constant(number)) {
      found.bounds.insert(number);
      note_bound(number, term.op == Op::min);
      open.push_back(other);
    } else if (term.op == Op::multiply && graph.constant(number) &&
               is_bound(inner.op)) {  // Wmax * min(1, ...)
      const Node first = graph.multiply(number, inner.operands[0]);
      const Op op = (inner.op == Op::min) == (graph[number].sign > 0) ? Op::min : Op::max;
      open.push_back(graph.apply(op, first, graph.multiply(number, inner.operands[1])));
    } else {
      found.terms.insert(node);
    }
  }
  for (const Node node : seen) {  // if w > Wmax: w = Wmax
    if (graph[node].op != Op::select) continue;
    found.selections.insert(node);
    const auto [condition, then, otherwise] =
        negations == Negations::read ? plain_selection(graph, node) : graph[node].operands;
    const auto [lower, higher, unused] = graph[condition].operands;
    if (graph[condition].op != Op::less && graph[condition].op != Op::less_or_equal) continue;
    if (!seen.contains(lower) || !seen.contains(higher)) continue;
    for (const Node side : {lower, higher}) {
      if (side != then && side != otherwise) continue;
      note_bound(side, (side == lower) == (side == then));
      if (graph.constant(side)) found.selections.erase(node);
    }
  }
  return found;
}

bool hides_bound(Graph& graph, Node root, Node weight, WeightRange range) {
  const Outcomes outcomes = outcomes_of(graph, root);
  const bool is_held = outcomes.has_floor && outcomes.has_ceiling;
  const auto is_inner = [&](double value) { return value != range.low && value != range.high; };
  const auto sets_inner = [&](Node node) {
    return std::ranges::any_of(numbers_chosen(graph, node, weight), is_inner);
  };
  const auto scales_one = [&](Node node) {
    return !numbers_chosen(graph, unscaled(graph, node), weight).empty();
  };
  return !is_held && (std::ranges::any_of(outcomes.selections, sets_inner) ||
                      std::ranges::any_of(outcomes.terms, scales_one) ||
                      ForcedChoices(graph, root, weight).can_cancel(range));
}

}  // namespace spikemux::sim::nestml
