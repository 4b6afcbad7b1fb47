// Tells a copy of a run's model.toml, which has the values of --set, from the user's own file. No value shows
// which of them a file was edited from. So model.toml has a key that marks it, and that its copies keep.
#pragma once

#include <toml++/toml.h>

namespace spikemux::sim {

inline constexpr std::string_view copy_mark_key = "copy_id";

/// The mark depends on the rest of the document alone, but not on its duration. So a branch that changes
/// nothing has its origin's.
void mark_copy(toml::table& document);

bool have_one_mark(const toml::table& one, const toml::table& other);

}  // namespace spikemux::sim
