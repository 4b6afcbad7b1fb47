// Splits lines of separated values.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

namespace spikemux::conversion {

/// Without blanks, no-break spaces and byte-order marks at its ends.
std::string_view trimmed(std::string_view text);

/// Only the letters and digits, in lower case.
std::string letters_of(std::string_view text);

bool is_ascii(std::string_view text);

template <class Range>
bool is_among(std::string_view text, const Range& range) {
  return std::ranges::find(range, text) != std::end(range);
}

/// With # as most programs write them, or % as MATLAB does.
bool is_comment(std::string_view line);
/// The error, such as #N/A, that a line begins with in place of a value. Empty if it does not.
std::string_view spreadsheet_error_in(std::string_view line);

/// Replaces `fields` with the line's, trimmed and without their outer quotes. A space as the separator
/// stands for any run of spaces and tabs. False if the line ends within quotes.
bool split_fields(std::string_view line, char separator, std::vector<std::string_view>& fields);

}  // namespace spikemux::conversion
