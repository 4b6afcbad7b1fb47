// On one disk the record is kept twice, which earlier releases did not do. Their folder is refused if it has
// no room for that, while they can still go on with it.
#pragma once

#include <optional>
#include <string>

#include "spikemux/digest.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Of the files below `folder` whose names end so.
std::uintmax_t bytes_in(const Path& folder, std::string_view ending = "");
/// The lesser of what the system tells and what the `budget` leaves. The largest number without either.
std::uintmax_t free_bytes(const Path& folder, std::optional<std::uint64_t> budget = {});

/// Equal for the machines that share the record of the run in `folder`. 0 if it has no file.
Digest record_identity(const Path& folder);

/// What the record's copy and the next save take. 0 if the copy is there.
std::uintmax_t room_for_copy(const Path& folder);
/// For the user. Empty if there is that room.
std::string shortage_for_copy(const Path& folder, std::optional<std::uint64_t> budget);

}  // namespace spikemux::launch
