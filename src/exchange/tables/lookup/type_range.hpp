// The synapse types that a look-up is after.
#pragma once

#include <cstdint>

#include "spikemux/types.hpp"

namespace spikemux::tables {

struct TypeRange {
  SynapseType first = 0;
  SynapseType end = max_synapse_types;

  bool is_all() const { return first == 0 && end == max_synapse_types; }

  /// Narrows the places from `from` up to `to`, whose `type_at(place)` ascends, to those of these types.
  template <class TypeAt>
  void narrow(std::uint32_t& from, std::uint32_t& to, const TypeAt& type_at) const {
    const auto first_from = [&](SynapseType type) {
      std::uint32_t place = from;
      for (std::uint32_t length = to - from; length > 0; length /= 2)
        place += type_at(place + length / 2) < type ? length - length / 2 : 0;
      return place;
    };
    from = first_from(first);
    to = first_from(end);
  }
};

}  // namespace spikemux::tables
