#include "cli/synapse_finder.hpp"

#include "cli/run_reader.hpp"
#include "simulator/engine/state/connection_lists.hpp"
#include "simulator/model/branches/lineage.hpp"

namespace spikemux::cli {
namespace {

/// The part of the wiring that one sampler needs.
class SampledWiring {
 public:
  explicit SampledWiring(const sim::Recorder& sampler) : sampler_(sampler) {}

  sim::FoundSynapses find(const sim::Model& model, std::span<const SourceId> targets, Step step) {
    const SynapseType type = std::get<sim::WeightSampler>(sampler_.model).type;
    const auto is_wanted = [&](SourceId target) { return wants_all_ || sampler_.neurons.contains(target); };
    if (!std::ranges::all_of(targets, is_wanted)) {  // a branch's origin sampled them
      wants_all_ = true;
      wiring_.reset();
    }
    if (!wiring_ || step > until()) {
      wiring_.reset();
      past_ = sim::with_gains_of(step, model);
      wiring_.emplace(past_ ? *past_ : model, is_wanted, [&](SynapseType each) { return each == type; });
    }
    std::vector<std::vector<sim::SampledSynapse>> lists;
    for (const std::vector<sim::Connection>& connections : sim::connections_onto(*wiring_, targets)) {
      lists.emplace_back().reserve(connections.size());
      for (const sim::Connection& each : connections) lists.back().push_back({each.source, each.weight});
    }
    return {std::move(lists), until()};
  }

 private:
  Step until() const { return past_ ? past_->last_step : max_step; }

  const sim::Recorder& sampler_;
  std::optional<sim::Model> past_;  // with the gains of a step before this branch
  std::optional<sim::Wiring> wiring_;
  bool wants_all_ = false;
};

}  // namespace

sim::FindSynapses SynapseFinder::of(const sim::Recorder& sampler) {
  return [this, wiring = std::make_shared<SampledWiring>(sampler)](
             std::span<const SourceId> targets, Step step) { return wiring->find(model(), targets, step); };
}

const sim::Model& SynapseFinder::model() {
  if (!stored_) {
    stored_ = launch::read_model_copy(folder_, manifest_for_wiring(folder_)).model;
    if (first_) require_same_run(folder_, *first_);
  }
  return *stored_;
}

}  // namespace spikemux::cli
