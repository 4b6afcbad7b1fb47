// Finds the sources that chose a target under fixed_outdegree, without drawing their other choices.
//
// With multapses, all connections are dealt out to the targets as fixed_total_number deals them, and a random
// permutation tells whose they are. Without, each source takes the first targets in a random order of its
// own, so a target must ask every source.
#pragma once

#include "simulator/model/members.hpp"
#include "simulator/numerics/permutation.hpp"

namespace spikemux::sim {

/// Scratch space for one thread. It is fastest for ascending targets.
class OutdegreeSources {
 public:
  /// Keeps `ends` by reference. It takes two attempts of each key.
  OutdegreeSources(const Projection& projection, const ProjectionEnds& ends, const RandomKey& count_key,
                   const RandomKey& source_key);

  /// Valid until the next call.
  std::span<const SourceId> of(SourceId target);

 private:
  /// Sources that each have the same number of targets to choose from. A rank is a position among those.
  class Group {
   public:
    Group(const Projection& projection, const Members& members, std::uint32_t choices,
          const RandomKey& count_key, const RandomKey& source_key);

    /// Appends those among the members at `positions` that chose `rank`, once for each time.
    void find(std::uint32_t rank, NeuronRange positions, std::vector<SourceId>& sources);

   private:
    /// Some ranks, and their stretch of all connections in the order of ranks.
    struct Share {
      NeuronRange ranks;
      std::uint64_t first = 0;
      std::uint64_t count = 0;
    };

    Share share_of(std::uint32_t rank);

    const Members& members_;
    std::uint64_t outdegree_;
    bool repeats_;
    RandomKey count_key_;
    Permutations permutations_;
    std::vector<Share> known_;  ///< The parts on the way to the last rank, and the upper ones beside them.
  };

  const ProjectionEnds& ends_;
  Group others_;
  Group avoiding_;
  std::vector<SourceId> sources_;
};

}  // namespace spikemux::sim
