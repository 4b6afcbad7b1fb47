#include "simulator/model/branch_limits.hpp"

#include <fmt/format.h>

#include "simulator/model/time_grid.hpp"
#include "simulator/numerics/distribution.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

/// The last step in which something of the stimulus can act on a neuron. 0 if it sends nothing.
std::int64_t last_effect(const Stimulus& stimulus, double step_ms) {
  const auto delay = static_cast<std::int64_t>(delay_in_steps(range_of(stimulus.delay_ms).high, step_ms));
  const auto last_of = [&](const Stretches& stretches, bool has_noise, std::int64_t lag) -> std::int64_t {
    const auto last = std::find_if(stretches.rbegin(), stretches.rend(),
                                   [&](const Stretch& stretch) { return has_noise || stretch.value != 0; });
    return last == stretches.rend() ? 0 : last->last + lag;
  };
  return std::visit(
      Cases{
          [&](const ListedSpikes& spikes) { return spikes.steps.empty() ? 0 : spikes.steps.back() + delay; },
          [&](const PoissonSpikes& spikes) { return last_of(spikes.rate_hz, false, delay); },
          [&](const Current& current) { return last_of(current.mean, current.std != 0, delay + 1); }},
      stimulus.signal);
}

/// Each function says why a change is refused, and is empty if it is not.
class Limits {
 public:
  Limits(const Model& origin, const Model& branch, Step step, std::span<const Change> changes)
      : origin_(origin), branch_(branch), step_(step), changes_(changes) {}

  std::string objection_to(const Change& change) const {
    if (!change.now || change.key == "name") return {};
    if (change.kind == "synapse_type") return of_synapse_type(change);
    if (change.kind == "population") return of_population(change);
    if (change.kind == "stimulus") return of_stimulus(change);
    return change.kind == "recorder" ? of_recorder(change) : "";
  }

 private:
  bool is_used(std::size_t type) const {
    return std::ranges::count(branch_.projections, type, &Projection::type) > 0;
  }

  std::string of_synapse_type(const Change& change) const {
    if (!is_used(*change.now)) {
      const auto reaches_a_copy = [&](const Change& other) {
        return other.kind == change.kind && other.key == change.key && is_used(*other.now);
      };
      return std::ranges::any_of(changes_, reaches_a_copy)
                 ? ""
                 : "that has no effect, since no projection has this type";
    }
    if (change.key == "params.Kplus" || change.key == "params.u" || change.key == "params.x")
      return "that is an initial value, which a branch takes from its origin";
    if (change.key != "params.tau_plus") return {};
    const auto horizon_in = [&](const Model& model) {
      return stdp_horizon(std::get<StdpSynapse>(model.synapse_types[*change.now].model), model.step_ms);
    };
    if (horizon_in(branch_) <= horizon_in(origin_) || step_ <= horizon_in(origin_)) return {};
    return fmt::format(
        "a longer tau_plus needs spikes that the origin has forgotten, since it keeps them for only {:.10g} "
        "ms "
        "after a source's last one; warm up with the longest tau_plus, and shorten it in the branches",
        horizon_in(origin_) * origin_.step_ms);
  }

  std::string of_population(const Change& change) const {
    const Population& population = branch_.populations[*change.now];
    const auto learns_onto_it = [&](const Projection& each) {
      return learns(branch_.synapse_types[each.type]) && overlap(each.targets, population.neurons);
    };
    if (change.key == "params.tau_minus" && std::ranges::none_of(branch_.projections, learns_onto_it))
      return "that has no effect, since no learning synapse ends on this population";
    for (const Recordable& variable : population.model->recordables) {
      if (change.key == fmt::format("params.{}", variable.name))
        return "that is an initial value, which a branch takes from its origin";
    }
    return {};
  }

  /// A new stimulus that never sends anything is allowed: it is the control among others that do.
  std::string of_stimulus(const Change& change) const {
    std::int64_t last = last_effect(branch_.stimuli[*change.now], branch_.step_ms);
    if (change.before) last = std::max(last, last_effect(origin_.stimuli[*change.before], origin_.step_ms));
    return last == 0 || last > step_ ? "" : is_over();
  }

  std::string of_recorder(const Change& change) const {
    const auto goes_on = [&](const Recorder& recorder) {
      return recorder.next_sample(step_ + 1) <= max_step;
    };
    return goes_on(branch_.recorders[*change.now]) ||
                   (change.before && goes_on(origin_.recorders[*change.before]))
               ? ""
               : is_over();
  }

  std::string is_over() const {
    return fmt::format(
        "that has no effect, since it is over when the branch begins at {:.10g} ms; times count from 0",
        step_ * branch_.step_ms);
  }

  static bool overlap(NeuronRange a, NeuronRange b) { return a.contains(b.first) || b.contains(a.first); }

  const Model& origin_;
  const Model& branch_;
  Step step_;
  std::span<const Change> changes_;
};

}  // namespace

void check_changes(const Model& origin, const Model& branch, Step step, std::span<const Change> changes) {
  const Limits limits(origin, branch, step, changes);
  for (const Change& change : changes) {
    if (const std::string objection = limits.objection_to(change); !objection.empty())
      throw InputError(fmt::format("{}; {}", change.text, objection));
  }
}

}  // namespace spikemux::sim
