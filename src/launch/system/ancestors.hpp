// What /proc tells of the processes that this one stems from.
#pragma once

#include <string>
#include <string_view>

namespace spikemux::launch {

/// 0 if the process cannot be seen.
int parent_of(int pid);

/// Its arguments, or the title that it has put in their place. Empty if the process cannot be seen.
std::string command_line_of(int pid);

struct Ancestor {
  std::string value;  ///< The word after the option.
  int child = 0;      ///< This process, or the one that it stems from.
};
/// The nearest that was given `option`, or an empty one.
Ancestor ancestor_with(std::string_view option);

bool reads_a_terminal(int pid);

/// Whether it is an interactive shell that was given neither a script nor a command.
bool is_typed_into(int pid);

}  // namespace spikemux::launch
