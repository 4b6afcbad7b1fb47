// Which slices a save stores on the own disk alone. journal/two-levels-of-slices.md has the reasons.
#pragma once

#include "checkpoint/files/chain.hpp"
#include "checkpoint/saving/slice_sizes.hpp"

namespace spikemux::checkpoint {

/// In steps, at `step`, over all replayable state. Only the links that have copies count, unless
/// `with_fresh`.
double mean_age(const Chain& chain, const SliceSizes& sizes, Step step, bool with_fresh);

/// See SliceSizes for widths.
/// Even the room for a few shortens a replay much, since they stand in for the oldest slices.
struct FreshRoom {
  int free_width = slice_count;  ///< Negative if the kept ones take too much.
  int fits_all = 1;  ///< Whether every slice can have one. It is sent as bytes, so it has no padding.
};

double width_of_fresh(const Chain& chain, const SliceSizes& sizes);
/// The oldest, until they have freed that width.
void drop_fresh_links(Chain& chain, const SliceSizes& sizes, double width);

struct FreshLimits {
  double mean_age = 0;
  double least_width = 0;
  double most_width = 0;
};

/// None while the mean age is within its limit. Otherwise the oldest slices, as few as bring it there.
Slices choose_fresh_slices(const Chain& chain, const SliceSizes& sizes, Step step, const FreshLimits& limits);

}  // namespace spikemux::checkpoint
