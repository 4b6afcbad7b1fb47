#include "simulator/engine/input/double_weights.hpp"

#include <cfloat>

namespace spikemux::sim {

void find_doubles(const InputGrid& grid, SynapseStore& store, std::span<const RowSpike> rows,
                  std::span<const double> releases, DeliveryBatch& batch) {
  batch.doubles.resize(batch.size);
  for (std::size_t row = 0, at = 0; row < rows.size(); at += rows[row++].count) {
    const std::span<const double> given = store.doubles().subspan(rows[row].first, rows[row].count);
    double* values = batch.doubles.data() + at;
    const bool learning = learns(store.type());
    for (std::size_t i = 0; learning && i < given.size(); ++i)
      values[i] = store.learned(rows[row].first)[i].value;
    grid.round_doubles(given, learning ? values : given.data(), releases.empty() ? 1 : releases[row],
                       &batch.weights[at], values);
  }
  // A weight's sign picks its cell, and one that is not finite is past the limit with either.
  for (std::size_t i = 0; i < batch.size; ++i) batch.weights[i] = batch.doubles[i] < 0 ? -1 : 1;
}

bool take_leading_parts(DeliveryBatch& batch) {
  float* parts = batch.weights.data();
  double* rests = batch.doubles.data();
  std::uint32_t bits = 0;
  for (std::size_t i = 0, size = batch.size; i < size; ++i) {
    const float part = parts[i] = std::abs(rests[i]) < FLT_MIN ? 0 : leading_part(rests[i]);
    bits |= std::bit_cast<std::uint32_t>(part);
    // What infinity leaves is NaN, and must end as 0 too.
    rests[i] = std::isgreater(std::abs(rests[i] - part), 0.0) ? rests[i] - part : 0;
  }
  return bits << 1 != 0;
}

}  // namespace spikemux::sim
