// Parses TOML that a user has written, and writes values that a user can give back.
#pragma once

#include <toml++/toml.h>

namespace spikemux::sim {

/// Each part makes a table, and the library walks those by recursion. Its own limit counts only brackets.
inline constexpr std::size_t most_parts_of_a_key = 64;

/// As toml::parse, which also throws its toml::parse_error for a key of more parts.
toml::table parse_toml(std::string_view text, const std::string& name);

/// The whole value on one line, which reads back as the same.
std::string inline_text(const toml::node& value);

}  // namespace spikemux::sim
