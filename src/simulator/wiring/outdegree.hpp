// Finds the sources that chose a target under fixed_outdegree, without drawing their other choices.
//
// With multapses, all connections are dealt out to the targets as fixed_total_number deals them, and a random
// permutation tells whose they are. Without, each source takes the first targets in a random order of its
// own, so a target must ask every source. If hardly any would say yes, their choices are drawn once and kept,
// which gives the same connections.
#pragma once

#include "simulator/model/members.hpp"
#include "simulator/numerics/permutation.hpp"

namespace spikemux::sim {

/// What all threads share of one projection.
struct OutdegreeTable {
  OutdegreeTable(const Model& model, const Projection& projection,
                 const std::function<bool(SourceId)>& wanted);

  std::shared_ptr<const ProjectionEnds> ends;
  std::vector<std::size_t> first_kept;  ///< For each target, and one more. Empty if nothing is kept.
  std::vector<SourceId> kept;           ///< The sources of the wanted targets.
};

/// Scratch space for one thread. It is fastest for ascending targets.
class OutdegreeSources {
 public:
  /// Keeps `table` by reference.
  OutdegreeSources(const Model& model, const Projection& projection, const OutdegreeTable& table);

  /// Valid until the next call.
  std::span<const SourceId> of(SourceId target);

  /// Without multapses: calls `take(source, target's position)` for every connection.
  template <class Take>
  void for_each_choice(const Take& take) const;

 private:
  /// Sources that each have the same number of targets to choose from. A rank is a position among those.
  class Group {
   public:
    /// Its `number` keys its draws.
    Group(const Model& model, const Projection& projection, const Members& members, std::uint32_t choices,
          std::uint32_t number);

    /// Appends those among the members at `positions` that chose `rank`, once for each time.
    void find(std::uint32_t rank, NeuronRange positions, std::vector<SourceId>& sources);
    /// Calls `take(source, rank)`.
    template <class Take>
    void for_each_choice(const Take& take) const;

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

  const OutdegreeTable& table_;
  const ProjectionEnds& ends_;
  Group others_;
  Group avoiding_;
  std::vector<SourceId> sources_;
};

}  // namespace spikemux::sim
