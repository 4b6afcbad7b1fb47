// Counter-based random bits: a pure function of the seed and of what is drawn, so no layout changes them.
#pragma once

#include <array>
#include <cstdint>

#include "simulator/numerics/distribution_parameters.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::sim {

/// What is drawn, and what the key's index then is. The values key the draws, so they never change.
enum class Purpose : std::uint32_t {
  neuron_parameter,  ///< The NeuronParameter's key; the neuron implies its population.
  stimulus_weight,   ///< The stimulus's stream, as for the next two.
  stimulus_delay,
  stimulus_spikes,
  connection,  ///< The projection's stream, as for the next four.
  connection_source,
  connection_weight,
  connection_delay,
  connection_count,
  stimulus_noise,          ///< The stimulus's stream.
  own_value,               ///< The stream of a distribution's own Draws, whatever the value is for.
  connection_probability,  ///< The projection's stream, as for the next.
  connection_trial,
  position,              ///< The axis.
  neuron_equation = 40,  ///< The draw's number among those of a step.
};

/// Seven rounds are the fewest with which Philox4x32 passes BigCrush (Salmon et al., SC 2011).
inline constexpr int philox_rounds = 7;
inline constexpr std::array<std::uint64_t, 2> philox_multipliers = {0xD2511F53, 0xCD9E8D57};
inline constexpr std::array<std::uint64_t, 2> philox_key_steps = {0x9E3779B9, 0xBB67AE85};

/// Names a family of independent random blocks, one for each neuron and counter.
struct RandomKey {
  std::uint64_t seed = 0;
  Purpose purpose = Purpose::neuron_parameter;
  std::uint32_t index = 0;
  std::uint32_t attempt = 0;       ///< Below 2^24. Gives further bits for the same neuron and counter.
  std::uint32_t first_neuron = 0;  ///< Philox gets the neuron less this.

  RandomKey with_attempt(std::uint32_t number) const { return {seed, purpose, index, number, first_neuron}; }
  RandomKey with_draws(const std::optional<Draws>& draws) const {
    if (!draws) return *this;
    return {draws->seed_in_run(seed), purpose, draws->stream, attempt, draws->first_neuron};
  }

  /// Philox's key and the last word of its counter, which is (counter, neuron, index, tag).
  std::uint64_t philox_key() const { return mix(seed); }
  std::uint32_t tag() const { return static_cast<std::uint32_t>(purpose) << 24 | attempt; }
};

using RandomBlock = std::array<std::uint32_t, 4>;

/// The definition. random-inl.hpp has the same for vectors. The tests compare both with Random123, which a
/// build does not need, because conda-forge lacks it.
RandomBlock random_block(const RandomKey& key, std::uint32_t neuron, std::uint32_t counter);

/// Half `half` (0 or 1) of a block as one number: its first word is the lower part.
inline std::uint64_t half_of(const RandomBlock& block, std::size_t half) {
  return block[2 * half] | std::uint64_t{block[2 * half + 1]} << 32;
}

/// Uniform strictly between 0 and 1, from the upper 52 bits.
inline double unit_interval(std::uint64_t bits) { return (static_cast<double>(bits >> 12) + 0.5) * 0x1p-52; }

}  // namespace spikemux::sim
