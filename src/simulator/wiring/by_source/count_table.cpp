#include "simulator/wiring/by_source/count_table.hpp"

#include <algorithm>
#include <numeric>

namespace spikemux::sim {

// It takes only the four basic operations, so that all processors get the same table.
CountTable::CountTable(double mean) : mean_(mean) {
  std::vector<double> masses = {1};  // in proportion
  while (masses.back() > 1e-30) masses.push_back(masses.back() * mean / static_cast<double>(masses.size()));
  std::partial_sum(masses.rbegin(), masses.rend(), masses.rbegin());
  while (tails_.empty() || tails_.back() > 0) {
    const double words = masses[tails_.size() + 1] / masses.front() * 0x1p32;
    tails_.push_back(static_cast<std::uint32_t>(std::min(words + 0.5, 0x1p32 - 1)));
  }
  std::uint16_t count = 0;
  for (std::uint32_t top = least_.size(); top-- > 0;) {
    while ((top << 24 | 0xffffff) < tails_[count]) ++count;
    least_[top] = count;
  }
}

}  // namespace spikemux::sim
