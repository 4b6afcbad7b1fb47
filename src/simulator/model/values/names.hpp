// Helps with a name that is not among the known ones.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace spikemux::sim {

using Names = std::vector<std::string_view>;

/// Says that `name` is no known `kind` (such as "key"), or that it is a feature of NEST that is not
/// supported, and what could stand in its place.
std::string describe_unknown(std::string_view kind, std::string_view name, const Names& known);

/// In quotes, cut to a length that suits a message, and with control characters made visible.
std::string in_quotes(std::string_view text);

}  // namespace spikemux::sim
