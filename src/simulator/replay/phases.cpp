#include "simulator/replay/phases.hpp"

namespace spikemux::sim {
namespace {

std::shared_ptr<const SpikeTrains> spikes_within(const Model& model, const SpikeTrains& spikes,
                                                 Interval part) {
  Bytes list, gaps;
  std::vector<Step> steps;
  for (SourceId source = 0; source < model.neurons(); ++source) {
    spikes.read(source, steps);
    gaps.clear();
    for (Step previous = part.first - 1; const Step step : steps) {
      if (part.first <= step && step <= part.last)
        ByteWriter(gaps).varint(step - std::exchange(previous, step));
    }
    ByteWriter(list).array(gaps);
  }
  const auto within = std::make_shared<SpikeTrains>(part, model.neurons());
  within->add(std::move(list), std::identity());
  return within;
}

/// The first step from `first` on after which some schedule changes parameters.
std::uint64_t end_of_phase(const Model& model, Step first) {
  std::uint64_t end = std::uint64_t{max_step} + 1;
  for (const SynapseTypeSpec& type : model.synapse_types) {
    const auto next = std::ranges::lower_bound(type.schedule, first, {}, &RulePhase::start);
    if (next != type.schedule.end()) end = std::min<std::uint64_t>(end, next->start);
  }
  return end;
}

}  // namespace

std::vector<std::shared_ptr<const SpikeTrains>> cut_into_phases(const Model& model,
                                                                const SpikeTrains& spikes) {
  const Interval all = spikes.steps();
  if (end_of_phase(model, all.first) >= all.last) return {{std::shared_ptr<void>(), &spikes}};
  std::vector<std::shared_ptr<const SpikeTrains>> parts;
  for (Step first = all.first; first <= all.last; first = parts.back()->steps().last + 1) {
    const auto last = static_cast<Step>(std::min<std::uint64_t>(all.last, end_of_phase(model, first)));
    parts.push_back(spikes_within(model, spikes, {first, last}));
  }
  return parts;
}

}  // namespace spikemux::sim
