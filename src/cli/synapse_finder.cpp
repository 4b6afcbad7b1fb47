#include "cli/synapse_finder.hpp"

#include "simulator/engine/state/connection_lists.hpp"
#include "simulator/model/lineage.hpp"
#include "simulator/output/sample_reader.hpp"

namespace spikemux::cli {

sim::FoundSynapses SynapseFinder::operator()(SynapseType type, std::span<const SourceId> targets, Step step) {
  if (!stored_) stored_.emplace(folder_, launch::read_manifest(folder_).value());
  const sim::NeuronSet& sampled = sim::recorder_named(stored_->model(), recorder_).neurons;
  const auto is_wanted = [&](SourceId target) { return wants_all_ || sampled.contains(target); };
  if (!std::ranges::all_of(targets, is_wanted)) {  // a branch's origin sampled them
    wants_all_ = true;
    wiring_.reset();
  }
  if (!wiring_ || step > until()) {
    wiring_.reset();
    past_ = sim::with_gains_of(step, stored_->model());
    wiring_.emplace(past_ ? *past_ : stored_->model(), is_wanted,
                    [&](SynapseType each) { return each == type; });
  }
  std::vector<std::vector<sim::SampledSynapse>> lists;
  for (const std::vector<sim::Connection>& connections : sim::connections_onto(*wiring_, targets)) {
    lists.emplace_back().reserve(connections.size());
    for (const sim::Connection& each : connections) lists.back().push_back({each.source, each.weight});
  }
  return {std::move(lists), until()};
}

}  // namespace spikemux::cli
