// The sites that hold a part, in a fixed size so that it can be sent as its bytes.
#pragma once

#include <algorithm>
#include <array>

#include "spikemux/machines.hpp"

namespace spikemux::checkpoint {

/// Of more than four, as after folders were copied, it keeps the first four.
class SiteSet {
 public:
  static constexpr std::size_t capacity = 4;

  SiteSet() = default;
  explicit SiteSet(std::span<const Machine> sites) {
    for (const Machine site : sites) add(site);
  }

  void add(Machine site) {
    if (contains(site)) return;
    sites_.back() = std::min(sites_.back(), site);
    std::ranges::sort(sites_);
  }

  /// Ascending.
  std::span<const Machine> all() const { return {sites_.begin(), std::ranges::find(sites_, none)}; }
  bool contains(Machine site) const { return std::ranges::count(sites_, site) > 0; }
  friend bool operator==(const SiteSet&, const SiteSet&) = default;

 private:
  static constexpr Machine none = ~Machine{0};
  std::array<Machine, capacity> sites_ = {none, none, none, none};
};

}  // namespace spikemux::checkpoint
