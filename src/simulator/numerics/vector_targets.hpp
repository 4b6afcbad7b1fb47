// Chooses the vector instructions of the whole process. No result depends on them; this lets tests prove it.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace spikemux::sim {

/// What this processor and this build both have, widest first, by Highway's names. The last is "off".
const std::vector<std::string>& available_vector_targets();

/// The one that kernels are dispatched to now.
std::string active_vector_target();

/// Uses `name`, in any case of letters, from now on; the widest if it is empty. Throws InputError if it is
/// not available. No other thread may be in a kernel.
void use_vector_target(std::string_view name);

/// The same with the environment variable SPIKEMUX_VECTORS. For main() to call once.
void use_vector_target_from_environment();

}  // namespace spikemux::sim
