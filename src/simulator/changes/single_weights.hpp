// An edit's [[weights]]: new static weights of single pairs, which a script can add to the end of any edit.
#pragma once

#include <map>

#include "simulator/model/set_weights.hpp"
#include "simulator/model/values/fields.hpp"

namespace spikemux::sim {

class SingleWeights {
 public:
  SingleWeights(const Table& edit, std::size_t projections);

  /// The positions of the projections that get some, ascending.
  std::vector<std::size_t> projections() const;
  /// The one entry that takes the place of that projection's `set`. It has no weight that was replaced, since
  /// even a hidden one would count for the grid of the sums.
  SetWeights merged_with(const std::vector<SetWeights>& set, std::size_t projection) const;

 private:
  std::map<std::size_t, std::vector<SetWeights>> entries_;
};

/// Such an entry, as the text of a `set`.
toml::array as_set(const SetWeights& merged);

}  // namespace spikemux::sim
