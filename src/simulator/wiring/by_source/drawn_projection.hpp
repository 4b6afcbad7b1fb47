// A projection whose synapses follow from their source, so that they can be drawn again at each spike.
//
// The targets are cut into *tiles* at every 256th neuron. A source has a Poisson number of *candidates* in a
// tile. Each has one random block, whose words give its target, its *mark*, its weight and its delay. One is
// void if it is a banned autapse, or repeats a pair that may not be repeated. The others become synapses:
//
//   pairwise_bernoulli   all of them;
//   fixed_indegree       each target's with the lowest marks, as many as it needs;
//   fixed_total_number   each tile's with the lowest marks, as many as total_number.hpp gives its targets.
//
// All pairs have the same chances, so these are the rules' exact distributions. Only the highest mark that
// counts has to be kept. A tile with too few candidates, or with a tie there, makes another *attempt*.
//
//   block of counts    = generator(source, all bits set, tile / 4, attempt), with a word for each tile
//   block of candidate = generator(source, nth + 1024 * try, tile, attempt)
//
// Sources count from the projection's first. A weight or delay outside its bounds takes the next try's word.
#pragma once

#include <bit>
#include <map>
#include <mutex>

#include "simulator/model/model.hpp"
#include "simulator/wiring/by_source/count_table.hpp"
#include "simulator/wiring/by_source/generator.hpp"
#include "simulator/wiring/by_source/value_law.hpp"

namespace spikemux::sim {

class TileDrawer;

struct TargetTile {
  static constexpr std::uint32_t width = 256;
  static constexpr std::uint32_t any_mark = ~0U;

  /// Candidates spread over so many places, of which those past the targets are void.
  std::uint32_t places() const { return std::bit_ceil(targets.size); }

  NeuronRange targets;
  std::uint32_t number = 0;
  std::uint32_t attempt = 0;
  const CountTable* counts = nullptr;
  std::uint32_t sure_mark = any_mark;             ///< Up to this, marks count for every target.
  std::vector<std::uint32_t> highest_marks = {};  ///< By place. Empty if no higher ones count.
  std::uint64_t synapses = 0;
};

class DrawnProjection {
 public:
  /// Keeps `projection` by reference.
  DrawnProjection(const Model& model, const Projection& projection);

  const Projection& projection() const { return projection_; }
  const AesGenerator& generator() const { return generator_; }
  const ValueLaw& weights() const { return weights_; }
  Interval delay_range() const { return delay_range_; }
  /// The whole part of a value is what the delay has above the shortest.
  const ValueLaw& delays() const { return delays_; }

  /// Those with targets in `range`, ascending. The first call for a tile draws all of its candidates. Several
  /// threads may call it at once.
  std::vector<const TargetTile*> tiles_in(NeuronRange range, TileDrawer& drawer) const;

 private:
  /// The mean for one pair.
  double candidate_density(std::uint32_t tile_size) const;
  TargetTile make_tile(NeuronRange targets, TileDrawer& drawer) const;
  /// Sets the marks of a tile that has none yet, and its synapses. False if the attempt fails.
  bool find_marks(TargetTile& tile, TileDrawer& drawer) const;
  std::uint64_t total_number_onto(NeuronRange targets) const;

  const Projection& projection_;
  RandomKey count_key_;
  AesGenerator generator_;
  ValueLaw weights_;
  Interval delay_range_;
  ValueLaw delays_;

  mutable std::mutex mutex_;
  mutable std::map<std::uint32_t, CountTable> counts_;  // by a tile's size
  mutable std::map<SourceId, TargetTile> tiles_;        // by first target
};

}  // namespace spikemux::sim
