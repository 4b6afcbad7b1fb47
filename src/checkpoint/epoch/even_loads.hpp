// Moves copies from full machines to emptier ones, as far as a rule allows.
#pragma once

#include <functional>

#include "spikemux/machines.hpp"

namespace spikemux::checkpoint {

/// The machines that hold a machine's files: itself, and then those of the copies.
using Share = std::vector<Machine>;
using ShareRule = std::function<bool(std::span<const Machine>)>;

/// Relieves each machine that holds more than `room` files, the fullest first. A share changes only into one
/// that the rule `allows`. It is a search by single moves, which can miss the best placing.
void even_loads(std::span<Share> shares, Machine machines, std::size_t room, const ShareRule& allows,
                bool may_add_files);

}  // namespace spikemux::checkpoint
