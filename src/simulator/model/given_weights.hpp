// Which weights stay doubles. All others are rounded to float32.
//
// A user may give a weight that just reaches a threshold, so one that makes a potential jump must arrive as
// that very number, or as the double that a plastic synapse makes of it. Learning can also grow a weight that
// is too small for float32 to any size.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

/// What a synapse makes of a drawn or given weight. -0 is a spelling of 0: learning never makes one, and so
/// no result depends on whether a term of 0 is added or left out. The draws keep it, since stored digests
/// hold their bits.
inline double first_weight(double weight) { return weight + 0.0; }

/// Throws InputError if the type's rule has no weights of that sign.
void check_sign(const SynapseTypeSpec& type, std::string_view origin, double weight);

/// A weight that stays a double, in a list whose other entries have no bit set.
inline double listed_double(double weight) { return weight == 0 ? -0.0 : weight; }

/// Whether a weight moves the potential of the population's neurons at once.
inline bool jumps(const Population& population) {
  return population.model->weight_effect == WeightEffect::potential;
}

/// Whether even the largest of a projection's doubles onto a potential has digits below the smallest normal
/// float32. Not so the tail of a kernel, for which further planes would take several times the memory.
bool has_only_tiny_jumps(const Population& target, const std::array<GivenWeights, 2>& signs);

/// Whether a weight that was given as a number, for a synapse of `type` onto `target`, stays a double.
bool stays_double(const Model& model, SynapseType type, const Population& target, double weight);

/// Counts such weights in a projection's `given` and `given_onto`.
class GivenWeightCounter {
 public:
  GivenWeightCounter(const Model& model, Projection& projection) : model_(model), projection_(projection) {}

  void add(std::size_t target_population, double weight);

 private:
  const Model& model_;
  Projection& projection_;
  // An edge file's rows mostly lead to the population of the row before.
  std::size_t population_ = SIZE_MAX;
  std::array<GivenWeights, 2>* signs_ = nullptr;
};

/// Whether any of the projection's weights stays a double.
bool has_doubles(const Projection& projection);
/// The same for those onto the population at one position.
bool has_doubles_onto(const Projection& projection, std::size_t population);

}  // namespace spikemux::sim
