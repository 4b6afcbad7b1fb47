#include "simulator/engine/rows/row_sorter.hpp"

#include <cstring>
#include <numeric>

namespace spikemux::sim {

double RowSorter::stretch_length(const RecordFormat& format, const InputGeometry& geometry,
                                 double row_length) {
  const double tiles = geometry.shares_work ? geometry.tiles : geometry.first_tile(1);
  const double windows = 1 + ((1U << format.delay_bits) - 1.0 + geometry.min_delay - geometry.window_steps) /
                                 geometry.window_steps;
  return row_length / tiles / std::max(1.0, windows);
}

RowSorter::RowSorter(SynapseStore& store, const InputGeometry& geometry)
    : store_(store),
      tile_bits_(geometry.tile_bits),
      starts_(std::size_t{1} << (store.format().target_bits - tile_bits_ + store.format().delay_bits)) {}

void RowSorter::sort(const Row& row) {
  keys_.resize(std::max<std::size_t>(keys_.size(), row.count));
  sorted_.resize(keys_.size());
  std::ranges::fill(starts_, 0);
  const AddressFormat format = store_.format();  // copies that the stores below cannot alias
  const std::size_t bytes = store_.record_bytes();
  std::byte* records = store_.record(row.first);
  std::uint32_t* starts = starts_.data();
  std::uint32_t* keys = keys_.data();
  std::uint64_t* sorted = sorted_.data();
  // A wide load must not touch the next row, which another worker may be sorting.
  copy_.resize(sorted_.size() * bytes + sizeof *sorted);
  std::byte* own = copy_.data();
  std::memcpy(own, records, row.count * bytes);
  const auto record_at = [=](std::size_t i) {
    std::uint64_t record = 0;
    std::memcpy(&record, own + i * bytes, sizeof record);
    return record;
  };
  for (std::uint32_t i = 0, tile_bits = tile_bits_, count = row.count; i < count; ++i) {
    const auto address = static_cast<std::uint32_t>(record_at(i));
    const std::uint32_t tile = (address & ((1U << format.target_bits) - 1)) >> tile_bits;
    keys[i] = tile << format.delay_bits | (address >> format.target_bits & ((1U << format.delay_bits) - 1));
    ++starts[keys[i]];
  }
  std::exclusive_scan(starts_.begin(), starts_.end(), starts_.begin(), 0U);
  for (std::uint32_t i = 0, count = row.count; i < count; ++i) sorted[starts[keys[i]]++] = record_at(i);
  for (std::uint32_t i = 0, count = row.count; i < count; ++i)
    std::memcpy(own + i * bytes, sorted + i, sizeof *sorted);
  std::memcpy(records, own, row.count * bytes);
}

}  // namespace spikemux::sim
