#include "simulator/nestml/release.hpp"

#include <algorithm>
#include <array>

#include "simulator/equations/compile.hpp"
#include "simulator/equations/forms.hpp"
#include "simulator/equations/rule_equations.hpp"

namespace spikemux::sim::nestml {
namespace {

class Release final : public RuleDefinition {
 public:
  Release(std::string file, const Definition& model, SynapseHandlers handlers, double step_ms)
      : file_(std::move(file)), all_(std::move(handlers)) {
    name = model.name;
    content = model.digest;
    verdict = all_.findings.verdict(file_);
    plasticity = Plasticity::release;
    parameters = all_.parameters;
    if (!all_.description.post_ports.empty())
      refuse(all_.at_source,
             "a term in place of the weight is supported only if the synapse has just one port");
    for (Node& input : inputs_) input = all_.graph.leaf(Level::state);
    write_handler(all_.graph, step_ms);
  }

  CompiledRule compile(std::span<const double> values) const override {
    return within_file(file_, [&] {
      SynapseHandlers::WithNumbers numbers(all_, values);
      const std::vector<Node> outputs = numbers.put(outputs_);
      CompiledRule made;
      made.equations = std::make_shared<RuleEquations>(
          RuleEquations{{}, equations::compile(numbers.graph, inputs_, outputs)});
      return made;
    });
  }

 private:
  static constexpr std::size_t most_kept = 3;

  void write_handler(Graph& graph, double step_ms) {
    const Node previous = inputs_[most_kept], step = inputs_[most_kept + 1], length = graph.number(step_ms);
    const Node gap = graph.multiply(graph.subtract(step, previous), length);
    const Node weight = all_.variables[0].leaf;
    equations::Substitution before = {{all_.time, graph.multiply(step, length)}};
    for (const SynapseVariable& each : std::span(all_.variables).subspan(1)) {
      const auto initial = std::ranges::find(all_.parameter_leaves, each.initial);
      const auto position = static_cast<std::size_t>(initial - all_.parameter_leaves.begin());
      const bool is_clock = all_.is_clock(each);
      if (initial == all_.parameter_leaves.end())
        refuse(each.place, "short-term plasticity needs a variable of the state in place of a convolution");
      if (graph.depends_on(each.at_source, {&weight, 1}))
        refuse(each.place, "'{}' is kept once for a source, so it cannot depend on the weight", each.name);
      if (each.is_constant() || is_clock) {
        parameters[position].role = SynapseRole::fixed;
        before[each.leaf] =
            is_clock ? graph.select(previous, graph.multiply(previous, length), each.initial) : each.initial;
        continue;
      }
      if (kept_in_trace.size() == most_kept) {
        refuse(each.place,
               "short-term plasticity may keep {} variables and the time of the last spike; '{}' is one more",
               most_kept, each.name);
      }
      before[each.leaf] = relaxed(graph, each, inputs_[kept_in_trace.size()], gap);
      outputs_[kept_in_trace.size()] = each.at_source;
      kept_in_trace.push_back(position);
    }
    const std::optional<equations::Affine> passed = as_affine(graph, all_.emitted, {&weight, 1});
    if (!passed || passed->rest != zero)
      refuse(all_.at_source, "what is passed on must be a multiple of '{}'", all_.description.weight);
    outputs_[most_kept] = passed->factor_of(weight);
    outputs_ = graph.substitute(outputs_, before);
  }

  std::string file_;
  SynapseHandlers all_;
  // As RuleEquations lists them.
  std::array<Node, most_kept + 2> inputs_{};
  std::vector<Node> outputs_ = std::vector<Node>(most_kept + 1, zero);
};

}  // namespace

std::shared_ptr<const RuleDefinition> define_release(std::string file, const Definition& model,
                                                     SynapseHandlers handlers, double step_ms) {
  return std::make_shared<Release>(std::move(file), model, std::move(handlers), step_ms);
}

}  // namespace spikemux::sim::nestml
