// The witnesses that the program knows: a folder, `etcd://HOST:PORT,.../PREFIX`, and `etcds://` with TLS.
#pragma once

#include "spikemux/witness.hpp"

namespace spikemux::launch {

/// It does not block, since only the witness's calls reach out.
using WitnessOpener = decltype(WitnessOptions::open);

/// Throws InputError. It judges only the text, and whether libcurl is there if that is needed.
void check_witness_address(const std::string& address);

/// For a command whose own --witness is `named`, which may be empty. Only that address, and the members in
/// ETCDCTL_ENDPOINTS, get the user's password. So `named` must never come from a file.
WitnessOpener witness_opener(const std::string& named);

/// Whether a later command must name this address again, to log in there.
bool gets_password(const std::string& address);

}  // namespace spikemux::launch
