// Runs many short commands for the Python package, without loading the program anew for each.
#pragma once

namespace spikemux::cli {

using Main = int (*)(int count, char** words);

/// Standard input is a packet socket. A packet has a command's arguments, each ending with a zero byte. A
/// child runs it, with the descriptor `output` as its standard output. The reply is its exit status, as a
/// shell prints it. Returns once the socket is closed, and any child then ends with this process.
void answer_questions(char* program, int output, Main run);

}  // namespace spikemux::cli
