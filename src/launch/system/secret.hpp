// The run's secret, and ids from the system's randomness.
#pragma once

#include <set>

#include "base/secrets.hpp"
#include "spikemux/digest.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Never 0.
std::uint64_t random_id();

Bytes random_secret();

/// The file's bytes, without the white space at their end. Throws InputError if they are too few to withstand
/// guessing, or if every user can read them.
Bytes read_secret(const Path& file);

Digest trace_of_secret_file(const Path& file);
/// What shows that a secret is not new: its text, or its file, which old machines may read again.
std::set<Digest> traces_of_secret(ByteView secret, const Path& file);

/// Judges by the file's permissions and those of all folders above it.
bool is_readable_by_all(const Path& file);

}  // namespace spikemux::launch
