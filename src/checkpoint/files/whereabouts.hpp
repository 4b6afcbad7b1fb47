// What a mark stores of the places of its checkpoint.
#pragma once

#include <array>

#include "spikemux/bytes.hpp"
#include "spikemux/machines.hpp"

namespace spikemux::checkpoint {

/// Two sites that have a part, the lower one first.
using Holders = std::array<Machine, 2>;

struct Whereabouts {
  std::vector<std::string> sites = {};  ///< The names of their first machines. Empty on a single site.
  std::vector<Holders> parts = {};      ///< Of the saved checkpoint.

  /// Such as "a or c, and b or d": the sites that have these parts. Empty if it does not know.
  std::string name_holders(std::span<const Rank> of_parts) const;
  Bytes to_bytes() const;
  static Whereabouts from_bytes(ByteView bytes);
};

}  // namespace spikemux::checkpoint
