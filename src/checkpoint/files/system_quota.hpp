// Asks the system for disk quotas, of which a disk's free room says nothing.
#pragma once

#include <cstdint>
#include <filesystem>

namespace spikemux {

/// The least that the user's and the group's quota have left for new files in `folder`. The largest number if
/// the system tells of none, as for a network file system, or before Linux 5.14.
std::uint64_t room_in_quotas(const std::filesystem::path& folder);

}  // namespace spikemux
