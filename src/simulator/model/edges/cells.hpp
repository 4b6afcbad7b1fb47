// The cells in a line of separated values, and the numbers in them.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace spikemux::sim {

/// The last stands for any run of spaces and tabs.
inline constexpr std::string_view cell_separators = ",;\t| ";

struct Number {
  double value = 0;
  char decimal_mark = 0;  ///< A point, a comma or none.
};

/// It may be infinite or NaN.
std::optional<Number> number_in_cell(std::string_view text);

struct Cell {
  std::string_view text;  ///< Without blanks and quotes around it.
  bool is_quoted = false;
  bool is_known_number = false;  ///< Splitting reads plain numbers, which saves a pass over most cells.
  Number known_number = {};
};

/// Without spaces, tabs, no-break spaces and byte-order marks at its ends.
std::string_view without_blanks(std::string_view text);

/// Replaces `cells` with the line's. False if one begins with a quote and does not end with one; it is then
/// the last.
bool split_cells(std::string_view line, char separator, std::vector<Cell>& cells);

/// Whether its first sign is a #, as in most programs' comments, or a %, as in MATLAB's.
bool is_marked(std::string_view text);

/// In lower case, and without blanks and ASCII's punctuation. Other signs stay, such as % and µ.
std::string plain_name(std::string_view text);

}  // namespace spikemux::sim
