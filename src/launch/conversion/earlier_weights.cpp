#include "launch/conversion/earlier_weights.hpp"

#include <numeric>

#include "launch/conversion/drawn_connections.hpp"
#include "simulator/dynamics/input/input_grid.hpp"
#include "simulator/dynamics/input/projection_needs.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/model/branches/lineage.hpp"

namespace spikemux::conversion {
namespace {

bool has_too_few_rows(const sim::Model& model, std::size_t projection, const sim::SetWeights& set) {
  if (!set.are_columns) return false;
  std::map<std::pair<SourceId, SourceId>, std::size_t> rows;
  std::vector<SourceId> targets;
  for (std::size_t row = 0; row < set.weights.size(); ++row) {
    const SourceId target = neuron_with_id(model, set.targets[row].first).value();
    ++rows[{neuron_with_id(model, set.sources[row].first).value(), target}];
    if (targets.empty() || targets.back() != target) targets.push_back(target);
  }
  return any_batch(model, projection, targets, [&](const sim::ConnectionBatch& batch, auto some) {
    for (std::size_t i = 0; i < batch.sources.size(); ++i) {
      const auto pair = rows.find({batch.sources[i], some[batch.targets[i]]});
      if (pair != rows.end() && pair->second-- == 0) return true;
    }
    return false;
  });
}

}  // namespace

bool replaces_gain(const sim::Model& model, std::size_t projection, const sim::Gain& before) {
  const sim::Projection& own = model.projections[projection];
  if (before == 1) return false;
  if (learns(model.synapse_types[own.type])) return own.gain != before && !own.rescaling;
  const bool keeps_set = std::ranges::mismatch(before.set, own.gain.set).in1 == before.set.end();
  return own.gain != 0 && (!keeps_set || own.gain.factor() != before.factor());
}

bool divided_by_an_idle_gain(const sim::Model& model, const Positions& of_script) {
  return std::ranges::any_of(of_script, [&](std::size_t at) {
    return learns(model.synapse_types[model.projections[at].type]) &&
           replaces_gain(model, at, model.origin->model.projections[at].gain);
  });
}

bool undid_a_scripts_weights(const sim::Model& model, const Positions& of_script) {
  return std::ranges::any_of(of_script, [&](std::size_t at) {
    return !learns(model.synapse_types[model.projections[at].type]) &&
           replaces_gain(model, at, model.origin->model.projections[at].gain);
  });
}

bool ignores_a_rescale(const sim::Model& model) {
  for (std::size_t at = 0; at < model.projections.size(); ++at) {
    if (has_idle_rescale(model, at)) return true;
  }
  return false;
}

bool shares_random_numbers(const sim::Model& model) try {
  sim::check_streams(model);
  return false;
} catch (const InputError&) {
  return true;
}

bool missed_multapses(const sim::Model& model) {
  for (std::size_t at = 0; at < model.projections.size(); ++at) {
    const auto misses = [&](const sim::Gain& gain) {
      return std::ranges::any_of(
          gain.set, [&](const sim::SetWeights& set) { return has_too_few_rows(model, at, set); });
    };
    const auto missed = [&](const auto& past) { return misses(past.second[at]); };
    if (misses(model.projections[at].gain) ||
        (model.origin && std::ranges::any_of(model.origin->gains_until, missed)))
      return true;
  }
  return false;
}

bool rounded_small_weights(const sim::Model& model) {
  const sim::InputGrid then(model, sim::InputGrid::Extent::plain), today(model);
  const auto has_finer_digits = [&](const sim::ConnectionBatch& batch, auto /*targets*/) {
    std::vector<float> old(batch.weights.size()), whole(old.size());
    then.round(batch.weights, 1, old.data());
    today.round(batch.weights, 1, whole.data());
    return old != whole || std::ranges::any_of(batch.doubles, [&](double weight) {
             return then.effective_double(weight) != today.effective_double(weight);
           });
  };
  double left_to_try = 2e8;  // a few seconds
  for (std::size_t at = 0; at < model.projections.size(); ++at) {
    const sim::Projection& projection = model.projections[at];
    if (then.quantum() == today.quantum() || finest_digit_of(model, projection) >= std::ilogb(then.quantum()))
      continue;
    left_to_try -= bounds_of(model, projection).expected_connections;
    std::vector<SourceId> targets(projection.targets.size);
    std::iota(targets.begin(), targets.end(), projection.targets.first);
    std::erase_if(targets, [&](SourceId each) { return population_of(model, each).model->counts_spikes; });
    if (left_to_try < 0 || any_batch(model, at, targets, has_finer_digits)) return true;
  }
  return false;
}

}  // namespace spikemux::conversion
