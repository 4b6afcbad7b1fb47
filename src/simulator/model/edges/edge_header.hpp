// The header of an edge file, and what its titles mean.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "simulator/model/edges/cells.hpp"
#include "simulator/model/edges/edge_title.hpp"

namespace spikemux::sim {

enum EdgeColumn : std::uint8_t { source_column, target_column, weight_column, delay_column };
using ColumnOrder = std::array<std::string_view, 4>;  ///< The edge_columns from left to right.

struct EdgeHeader {
  std::uint64_t line = 0;
  char separator = ',';
  bool is_marked = false;  ///< As a comment.
  bool has_quotes = false;
  bool has_row_names = false;  ///< Then the first title was added for them.
  std::vector<EdgeTitle> titles = {};
  std::size_t padding = 0;                    ///< The empty titles after those.
  std::array<std::size_t, 4> positions = {};  ///< By EdgeColumn.
  std::size_t lacking = 0;                    ///< How many of those it does not name.
  std::string fault = {};                     ///< Why no row can be read under it.

  /// Whether there is a cell for each title, and beyond those only padding.
  bool has_width(std::span<const Cell> cells) const;
  /// Whether a row would mean the same under both.
  bool agrees_with(const EdgeHeader& other) const;
  ColumnOrder order() const;
};

/// The nearest that the line comes to a header.
EdgeHeader read_edge_header(std::string_view line, std::uint64_t number);

/// For a comment between the header and its first row. Gives the titles their units, and the header a fault
/// if any word is neither such a unit nor known to be none.
void take_units(std::string_view comment, std::uint64_t number, EdgeHeader& header);

/// For a header that replaces an `earlier` one above the same rows. If that has no title of its own, it was
/// no sentence, so its units still count. Returns whether it was such a one.
bool take_over_units(const EdgeHeader& earlier, EdgeHeader& header);

/// Whether the text speaks of weights, delays or units, as an earlier header or a remark may.
bool may_state_units(std::string_view text);

/// For such a line above the header's next row. Gives the titles the units that it states. Returns the first
/// word that may be a unit, and is not that of its column.
std::optional<std::string> take_stated_units(std::string_view line, std::uint64_t number, EdgeHeader& header);

/// Empty unless the four names follow each other somewhere in `text`.
std::optional<ColumnOrder> listed_columns(std::string_view text);

/// The header itself, and then the other ways in which programs write rows below such a one.
std::vector<EdgeHeader> layouts_under(const EdgeHeader& header);

}  // namespace spikemux::sim
