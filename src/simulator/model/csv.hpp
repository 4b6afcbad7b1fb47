// Splits lines of separated values.
#pragma once

#include <string_view>
#include <vector>

namespace spikemux::sim {

/// Without blanks, no-break spaces and byte-order marks at its ends.
std::string_view trimmed(std::string_view text);

/// Replaces `fields` with the line's, trimmed and without their outer quotes. A space as the separator
/// stands for any run of spaces and tabs. False if the line ends within quotes.
bool split_fields(std::string_view line, char separator, std::vector<std::string_view>& fields);

}  // namespace spikemux::sim
