// The run's secret, and ids from the system's randomness.
#pragma once

#include "spikemux/digest.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::launch {

/// Never 0.
std::uint64_t random_id();

Bytes random_secret();

/// The file's bytes, without the white space at their end. Throws InputError if they are too few to withstand
/// guessing, or if every user can read them.
Bytes read_secret(const Path& file);

/// For places that every user can see. So few bits cannot confirm a guessed secret.
inline Digest few_bits_of(ByteView secret) { return checksum(secret) & 0xffff; }

/// Judges by the file's permissions and those of all folders above it.
bool is_readable_by_all(const Path& file);

}  // namespace spikemux::launch
