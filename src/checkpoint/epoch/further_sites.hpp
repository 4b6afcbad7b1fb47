// Finds the few sites that a file needs beside those that it has.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "spikemux/machines.hpp"

namespace spikemux::checkpoint {

/// Whether a file is safe on these sites. A further site never makes it unsafe.
using SitesRule = std::function<bool(std::span<const Machine>)>;

/// The fewest of the `candidates` with which the `held` sites pass the `rule`, if up to two do, and otherwise
/// a set without a needless one. Earlier candidates are preferred. Nothing if even all would not do.
std::optional<std::vector<Machine>> further_sites(std::span<const Machine> held,
                                                  std::vector<Machine> candidates, const SitesRule& rule);

}  // namespace spikemux::checkpoint
