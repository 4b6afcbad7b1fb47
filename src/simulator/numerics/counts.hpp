// Random counts. Each uses the blocks of (key, site) from counter 0 upwards.
#pragma once

#include <span>

#include "simulator/numerics/random.hpp"

namespace spikemux::sim {

/// `draws` items are taken from `total`, of which `marked` are marked. All are at most 2^62.
struct Urn {
  std::uint64_t draws = 0;
  std::uint64_t marked = 0;
  std::uint64_t total = 1;
};

/// In constant expected time: how many of the draws are marked, if each item is put back ...
std::uint64_t draw_binomial(const Urn& urn, const RandomKey& key, std::uint32_t site);
/// ... and if none is.
std::uint64_t draw_hypergeometric(const Urn& urn, const RandomKey& key, std::uint32_t site);

/// The ones among `flips` random bits. Its time grows with them, but it is the fastest way for thousands.
std::uint64_t count_heads(std::uint64_t flips, const RandomKey& key, std::uint32_t site);

/// `items` lie at the 2^levels sites from `first` on. At each halving of the sites, count_heads() at the
/// upper half's first site tells how many lie in the lower half.
struct Halving {
  static constexpr std::uint64_t most_items = 127;  // that one random block decides

  std::uint64_t items = 0;
  std::uint32_t first = 0;
  int levels = 0;
};

/// How many items lie at each of `sites`, with vector instructions.
void halve(const Halving& halving, const RandomKey& key, std::span<const std::uint32_t> sites,
           std::span<std::uint64_t> items);

}  // namespace spikemux::sim
