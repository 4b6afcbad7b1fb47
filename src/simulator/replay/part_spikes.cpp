#include "simulator/replay/part_spikes.hpp"

#include <algorithm>

namespace spikemux::sim {

PartSpikes::PartSpikes(std::span<const SynapseTypeSpec> types, const SpikeTrains& trains)
    : types_(types), trains_(trains) {
  begin_at(trains.steps().first);
}

bool PartSpikes::go_on() {
  if (steps_.last >= trains_.steps().last) return false;
  begin_at(steps_.last + 1);
  return true;
}

void PartSpikes::begin_at(Step first) {
  std::uint64_t last = trains_.steps().last;
  for (const SynapseTypeSpec& type : types_) {
    const auto next = std::ranges::lower_bound(type.schedule, first, {}, &RulePhase::start);
    if (next != type.schedule.end()) last = std::min<std::uint64_t>(last, next->start);
    if (type.transmitter) last = std::min(last, Modulation::end_of_period(first));
  }
  steps_ = {first, static_cast<Step>(last)};
}

Step PartSpikes::quiet_until(SourceId source, std::vector<Step>& scratch) const {
  constexpr std::uint64_t parts_ahead = 32;
  const auto last = static_cast<Step>(
      std::min<std::uint64_t>(trains_.steps().last, steps_.last + parts_ahead * steps_.steps()));
  if (last == steps_.last) return last;
  trains_.read(source, {steps_.last + 1, last}, scratch);
  return scratch.empty() ? last : scratch.front() - 1;
}

void PartSpikes::extend(const Model& model, SynapseType type, Modulation& modulation) const {
  const SynapseTypeSpec& spec = model.synapse_types[type];
  if (modulation.last() + 1 != steps_.first) throw FormatError("a modulator is stored for another step");
  std::vector<Step> fired;
  read(spec.transmitter.value(), fired);
  std::vector<std::uint64_t> counts(steps_.steps());
  for (const Step step : fired) ++counts[step - steps_.first];
  modulation.extend(spec, model.step_ms, counts);
}

void PartSpikes::shorten(const SynapseTypeSpec& type, Modulation& modulation) const {
  const std::vector<Step> catch_ups = Modulation::catch_ups(type, steps_);
  if (!catch_ups.empty()) modulation.forget_until(catch_ups.back());
}

}  // namespace spikemux::sim
