// What all disks together hold of each part of a checkpoint.
#pragma once

#include <algorithm>
#include <limits>

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/epoch/site_set.hpp"

namespace spikemux::checkpoint {

struct Holding {
  static constexpr std::uint32_t none = std::numeric_limits<std::uint32_t>::max();
  std::uint32_t supplier = none;  ///< 0 if the part is at hand for the rank that wrote it, else 1 + a rank.
  std::uint32_t must_send = 1;    ///< 0 if most of the part's sources are the supplier's own.
  SiteSet sites = {};
  std::uint32_t own_files = 0;
  Step tail_after = 0;
  Step first_logged = 0;  ///< 0 for a whole part.
  std::uint32_t links = 0;

  void merge(const Holding& other) {
    if (std::pair(other.must_send, other.supplier) < std::pair(must_send, supplier)) {
      must_send = other.must_send;
      supplier = other.supplier;
    }
    for (const Machine site : other.sites.all()) sites.add(site);
    own_files += other.own_files;
    tail_after = std::max(tail_after, other.tail_after);
    first_logged = std::max(first_logged, other.first_logged);
    links = std::max(links, other.links);
  }
  friend bool operator==(const Holding&, const Holding&) = default;
};

/// Collective. By part. Its messages grow only with the parts that lie otherwise than their neighbours.
std::vector<Holding> merge_over_processes(const Context& context, const std::vector<Holding>& own);

}  // namespace spikemux::checkpoint
