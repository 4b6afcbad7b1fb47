// Makes the sum of a neuron's inputs independent of their order.
//
// An effective weight is a float32 that is a multiple of a power of two, the quantum. Doubles add such
// numbers exactly up to 2^53 quanta. Excitation and inhibition are summed apart, so a sum only grows, and
// its last value shows whether it ever left that range. The grid depends on the model alone.
#pragma once

#include <cmath>

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// Part of the stored digest: checkpoints of another version are refused, so raising it needs a migration.
inline constexpr std::uint32_t numerics_version = 1;
inline constexpr std::uint32_t max_multiplicity = 1 << 24;

class InputGrid {
 public:
  /// Throws InputError if the weights span more than even a wide grid holds.
  explicit InputGrid(const Model& model);

  /// Whether the weights span so much that a sum needs two doubles, coarse and fine, to keep float32
  /// precision. Each is summed exactly on its own; the neuron gets coarse + fine.
  bool wide() const { return fine_ != coarse_; }
  double limit() const { return coarse_ * 0x1p53; }
  double quantum() const { return fine_; }

  /// Rounds to float32, then to the nearest multiple of the quantum, but never to zero. NaN becomes
  /// infinity, which is past the limit.
  float effective(double weight) const;
  /// For a wide grid: the coarse part of an effective weight, towards zero. The rest is the fine part.
  double coarse_part(float weight) const {
    const double quanta = weight / coarse_;  // cut off by a cast, since std::trunc would be a call
    return std::abs(quanta) < 0x1p52 ? static_cast<double>(static_cast<std::int64_t>(quanta)) * coarse_
                                     : weight;
  }
  /// For a wide grid: what the neuron gets. The fine parts of a sum have one sign, too, so their last value
  /// shows whether they stayed exact. If not, the total is NaN, which is not within the limit.
  double total(double coarse, double fine) const {
    return std::abs(fine) < fine_ * 0x1p53 ? coarse + fine : std::numeric_limits<double>::quiet_NaN();
  }

  /// effective() for arrays, with vector instructions.
  void round(std::span<const float> weights, double factor, float* effective) const;  ///< Of factor * weight.
  void round(std::span<const double> weights, float* effective) const;

 private:
  double coarse_ = 1;
  double fine_ = 1;
};

/// Tells the user what NeuronGroup::update() found: `where` holds the step and the neuron.
std::string overflow_message(const Model& model, Spike where);

/// One delivery's term in the audit's digest. `weight` is the effective one, also for a parrot.
inline Digest delivery_digest(SourceId source, SourceId target, SynapseType type, Step arrival,
                              float weight) {
  const Digest pair = mix(std::uint64_t{source} << 32 | target);
  return mix(mix(pair + (std::uint64_t{type} << 32 | arrival)) + std::bit_cast<std::uint32_t>(weight + 0.0F));
}

}  // namespace spikemux::sim
