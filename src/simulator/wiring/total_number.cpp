#include "simulator/wiring/total_number.hpp"

#include <bit>

#include "simulator/numerics/counts.hpp"
#include "simulator/wiring/pools.hpp"

namespace spikemux::sim {
namespace {

/// Its targets are numbered on from the first one, as if there were no gaps.
struct SplitTree {
  const Projection& projection;
  const RandomKey& key;

  std::uint64_t pairs_in(NeuronRange range) const {
    return pairs_onto(projection, range.first - projection.targets.first, range.size);
  }

  /// Vectors take every target through all further splits, which must be even. They cannot skip an empty
  /// range, so they lose where nearly all targets get nothing.
  bool suits_vectors(NeuronRange range, std::uint64_t count, std::size_t targets) const {
    constexpr std::uint64_t most_targets_per_connection = 8;
    if (count > Halving::most_items || targets > most_targets_per_connection * count) return false;
    const std::uint64_t pairs = pairs_in(range);
    return projection.allow_multapses && std::has_single_bit(range.size) && pairs > 0 &&
           pairs % range.size == 0;
  }

  /// `range` has `count` connections, and holds `targets`.
  void descend(NeuronRange range, std::uint64_t count, std::span<const SourceId> targets,
               std::span<std::uint64_t> indegrees) const {
    if (targets.empty()) return;
    if (count == 0 || range.size == 1) {
      std::fill(indegrees.begin(), indegrees.end(), count);
      return;
    }
    if (suits_vectors(range, count, targets.size()))
      return halve({count, range.first, std::countr_zero(range.size)}, key, targets, indegrees);
    // With a power of two on the left, nearly all splits are even, and those are the cheapest to draw.
    const NeuronRange left = {range.first, std::bit_floor(range.size - 1)};
    const NeuronRange right = {left.first + left.size, range.size - left.size};
    const Urn urn = {count, pairs_in(left), pairs_in(range)};
    const std::uint64_t left_count = projection.allow_multapses ? draw_binomial(urn, key, right.first)
                                                                : draw_hypergeometric(urn, key, right.first);
    const auto cut = static_cast<std::size_t>(std::lower_bound(targets.begin(), targets.end(), right.first) -
                                              targets.begin());
    descend(left, left_count, targets.first(cut), indegrees.first(cut));
    descend(right, count - left_count, targets.subspan(cut), indegrees.subspan(cut));
  }
};

}  // namespace

void draw_indegrees(const Projection& projection, const RandomKey& key, std::span<const SourceId> targets,
                    std::span<std::uint64_t> indegrees) {
  const NeuronRange all = {projection.targets.first, target_count(projection)};
  std::vector<SourceId> closed_up;
  if (projection.gaps) {
    for (const SourceId target : targets) closed_up.push_back(all.first + target_index(projection, target));
    targets = closed_up;
  }
  SplitTree{projection, key}.descend(all, projection.count, targets, indegrees);
}

}  // namespace spikemux::sim
