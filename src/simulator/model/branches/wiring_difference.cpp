#include "simulator/model/branches/wiring_difference.hpp"

#include <fmt/format.h>

#include "simulator/model/projection_space.hpp"
#include "simulator/model/sections/gain.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/synapse_values.hpp"
#include "simulator/model/values/names.hpp"
#include "simulator/numerics/expression.hpp"

namespace spikemux::sim {
namespace {

/// Keeps the first difference that it is shown.
class Differences {
 public:
  const std::string& first() const { return first_; }
  /// What the following comparisons are about.
  void turn_to(std::string subject) { subject_ = std::move(subject); }

  template <class Value>
  void compare(std::string_view key, const Value& before, const Value& now) {
    if (before != now) note(fmt::format("has {} {} instead of {}", key, now, before));
  }

  void require_same(std::string_view key, bool is_same) {
    if (!is_same) note(fmt::format("differs in its {}", key));
  }

  void note(std::string_view difference) {
    if (first_.empty()) first_ = fmt::format("{} {}", subject_, difference);
  }

 private:
  std::string subject_;
  std::string first_;
};

bool are_same(NeuronRange a, NeuronRange b) { return a.first == b.first && a.size == b.size; }

bool agree_in(Distribution Projection::*member, const Projection& before, const Projection& now) {
  Projection changed = before;
  changed.*member = now.*member;
  return projection_digest(changed) == projection_digest(before);
}

/// Sections go by their position, so two alike that swap places would get each other's state.
template <class Section>
void require_same_order(std::string_view kind, const std::vector<Section>& before,
                        const std::vector<Section>& now, Differences& differences) {
  for (std::size_t i = 0; i < now.size(); ++i) {
    if (now[i].name != before[i].name && std::ranges::count(before, now[i].name, &Section::name) > 0)
      differences.note(fmt::format("has moved the {} {}", kind, in_quotes(now[i].name)));
  }
}

void compare(const Population& before, const Population& now, bool draws_by_name, Differences& differences) {
  differences.turn_to(fmt::format("{}: the population {}", now.origin, in_quotes(now.name)));
  differences.compare("the size", before.neurons.size, now.neurons.size);
  differences.compare("the first_id", before.first_id(), now.first_id());
  differences.compare("the model", before.model->name, now.model->name);
  differences.require_same("NESTML text", before.model->content == now.model->content);
  differences.compare("a number of ports of", before.ports, now.ports);
  if (draws_by_name)
    differences.require_same("name or stream, by which it draws", before.stream == now.stream);
  differences.compare("stream", before.stream, now.stream);
  const auto positions_of = [](const Population& each) { return each.layer ? each.layer->digest() : 0; };
  differences.require_same("positions", positions_of(before) == positions_of(now));
  if (now.recorded >= before.recorded) return;
  differences.note(
      fmt::format("records {} neurons, but the record so far has {}", now.recorded, before.recorded));
}

void compare(const Projection& before, const Projection& now, Differences& differences) {
  differences.require_same("rule", before.rule == now.rule);
  differences.require_same("edge file", before.file.digest == now.file.digest);
  differences.require_same("source", are_same(before.sources, now.sources));
  differences.require_same("target", are_same(before.targets, now.targets));
  differences.require_same("synapse_type", before.type == now.type);
  differences.compare("receptor_type", before.receptor, now.receptor);
  differences.compare(now.rule == Rule::fixed_indegree    ? "indegree"
                      : now.rule == Rule::fixed_outdegree ? "outdegree"
                                                          : "N",
                      before.count, now.count);
  const auto space_of = [](const Projection& each) { return each.space ? each.space->digest : 0; };
  differences.require_same("mask or use_on_source", space_of(before) == space_of(now));
  const char* kernel = now.rule == Rule::pairwise_poisson ? "pairwise_avg_num_conns" : "p";
  const auto expression_of = [](const Projection& each) {
    return each.varying_probability ? each.varying_probability->whole().digest : 0;
  };
  differences.require_same(kernel, expression_of(before) == expression_of(now));
  differences.compare(kernel, before.probability, now.probability);
  differences.compare("allow_autapses", before.allow_autapses, now.allow_autapses);
  differences.compare("allow_multapses", before.allow_multapses, now.allow_multapses);
  differences.require_same("weight, which a branch can change only through the gain",
                           agree_in(&Projection::weight, before, now));
  differences.require_same("delay", agree_in(&Projection::delay_ms, before, now));
  differences.compare("stream", before.stream, now.stream);
  differences.require_same("wiring", before.by_source == now.by_source);
  // The digest has every key that a result depends on, so one that is not named above is still refused.
  differences.require_same("connections", projection_digest(before) == projection_digest(now));
}

}  // namespace

std::string wiring_difference(const Model& origin, const Model& branch) {
  Differences differences;
  differences.turn_to(branch.file.string());
  differences.compare("the seed", origin.seed, branch.seed);
  differences.require_same("value of draws", origin.draws_by_name == branch.draws_by_name);
  differences.compare("step_ms", origin.step_ms, branch.step_ms);
  differences.compare("longest_tau_plus", origin.longest_tau_plus, branch.longest_tau_plus);
  differences.compare("a number of populations of", origin.populations.size(), branch.populations.size());
  differences.compare("a number of synapse types of", origin.synapse_types.size() - 1,
                      branch.synapse_types.size() - 1);
  differences.compare("a number of projections of", origin.projections.size(), branch.projections.size());
  if (!differences.first().empty()) return differences.first();

  require_same_order("population", origin.populations, branch.populations, differences);
  require_same_order("synapse type", origin.synapse_types, branch.synapse_types, differences);
  for (std::size_t i = 0; i < origin.populations.size(); ++i) {
    compare(origin.populations[i], branch.populations[i], branch.draws_by_name, differences);
  }
  for (std::size_t i = 0; i < origin.synapse_types.size(); ++i) {
    const SynapseTypeSpec& type = branch.synapse_types[i];
    differences.turn_to(fmt::format("{}: the synapse type {}", branch.file.string(), in_quotes(type.name)));
    differences.require_same("model", are_one_model(origin.synapse_types[i].model, type.model));
    differences.require_same("volume_transmitter", origin.synapse_types[i].transmitter == type.transmitter);
    if (const std::string obstacle = obstacle_to_individual(origin, branch, i); !obstacle.empty())
      differences.note(obstacle);
  }
  for (std::size_t i = 0; i < origin.projections.size(); ++i) {
    differences.turn_to(fmt::format("{}: projection {}", branch.projections[i].origin, i));
    const Projection& now = branch.projections[i];
    Projection before = origin.projections[i];
    before.rescaling = now.rescaling;
    const Gain gain = before.gain == now.gain && now.gain.to != 0 ? now.gain : 1;  // one that hides no weight
    compare(with_gain(origin, before, gain), with_gain(branch, now, gain), differences);
  }
  return differences.first();
}

}  // namespace spikemux::sim
