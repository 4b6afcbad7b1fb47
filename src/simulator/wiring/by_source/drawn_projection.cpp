#include "simulator/wiring/by_source/drawn_projection.hpp"

#include <numeric>

#include "simulator/model/by_source.hpp"
#include "simulator/numerics/math.hpp"
#include "simulator/wiring/by_source/tile_drawer.hpp"
#include "simulator/wiring/kernels.hpp"
#include "simulator/wiring/total_number.hpp"

namespace spikemux::sim {
namespace {

/// So a source has fewer than 1024 candidates in a tile.
constexpr double highest_density = 2;

Interval delay_range_of(const Model& model, const Projection& projection) {
  const ProjectionBounds bounds = bounds_of(model, projection);
  return {bounds.min_delay, bounds.max_delay};
}

/// Finds the highest of the lowest so many marks. It only counts those below a floor.
struct MarkTally {
  /// Empty if there are too few, or if the next one is equal. Fewer than `wanted` must be below the floor.
  std::optional<std::uint32_t> highest_of(std::uint64_t wanted) {
    if (all < wanted) return {};
    const auto last = above.begin() + static_cast<std::ptrdiff_t>(wanted - below() - 1);
    std::ranges::nth_element(above, last);
    return std::find(last + 1, above.end(), *last) == above.end() ? std::optional(*last) : std::nullopt;
  }
  std::uint64_t below() const { return all - above.size(); }

  std::uint64_t all = 0;
  std::vector<std::uint32_t> above;
};

/// One for each target, or one for all.
std::vector<MarkTally> tally_marks(const DrawnProjection& drawn, const TargetTile& tile, bool by_target,
                                   std::uint32_t floor, TileDrawer& drawer) {
  std::vector<MarkTally> tallies(by_target ? tile.targets.size : 1);
  std::array<std::uint32_t, Candidates::no_target + 1> counts = {};
  Column<std::uint32_t> high;
  drawer.draw_all(drawn, tile, Detail::sources, [&](const TargetTile&, Candidates& batch) {
    tallies.front().all += batch.synapses;
    if (by_target) {
      for (const std::uint32_t target : std::span(batch.targets).first(batch.size)) ++counts[target];
    }
    for (const std::uint32_t i : std::span(high).first(batch.list_marks_from(floor, high))) {
      if (batch.targets[i] != Candidates::no_target)
        tallies[by_target ? batch.targets[i] : 0].above.push_back(batch.marks[i]);
    }
  });
  for (std::size_t target = 0; by_target && target < tallies.size(); ++target)
    tallies[target].all = counts[target];
  return tallies;
}

}  // namespace

DrawnProjection::DrawnProjection(const Model& model, const Projection& projection)
    : projection_(projection),
      count_key_(wiring_key(model, projection, Purpose::connection_count)),
      generator_(wiring_key(model, projection, Purpose::connection), projection.targets.first),
      weights_(projection.weight, 1, 0, range_of(projection.weight)),
      delay_range_(delay_range_of(model, projection)),
      delays_(projection.delay_ms, 1 / model.step_ms, 0.5 - delay_range_.first,
              {0, delay_range_.steps() - 1.0}) {}

std::vector<const TargetTile*> DrawnProjection::tiles_in(NeuronRange range, TileDrawer& drawer) const {
  const NeuronRange all = projection_.targets;
  std::vector<const TargetTile*> tiles;
  for (SourceId next = std::max(range.first, all.first); range.contains(next) && all.contains(next);) {
    // Twins, which count their targets from different neurons, get the same tiles.
    const std::uint32_t before = (next - count_key_.first_neuron) % TargetTile::width;
    const SourceId first = next - std::min(before, next - all.first);
    next += std::min(TargetTile::width - before, all.first + all.size - next);
    std::unique_lock lock(mutex_);
    if (!tiles_.contains(first)) {
      lock.unlock();
      TargetTile tile = make_tile({first, next - first}, drawer);
      lock.lock();
      tiles_.try_emplace(first, std::move(tile));
    }
    tiles.push_back(&tiles_.at(first));
  }
  return tiles;
}

double DrawnProjection::candidate_density(std::uint32_t tile_size) const {
  const double pool = projection_.sources.size - (projection_.allow_autapses ? 0 : 1);
  const auto count = static_cast<double>(projection_.count);
  double density = projection_.probability;
  // With these margins, about one tile in a hundred needs a second attempt.
  if (projection_.rule == Rule::fixed_indegree) density = (count + 4 * std::sqrt(count) + 6) / pool;
  if (projection_.rule == Rule::fixed_total_number) {
    const double mean = count / projection_.targets.size * tile_size;
    density = (mean + 4 * std::sqrt(mean) + 6) / tile_size / pool;
  }
  if (!may_repeat_pairs(projection_)) density = density < 1 ? -math::log1p(-density) : infinity;
  return std::min(density, highest_density);
}

TargetTile DrawnProjection::make_tile(NeuronRange targets, TileDrawer& drawer) const {
  std::unique_lock lock(mutex_);
  const double mean = candidate_density(targets.size) * std::bit_ceil(targets.size);
  const CountTable& counts = counts_.try_emplace(targets.size, mean).first->second;
  lock.unlock();
  for (std::uint32_t attempt = 0;; ++attempt) {
    TargetTile tile = {targets, (targets.first - count_key_.first_neuron) / TargetTile::width, attempt,
                       &counts};
    if (find_marks(tile, drawer)) return tile;
  }
}

std::uint64_t DrawnProjection::total_number_onto(NeuronRange targets) const {
  std::vector<SourceId> neurons(targets.size);
  std::iota(neurons.begin(), neurons.end(), targets.first);
  std::vector<std::uint64_t> indegrees(targets.size);
  draw_indegrees(projection_, count_key_, neurons, indegrees);
  return std::reduce(indegrees.begin(), indegrees.end());
}

bool DrawnProjection::find_marks(TargetTile& tile, TileDrawer& drawer) const {
  if (projection_.rule == Rule::pairwise_bernoulli) {
    tile.synapses = tally_marks(*this, tile, false, TargetTile::any_mark, drawer).front().all;
    return true;
  }
  const bool by_target = projection_.rule == Rule::fixed_indegree;
  const std::uint64_t wanted = by_target ? projection_.count : total_number_onto(tile.targets);
  if (wanted == 0) return true;

  // The floor changes only the speed.
  const double expected =
      tile.counts->mean() * projection_.sources.size / tile.places() * (by_target ? 1 : tile.targets.size);
  const double few = static_cast<double>(wanted) - 4.5 * std::sqrt(static_cast<double>(wanted));
  const auto floor = static_cast<std::uint32_t>(std::clamp(few / expected, 0.0, 1.0) * TargetTile::any_mark);
  std::vector<MarkTally> tallies = tally_marks(*this, tile, by_target, floor, drawer);
  if (std::ranges::any_of(tallies, [&](const MarkTally& each) { return each.below() >= wanted; }))
    tallies = tally_marks(*this, tile, by_target, 0, drawer);

  std::vector<std::uint32_t> marks;
  for (MarkTally& tally : tallies) {
    const std::optional<std::uint32_t> highest = tally.highest_of(wanted);
    if (!highest) return false;
    marks.push_back(*highest);
  }
  tile.synapses = wanted * marks.size();
  tile.sure_mark = std::ranges::min(marks);
  marks.resize(by_target ? tile.places() : 0);
  tile.highest_marks = std::move(marks);
  return true;
}

}  // namespace spikemux::sim
