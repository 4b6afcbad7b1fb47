// The witnesses that the program knows: a folder, `etcd://HOST:PORT,.../PREFIX`, and `etcds://` with TLS.
#pragma once

#include "spikemux/witness.hpp"

namespace spikemux::launch {

/// Throws InputError. It judges only the text, and whether libcurl is there if that is needed.
void check_witness_address(const std::string& address);

/// For WitnessOptions::open. It does not block, since only the witness's calls reach out.
std::unique_ptr<Witness> open_witness(const std::string& address, std::uint64_t key);

}  // namespace spikemux::launch
