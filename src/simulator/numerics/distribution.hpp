// Draws from a model's distributions. Each try turns one 32-bit word into a value, so a normal deviate has
// float32 precision and ends at the quantile 2^-33, 6.34 standard deviations out.
#pragma once

#include <span>

#include "simulator/numerics/columns.hpp"
#include "simulator/numerics/distribution_parameters.hpp"
#include "simulator/numerics/random.hpp"

namespace spikemux::sim {

inline constexpr double largest_deviate = 6.34;
/// Bounds that keep less would cost more than 10,000 draws a value.
inline constexpr double least_kept_share = 1e-4;
inline constexpr std::uint32_t max_tries = 1 << 20;

/// Each of these throws InputError if min and max leave so little that a million tries all miss. Of
/// `key`, a distribution with its own Draws takes only the seed, which must be the run's.
double draw(const Distribution& distribution, const RandomKey& key, SourceId neuron);
/// The same for many neurons, and much faster.
void draw(const Distribution& distribution, const RandomKey& key, std::span<const SourceId> neurons,
          std::span<double> values);
/// For a caller that has random words to spare: they serve for the first try, and `key` only for further
/// ones. An expression takes no words, but its `inputs`.
void draw(const Distribution& distribution, const RandomKey& key, const Sites& sites,
          const Column<std::uint32_t>& words, Column<double>& values,
          std::span<const Column<double>> inputs = {});

/// A standard normal deviate from the first word of each site's block.
void draw_normal(const RandomKey& key, const Sites& sites, Column<double>& values);

/// The four words of each site's block.
void random_words(const RandomKey& key, const Sites& sites, std::array<Column<std::uint32_t>, 4>& words);

/// No draw lies outside it.
ValueRange range_of(const Distribution& distribution);

/// The share of the tries that are not drawn again, within 1e-6 and with the same bits on every processor.
double share_of_good_tries(const Distribution& distribution);

/// A magnitude that 99.9% of the draws reach, but for those that are clipped to 0. 0 only if all draws are.
double small_magnitude_of(const Distribution& distribution);
/// One that 99.9% of the draws keep below, or infinity. An unbounded tail need not be provided for 2^16
/// times.
double large_magnitude_of(const Distribution& distribution);

}  // namespace spikemux::sim
