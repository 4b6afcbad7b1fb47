#include "simulator/replay/replayed_rounds.hpp"

namespace spikemux::sim {

ReplayedRounds::ReplayedRounds(SynapseType type, const SynapseTypeSpec& spec, Interval steps,
                               const RoundFactors& factors, Step last, std::size_t positions) {
  if (!spec.normalization) return;
  normalizer_.emplace(spec);
  const Normalization& rounds = *spec.normalization;
  std::vector<std::size_t> ages;
  for (auto done = rounds.rounds_until(steps.first - 1); rounds.step_after(done) <= steps.last; ++done) {
    const auto step = static_cast<Step>(rounds.step_after(done));
    steps_.insert(steps_.end() - 1, step);
    ages.push_back(factors.age(type, step, last));
  }
  factors_.reserve(positions * ages.size());
  for (std::uint32_t position = 0; position < positions; ++position) {
    for (const std::size_t age : ages) factors_.push_back(factors.at(position, age));
  }
}

}  // namespace spikemux::sim
