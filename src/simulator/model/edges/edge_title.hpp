// What the title of an edge file's column means.
#pragma once

#include <array>
#include <string>
#include <string_view>

namespace spikemux::sim {

/// The columns that every edge file has, in the order of EdgeRow.
inline constexpr std::array<std::string_view, 4> edge_columns = {"source", "target", "weight", "delay"};

struct EdgeTitle {
  std::string text;
  /// One of edge_columns, synapse_model, receptor_type, nsyns or a synapse's parameter. Otherwise empty.
  std::string_view name = {};
  std::string unit = {};  ///< As a plain_name().

  bool is_further() const;  ///< Than the edge_columns.
  /// Whether it is known that such a column cannot change the network.
  bool is_harmless() const;
};

/// A unit stands in brackets or after a slash, or else it is a known one at the end.
EdgeTitle title_from(const std::string& text);

/// The EdgeTitle::name that the whole text spells, if any.
std::string_view known_name(std::string_view text);
/// Of a time or a weight.
bool is_unit(std::string_view word);

}  // namespace spikemux::sim
