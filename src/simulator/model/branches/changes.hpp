// All in which a branch's model differs from its origin's.
#pragma once

#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {

/// One value, or a whole section that is new or gone.
struct Change {
  std::string_view kind;                   ///< As in [[kind]].
  std::optional<std::size_t> before, now;  ///< The section's positions in the two models.
  std::string key;                         ///< Such as params.I_e. Empty for a whole section.
  std::string text;                        ///< For the user.
  std::optional<Restart> restart = {};     ///< If it sets an initial value.
  bool is_named_by_restart = false;        ///< By the option --restart.
};

/// `branch` comes from its file and `overrides`, which have an inheritance. It has the wiring of `origin`.
/// An initial value that --set names is a change also if the origin began with the same.
std::vector<Change> list_changes(const Model& origin, const Model& branch, const ModelOverrides& overrides);

/// Whether that parameter of the section at a position in the document gives the state its first value.
bool is_initial_value(const Model& model, std::string_view kind, std::size_t at, std::string_view name);

}  // namespace spikemux::sim
