// Forks processes that end with their parent.
#pragma once

#include <sys/types.h>

#include <functional>

namespace spikemux::launch {

/// `body` must end the child.
pid_t fork_child(const std::function<void()>& body);

/// Runs `job` in a child and waits for it, so that its memory never counts as this process's. What it throws
/// is thrown here as an InputError or an Error. No other thread may be running.
void run_in_child(const std::function<void()>& job);

}  // namespace spikemux::launch
