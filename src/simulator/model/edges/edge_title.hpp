// What the title of an edge file's column means.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "simulator/synapses/list.hpp"

namespace spikemux::sim {

/// The columns that every edge file has, in the order of EdgeRow.
inline constexpr std::array<std::string_view, 4> edge_columns = {"source", "target", "weight", "delay"};

struct EdgeTitle {
  std::string text;
  /// One of edge_columns, synapse_model, syn_type, receptor_type or a synapse's parameter. Otherwise empty.
  std::string_view name = {};
  std::string unit = {};  ///< As a plain_name().

  bool is_further() const;  ///< Than the edge_columns.
};

/// A letter among other words, as in n_contacts, names a parameter only if `model` has that.
EdgeTitle title_from(const std::string& text, const SynapseModel& model = StaticSynapse());

/// The EdgeTitle::name that the whole text spells, if any.
std::string_view known_name(std::string_view text);
/// Of a time or a weight.
bool is_unit(std::string_view word);

}  // namespace spikemux::sim
