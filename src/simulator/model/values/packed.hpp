// A long array of numbers as one string, "packed:WIDTH:BASE64". The TOML parser would take microseconds and a
// hundred bytes for each number of an array.
#pragma once

#include <vector>

#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

inline constexpr std::string_view packed_prefix = "packed:";

inline bool is_packed(const toml::node& node) {
  return node.is_string() && node.as_string()->get().starts_with(packed_prefix);
}
inline bool is_long_array(const toml::node& node) { return node.is_array() || is_packed(node); }

/// Of an array, a packed one, or a single number. They may be infinite, but are not NaN.
std::vector<double> read_long_array(const Field& field);

}  // namespace spikemux::sim
