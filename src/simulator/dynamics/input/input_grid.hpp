// A model's SumGrid, which makes the sum of a neuron's inputs independent of their order.
//
// An effective weight is a float32 that is a multiple of the grid's quantum. That suits the model's static
// weights. No bound is known for what a plastic synapse delivers, so for those it is the smallest normal
// float32. Excitation and inhibition are summed apart. The grid depends on the model alone.
//
// The *plain* grid follows from the usual sizes of the initial weights. Where learned weights may leave its
// range, or a rare static weight may have finer digits, the sums get other planes. A total does not depend on
// the planes, and a checkpoint fits any.
#pragma once

#include <array>
#include <bit>
#include <cmath>

#include "simulator/dynamics/input/counted_weights.hpp"
#include "simulator/model/model.hpp"
#include "spikemux/row.hpp"
#include "spikemux/sum_grid.hpp"

namespace spikemux::sim {

/// Part of the stored digest: checkpoints of another version are refused, so raising it needs a migration.
inline constexpr std::uint32_t numerics_version = 1;
inline constexpr std::uint32_t max_multiplicity = 1 << 24;

class InputGrid {
 public:
  enum class Extent : std::uint8_t { plain, whole };

  /// Throws InputError if the weights are too large.
  explicit InputGrid(const Model& model, Extent extent = Extent::whole);

  std::size_t planes() const { return sums_.planes(); }
  std::span<const double> quanta() const { return sums_.quanta(); }  ///< By plane.
  /// Whether sums have digits below the smallest normal float32.
  bool has_tiny_planes() const { return std::ilogb(sums_.quanta().back()) < SumGrid::finest_quantum; }
  double limit() const { return sums_.limit(); }
  bool is_exact(std::size_t plane, double sum) const {
    return std::abs(sum) < sums_.quanta()[plane] * 0x1p53;
  }
  double quantum() const { return float_quantum_; }
  /// A power of two of which all that is delivered is a multiple below 2^29, or 0 if there is none. Sums can
  /// then be counted in 32 bits, with few carries.
  double unit() const { return unit_; }

  /// Rounds to float32, then to the nearest multiple of the quantum, but never to zero. NaN becomes
  /// infinity, which is past the limit.
  float effective(double weight) const;
  /// effective() for arrays, with vector instructions.
  void round(std::span<const float> weights, double factor, float* effective) const;  ///< Of factor * weight.
  /// The same for what plastic synapses deliver ...
  float effective_plastic(double weight) const;
  /// ... and that in place, for the synapses of rows that each have a factor.
  void round_plastic(float* weights, std::span<const RowSpike> rows, std::span<const double> factors) const;
  void round_plastic(std::span<float> weights) const;

  /// Whether the type's synapses deliver the weights that stay doubles (see given_weights.hpp) as such. If
  /// not, they deliver effective weights, and add_up() makes up for the difference.
  bool has_doubles(SynapseType type) const { return has_doubles_[type]; }
  bool has_doubles() const { return has_any_doubles_; }
  /// What effective() is for the others: rounds to the last plane's quantum, which is fine enough for the
  /// given ones.
  double effective_double(double weight) const { return sums_.round(weight); }

  /// For synapses whose `given` double has a bit set, effective_double() of factor * value; for the others,
  /// `effective`.
  void round_doubles(std::span<const double> given, const double* values, double factor,
                     const float* effective, double* weights) const;

  /// Adds an effective weight, or some of its digits, to a sum whose planes lie `stride` apart.
  void add(double weight, double* sum, std::size_t stride) const { sums_.add(weight, sum, stride); }

  /// The same for many, each into its cell of `sums`, but only into the usual_planes(). The weights keep
  /// their smaller digits. False if there are none.
  bool add_to_usual_planes(std::span<double> weights, const std::uint32_t* cells, double* sums,
                           std::size_t stride) const;

  const SumGrid& sums() const { return sums_; }
  const SumGrid& plain() const { return plain_; }  ///< Checkpoints name its planes.
  bool is_plain() const { return std::ranges::equal(sums_.quanta(), plain_.quanta()); }

  /// Whether all sums need add_up(). If not, one without digits in a further plane is its own total.
  bool adds_up_all() const { return has_any_doubles_ || !exact_targets_.empty(); }
  /// Those that hold nearly all sums: a float32 fits one, and a double takes two.
  std::size_t usual_planes() const { return adds_up_all() ? std::min<std::size_t>(planes(), 2) : 1; }
  /// Turns one step's sums for some ascending neurons into what those get, in the first plane, and zeroes the
  /// other planes. A sum that is not exact ends up past the limit. A jump by given weights is all in
  /// `excitatory`, and `rests`, if given, gets what its rounding has left out. Only the first `used` planes
  /// may have digits.
  void add_up(std::span<const SourceId> neurons, double* excitatory, double* inhibitory, std::size_t stride,
              std::size_t used, double* rests = nullptr) const;

 private:
  /// A population whose potentials jump by given weights. Its two signs are added before any rounding.
  struct ExactTarget {
    NeuronRange neurons;
    CountedWeights counted = {};  ///< Used if there is one plane.
  };

  void provide_for_doubles(const Model& model);
  void refine_to(int quantum, const Model& model);
  void widen_for(double sum);

  SumGrid sums_;
  SumGrid plain_;
  double float_quantum_ = 1;
  double plastic_quantum_ = 1;
  double unit_ = 0;
  bool has_any_doubles_ = false;
  std::vector<bool> has_doubles_;           // by type
  std::vector<ExactTarget> exact_targets_;  // ascending
};

/// The leading 24 bits of a number, which a float32 holds exactly.
inline float leading_part(double number) {
  constexpr std::uint64_t dropped_bits = (std::uint64_t{1} << 29) - 1;
  return static_cast<float>(std::bit_cast<double>(std::bit_cast<std::uint64_t>(number) & ~dropped_bits));
}

/// Tells the user what NeuronGroup::update() found: `where` holds the step and the neuron.
std::string overflow_message(const Model& model, Spike where);

/// One delivery's term in the audit's digest. `weight` is the effective float32, also for a parrot.
inline Digest delivery_digest(SourceId source, SourceId target, SynapseType type, Step arrival,
                              float weight) {
  const Digest pair = mix(std::uint64_t{source} << 32 | target);
  return mix(mix(pair + (std::uint64_t{type} << 32 | arrival)) + std::bit_cast<std::uint32_t>(weight + 0.0F));
}

}  // namespace spikemux::sim
