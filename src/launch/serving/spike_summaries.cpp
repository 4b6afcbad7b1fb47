#include "launch/serving/spike_summaries.hpp"

#include <cmath>
#include <utility>

#include "simulator/numerics/math.hpp"

namespace spikemux::launch {

void SpikeSummaries::add(std::span<const Spike> fired, const Placement& placement, double step_ms) {
  constexpr double tau_ca_ms = 10'000;
  const auto era_steps = static_cast<Step>(std::ceil(tau_ca_ms / step_ms));
  for (const Spike spike : fired) {
    const std::uint32_t index = placement.index_of(spike.source);
    if (index >= latest_.size()) latest_.resize(index + 1);
    std::uint32_t& at = latest_[index];
    Term& term = terms_[spike.step % terms_.size()];
    if (term.step != spike.step) {
      const Step within_era = spike.step % era_steps;
      term = {spike.step, spike.step - within_era,
              static_cast<std::uint64_t>(0x1p40 * sim::math::exp(within_era * step_ms / tau_ca_ms))};
    }
    if (at >= summaries_.size() || summaries_[at].neuron != spike.source ||
        summaries_[at].last_step < term.era_start) {
      at = summaries_.size();
      summaries_.push_back({spike.source});
    }
    summaries_[at].last_step = spike.step;
    summaries_[at].sum += term.value;
  }
}

std::vector<SpikeSummary> SpikeSummaries::take() { return std::exchange(summaries_, {}); }

}  // namespace spikemux::launch
