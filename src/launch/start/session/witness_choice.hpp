// Where a command lets run() look for the run's witness.
#pragma once

#include "launch/folder/files/manifest.hpp"
#include "launch/start/session/request.hpp"
#include "spikemux/record.hpp"
#include "spikemux/witness.hpp"

namespace spikemux::launch {

/// A pointer may name a later witness than a branch's origin does. No other machine can rule that out.
struct UnreadPointer : InputError {
  using InputError::InputError;
};

/// Without the user's word and the machine's memory, which change while the command goes on. `stored` is the
/// witness that the folder names. Throws InputError for a bad address.
WitnessOptions witness_options(const Request& request, const Manifest& run, const Settings& settings,
                               const std::string& stored);

/// The one that the origin's `steps` name, unless a pointer is newer than they are.
std::optional<WitnessName> witness_of_origin(const Request& request, const Path& folder, const Manifest& run,
                                             const StoredSteps& steps);

}  // namespace spikemux::launch
