#include "simulator/engine/rows/row_sorter.hpp"

#include <numeric>

#include "simulator/engine/rows/packed_record.hpp"

namespace spikemux::sim {

RowSorter::RowSorter(SynapseStore& store, const InputGeometry& geometry, double shortest_stretch)
    : store_(store),
      tile_bits_(geometry.tile_bits),
      keys_(std::size_t{1} << (store.format().target_bits - tile_bits_ + store.format().delay_bits)),
      // A queue takes a window of delays, and half of the keys may be unused.
      shortest_row_(shortest_stretch *
                    std::max(1.0, static_cast<double>(keys_) / geometry.window_steps / 2)) {}

void RowSorter::sort(const Row& row) {
  if (row.count <= shortest_row_) return;
  with_record_of(store_.record_bytes(), [&]<class Record>(Record) { sort_records<Record>(row); });
}

template <class Record>
void RowSorter::sort_records(const Row& row) {
  next_.resize(keys_);
  copies_.resize(row.count);
  // Copies that the stores below cannot alias.
  std::byte* records = store_.record(row.first);
  const auto key_of = [format = AddressFormat(store_.format()),
                       tile_bits = tile_bits_](std::uint64_t record) {
    const auto address = static_cast<std::uint32_t>(record);
    const std::uint32_t tile = format.target_of(address) >> tile_bits;
    return tile << format.delay_bits | (format.delay_of(address) - format.min_delay);
  };
  std::uint32_t* next = next_.data();
  std::uint32_t lowest = ~0U, highest = 0;
  for (const std::byte* from = records; std::uint64_t & record : copies_) {
    const std::uint32_t key = key_of(record = Record::read(from));
    ++next[key];
    lowest = std::min(lowest, key), highest = std::max(highest, key);
    from += Record::bytes;
  }
  std::exclusive_scan(next + lowest, next + highest + 1, next + lowest, 0U);
  for (const std::uint64_t record : copies_)
    Record::write(record, records + next[key_of(record)]++ * Record::bytes);
  std::fill(next + lowest, next + highest + 1, 0);
}

}  // namespace spikemux::sim
