// The commands' answers on standard output.
#pragma once

#include <cstdio>

namespace spikemux::cli {

/// Use it in place of `stdout`, which drops its text if the caller's pipe is full and does not block.
std::FILE* answers();
/// Throws unless all of them are written.
void finish_answers();

}  // namespace spikemux::cli
