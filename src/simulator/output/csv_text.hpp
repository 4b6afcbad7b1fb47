// A user's name as a field of a CSV file.
#pragma once

#include <string>
#include <string_view>

namespace spikemux::sim {

/// A spreadsheet would take some names for formulas.
inline std::string csv_text(std::string_view text) {
  std::string quoted = text.find_first_of("=+-@'\t\r") == 0 ? "\"'" : "\"";
  for (const char letter : text) quoted.append(letter == '"' ? 2 : 1, letter);
  return quoted + '"';
}

}  // namespace spikemux::sim
