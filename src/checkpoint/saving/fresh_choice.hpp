// Which slices a save stores on the own disk alone. journal/two-levels-of-slices.md has the reasons.
#pragma once

#include "checkpoint/files/chain.hpp"
#include "checkpoint/saving/slice_sizes.hpp"

namespace spikemux::checkpoint {

/// In steps, at `step`, over all replayable state. Only the links that have copies count, unless
/// `with_fresh`.
double mean_age(const Chain& chain, const SliceSizes& sizes, Step step, bool with_fresh);

/// See SliceSizes for widths.
struct FreshLimits {
  double mean_age = 0;
  double least_width = 0;
  double most_width = 0;
};

/// None while the mean age is within its limit. Otherwise the oldest slices, as few as bring it there.
Slices choose_fresh_slices(const Chain& chain, const SliceSizes& sizes, Step step, const FreshLimits& limits);

}  // namespace spikemux::checkpoint
