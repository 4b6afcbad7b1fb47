#include "simulator/engine/double_weights.hpp"

namespace spikemux::sim {

void WeightParts::start(const InputGrid& grid, const SynapseStore& store, std::span<const RowSpike> rows,
                        std::span<const double> releases, const float* effective) {
  const bool learning = learns(store.type());
  rests_.clear();
  for (std::size_t row = 0; row < rows.size(); ++row) {
    const double release = releases.empty() ? 1 : releases[row];
    for (Slot slot = rows[row].first; slot < rows[row].first + rows[row].count; ++slot, ++effective) {
      const double given = store.doubles()[slot];
      const double weight = learning ? *store.learned(slot) : given * release;
      rests_.push_back(given == 0 ? *effective : grid.effective_double(weight));
    }
  }
}

bool WeightParts::take(float* parts) {
  bool any = false;
  for (double& rest : rests_) {
    const float part = *parts++ = leading_part(rest);
    any |= part != 0;
    rest = rest == part ? 0 : rest - part;  // an infinite weight has one part, too
  }
  return any;
}

}  // namespace spikemux::sim
