#include "simulator/nestml/modulator.hpp"

#include <cmath>
#include <limits>

#include "simulator/equations/forms.hpp"

namespace spikemux::sim::nestml {
namespace {

using equations::Affine;

constexpr double infinity = std::numeric_limits<double>::infinity();

bool are_near(double a, double b) { return std::abs(a - b) <= 1e-12 * std::abs(a); }

/// Takes the numbers in min() and max() from around the node.
WeightRange take_bounds(const Graph& graph, Node& node) {
  WeightRange range = {-infinity, infinity};
  while (graph[node].op == Op::min || graph[node].op == Op::max) {
    const auto [a, b, unused] = graph[node].operands;
    const std::optional<double> bound = graph.constant(graph.constant(a) ? a : b);
    if (!bound) break;
    (graph[node].op == Op::min ? range.high : range.low) = range.clamp(*bound);
    node = graph.constant(a) ? b : a;
  }
  return range;
}

/// The number r, if the node is the integral of r exp(-decay t) from 0 to `elapsed`.
std::optional<double> rate_of_integral(Graph& graph, Node node, Node elapsed, double decay) {
  if (node == zero) return 0;
  std::optional<equations::ExponentialSum> sum = as_exponential_sum(graph, node, elapsed);
  if (!sum || sum->size() != 2 || !sum->contains(zero)) return {};
  const auto [exponent, falling] = *sum->rbegin();
  const std::vector<Node>& lasting = sum->at(zero);
  if (falling.size() != 1 || lasting.size() != 1) return {};
  const auto number = [&](Node each) { return graph.constant(each).value_or(std::nan("")); };
  if (!are_near(decay, -number(exponent)) || !are_near(number(lasting[0]), -number(falling[0]))) return {};
  return number(lasting[0]) * decay;
}

double positive_decay(const SynapseVariable& variable, SynapseHandlers::WithNumbers& numbers) {
  const double decay = numbers.number(variable.decay);
  if (!(decay >= 0 && decay < infinity))
    refuse(variable.place, "'{}' needs a time constant above 0", variable.name);
  return decay;
}

}  // namespace

DeclaredModulator as_modulator(const SynapseHandlers& all, const SynapseVariable& eligibility,
                               const SynapseVariable& level, SynapseHandlers::WithNumbers& numbers) {
  Graph& graph = numbers.graph;
  const Drift& drift = all.drift.value();
  const double own_decay = positive_decay(eligibility, numbers), level_decay = positive_decay(level, numbers);
  const auto require = [&]<class T>(const std::optional<T>& found) {
    if (!found) {
      refuse(drift.place,
             "between spikes, the weight may change only by {0} * (a * {1} - b) in each ms, or by its exact "
             "integral over timestep(), within min() and max()",
             eligibility.name, level.name);
    }
    return *found;
  };
  const auto split = [&](Node node, Node unknown) { return require(as_affine(graph, node, {&unknown, 1})); };
  const auto rate_of = [&](Node node, double decay) {
    return require(drift.elapsed ? rate_of_integral(graph, node, *drift.elapsed, decay)
                                 : graph.constant(node));
  };

  Node moved = numbers.put({&drift.node, 1})[0];
  const WeightRange range = drift.elapsed ? take_bounds(graph, moved) : WeightRange{-infinity, infinity};
  const Affine by_own = split(moved, eligibility.leaf);
  if (by_own.rest != (drift.elapsed ? all.variables[0].leaf : zero)) require(std::optional<double>());
  const Affine by_level = split(by_own.factor_of(eligibility.leaf), level.leaf);

  const Affine at_spike = split(level.at_modulator, level.leaf);
  if (at_spike.factor_of(level.leaf) != one) refuse(level.place, "a spike may only add to '{}'", level.name);
  const DeclaredModulator made = {.tau_ms = 1 / level_decay,
                                  .initial = numbers.number(level.initial),
                                  .increment = numbers.number(at_spike.rest),
                                  .baseline = 0 - rate_of(by_level.rest, own_decay),
                                  .own_tau_ms = 1 / own_decay,
                                  .range = range,
                                  .gain = rate_of(by_level.factor_of(level.leaf), own_decay + level_decay)};
  if (!std::isfinite(made.increment + made.baseline + made.gain))
    refuse(drift.place, "with these parameters, the weight's change is not a number");
  return made;
}

}  // namespace spikemux::sim::nestml
