// The `set` of a gain: weights that replace some of a projection's own, as in a lesion.
#pragma once

#include <cstdint>
#include <vector>

namespace spikemux::sim {

struct Model;
struct Projection;

/// Either all connections from any of the sources onto any of the targets get the one weight, or the three
/// lists are columns. Their rows are then sorted by target and source, and a pair's go to its connections in
/// turn. Its last row also serves all further connections.
struct SetWeights {
  struct Ids {
    std::uint32_t first = 0;
    std::uint32_t last = 0;
    bool operator==(const Ids&) const = default;
  };

  bool operator==(const SetWeights&) const = default;

  bool are_columns = false;
  std::vector<Ids> sources;
  std::vector<Ids> targets;
  std::vector<double> weights;
};

/// Those of all entries.
std::vector<double> set_weights_of(const Projection& projection);

/// Counts them among the projection's given weights. Throws InputError if it can have none, or not those.
void note_set_weights(const Model& model, Projection& projection);

}  // namespace spikemux::sim
