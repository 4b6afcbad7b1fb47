#include "simulator/equations/forms.hpp"

#include <algorithm>

namespace spikemux::sim::equations {
namespace {

constexpr std::size_t most_exponential_terms = 8;

/// Takes the forms of a term's operands to its own, from the unknowns up. A node that depends on none gets
/// the form `plain(node)`.
template <class Form, class Plain, class Combine>
std::optional<Form> form_of(const Graph& graph, Node root, std::map<Node, Form> forms, Plain plain,
                            Combine combine) {
  const auto known = [&](Node node) { return forms.contains(node) ? forms.at(node) : plain(node); };
  for (const Node node : graph.reached({&root, 1})) {
    if (std::ranges::none_of(graph.operands(node), [&](Node each) { return forms.contains(each); })) continue;
    const Term term = graph[node];
    std::optional<Form> form =
        combine(term, known(term.operands[0]), known(term.operands[1]), known(term.operands[2]));
    if (!form) return {};
    forms[node] = std::move(*form);
  }
  return known(root);
}

/// Applies `join` to the rests, and to each unknown's factors.
template <class Join>
Affine joined(const Affine& a, const Affine& b, Join join) {
  Affine result = {{}, join(a.rest, b.rest)};
  for (const Affine* side : {&a, &b}) {
    for (const auto& [unknown, factor] : side->factors) {
      const Node both = join(a.factor_of(unknown), b.factor_of(unknown));
      if (both != zero) result.factors[unknown] = both;
    }
  }
  return result;
}

void add_term(Graph& graph, ExponentialSum& sum, Node rate, std::size_t power, Node factor) {
  if (factor == zero) return;
  std::vector<Node>& factors = sum[rate];
  factors.resize(std::max(factors.size(), power + 1), zero);
  factors[power] = graph.add(factors[power], factor);
}

ExponentialSum product_of(Graph& graph, const ExponentialSum& a, const ExponentialSum& b) {
  ExponentialSum product;
  for (const auto& [rate_a, factors_a] : a) {
    for (const auto& [rate_b, factors_b] : b) {
      for (std::size_t i = 0; i < factors_a.size(); ++i) {
        for (std::size_t j = 0; j < factors_b.size(); ++j)
          add_term(graph, product, graph.add(rate_a, rate_b), i + j,
                   graph.multiply(factors_a[i], factors_b[j]));
      }
    }
  }
  return product;
}

std::optional<ExponentialSum> combined(Graph& graph, Op op, ExponentialSum a, const ExponentialSum& b) {
  const ExponentialSum minus_one = {{zero, {graph.number(-1)}}};
  switch (op) {
    case Op::negate:
      return product_of(graph, a, minus_one);
    case Op::add:
    case Op::subtract:
      for (const auto& [rate, factors] : op == Op::add ? b : product_of(graph, b, minus_one)) {
        for (std::size_t power = 0; power < factors.size(); ++power)
          add_term(graph, a, rate, power, factors[power]);
      }
      return a;
    case Op::multiply:
      return product_of(graph, a, b);
    case Op::divide:
      if (b.size() != 1 || b.begin()->second.size() != 1) return {};
      return product_of(
          graph, a, {{graph.apply(Op::negate, b.begin()->first), {graph.divide(one, b.begin()->second[0])}}});
    case Op::exp:
      if (a.size() != 1 || !a.contains(zero) || a.at(zero).size() != 2) return {};
      return ExponentialSum{{a.at(zero)[1], {graph.apply(Op::exp, a.at(zero)[0])}}};
    case Op::expm1: {
      const std::optional<ExponentialSum> power = combined(graph, Op::exp, a, b);
      return power ? combined(graph, Op::add, *power, minus_one) : std::nullopt;
    }
    default:
      return {};
  }
}

}  // namespace

std::optional<Affine> as_affine(Graph& graph, Node root, std::span<const Node> unknowns) {
  std::map<Node, Affine> forms;
  for (const Node unknown : unknowns) forms[unknown] = {{{unknown, one}}};
  const auto combine = [&](const Term& term, const Affine& a, const Affine& b,
                           const Affine& c) -> std::optional<Affine> {
    const Op op = term.op;
    if (op == Op::add || op == Op::subtract || op == Op::negate)
      return joined(a, b, [&](Node x, Node y) { return graph.apply(op, x, y); });
    if ((op == Op::multiply || op == Op::divide) && b.factors.empty())
      return joined(a, {}, [&](Node x, Node /*y*/) { return graph.apply(op, x, b.rest); });
    if (op == Op::multiply && a.factors.empty())
      return joined(b, {}, [&](Node x, Node /*y*/) { return graph.multiply(a.rest, x); });
    if (op == Op::select && a.factors.empty())
      return joined(b, c, [&](Node x, Node y) { return graph.select(a.rest, x, y); });
    return {};
  };
  return form_of(
      graph, root, std::move(forms),
      [](Node node) {
        return Affine{{}, node};
      },
      combine);
}

std::optional<ExponentialSum> as_exponential_sum(Graph& graph, Node root, Node time) {
  const auto combine = [&](const Term& term, const ExponentialSum& a, const ExponentialSum& b,
                           const ExponentialSum& /*c*/) {
    std::optional<ExponentialSum> sum = combined(graph, term.op, a, b);
    std::size_t terms = 0;
    for (const auto& [rate, factors] : sum.value_or(ExponentialSum())) terms += factors.size();
    return terms <= most_exponential_terms ? sum : std::nullopt;
  };
  return form_of<ExponentialSum>(
      graph, root, {{time, {{zero, {zero, one}}}}},
      [](Node node) {
        return ExponentialSum{{zero, {node}}};
      },
      combine);
}

}  // namespace spikemux::sim::equations
