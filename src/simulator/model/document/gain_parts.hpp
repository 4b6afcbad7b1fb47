// A gain's factor, `set` and `script` are separate values to the user, but share one key. Whoever replaces
// one of them in a document takes the gain apart first, so that the others stay.
#pragma once

#include <toml++/toml.h>

namespace spikemux::sim {

/// Where the `set` lies meanwhile, as a gain that has nothing else.
inline constexpr std::string_view gain_set_key = "gain.set";
/// Where the value of `script` lies.
inline constexpr std::string_view gain_script_key = "gain.script";

/// Leaves only the factor under `gain`, if there is one.
void split_gain(toml::table& projection);
/// Undoes that.
void join_gain(toml::table& projection);

/// Moving a node keeps its source for messages, and copying it would not.
void move_into(toml::table& table, std::string_view key, toml::node& value);

}  // namespace spikemux::sim
