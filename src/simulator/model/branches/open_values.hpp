// What --set or a script has changed in a branch's origin, and the branch's file may undo by mistake.
#pragma once

#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {

struct OpenValue {
  std::string key;         ///< As --set spells it.
  std::string difference;  ///< For the user.
  /// The KEY=VALUE that keeps the origin's value. Empty if none does that and nothing else.
  std::string assignment = {};
  bool is_sure = true;  ///< Whether the file shows that the key still leads to the same section.
};

/// Those that neither the file nor an option of the branch settles. None for a copy of the origin's model.
std::vector<OpenValue> list_open_values(const Model& origin, const std::filesystem::path& file,
                                        const ModelOverrides& overrides);

}  // namespace spikemux::sim
