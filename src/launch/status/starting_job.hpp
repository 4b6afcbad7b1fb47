// Shows a command that has yet to enter its folder, as while MPI starts or the model is checked. The sign is
// a lock, so it changes no file and ends with its process. It lies on the report, if there is one: a lost
// node keeps its locks for minutes, and a later command's report is another file.
#pragma once

#include <future>
#include <optional>

#include "base/descriptor.hpp"
#include "launch/status/status_file.hpp"

namespace spikemux::launch {

/// `state` is building or waiting. The sign lasts as long as the result. Never fails.
Descriptor show_starting_job(const Path& folder, State state);
/// Another thread gives the sign, since the disk may hang, and nothing waits for that thread.
std::future<Descriptor> show_starting_job_soon(const Path& folder, State state);

std::optional<State> state_of_starting_job(const Path& folder);

}  // namespace spikemux::launch
