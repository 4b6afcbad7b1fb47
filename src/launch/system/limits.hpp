// How much of this machine a process may use, with its control groups' limits.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace spikemux::launch {

/// The cores on which this thread's new threads may run, ascending; see CoreSet.
std::vector<unsigned> allowed_cores();

/// How many of those cores the process can keep busy at once. `root` is where /proc and /sys are found.
unsigned usable_core_count(const std::filesystem::path& root = "/");

std::uint64_t usable_memory_bytes(const std::filesystem::path& root = "/");

std::uint64_t peak_rss_bytes();

}  // namespace spikemux::launch
