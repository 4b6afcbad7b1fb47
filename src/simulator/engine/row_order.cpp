#include "simulator/engine/row_order.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>

namespace spikemux::sim {
namespace {

constexpr std::size_t rows_per_sampled_row = 16;
/// With more delays than this for each synapse of a row, comparing is faster than counting.
constexpr std::size_t most_counted_delays = 32;

/// Two overlapping halves cover a record of up to twice their size without a branch.
template <std::size_t half>
void scatter(const std::byte* from, std::size_t bytes, std::span<const std::uint32_t> places, std::byte* to) {
  for (const std::uint32_t place : places) {
    std::memcpy(to + place * bytes, from, half);
    std::memcpy(to + place * bytes + bytes - half, from + bytes - half, half);
    from += bytes;
  }
}

}  // namespace

RowSorter::RowSorter(SynapseStore& store, const InputGeometry& geometry)
    : store_(store),
      index_bits_(geometry.index_bits),
      shortest_(geometry.delay(store.format().address_offset)),
      sample_(store.format().max_delay - shortest_ + 1),
      starts_(sample_.size()) {}

void RowSorter::sort(const Row& row) {
  const std::size_t bytes = store_.record_bytes();
  const std::uint32_t count = row.count;
  if (keys_.size() < count) {
    keys_.resize(count);
    places_.resize(count);
    records_.resize(count * bytes + sizeof(std::uint32_t));
  }
  const std::byte* records = records_.data();
  std::memcpy(records_.data(), store_.record(row.first), count * bytes);
  const std::uint32_t mask = store_.format().address_mask();
  const unsigned index_bits = index_bits_;
  std::uint32_t* keys = keys_.data();
  for (std::size_t i = 0; i < count; ++i) {
    std::uint32_t address = 0;
    std::memcpy(&address, records + i * bytes, sizeof address);
    keys[i] = (address & mask) >> index_bits;
  }
  if (rows_++ % rows_per_sampled_row == 0) {
    for (const std::uint32_t key : std::span(keys, count)) ++sample_[key];
  }

  find_places(count);
  const std::span<const std::uint32_t> places(places_.data(), count);
  if (bytes >= 4) {
    scatter<4>(records, bytes, places, store_.record(row.first));
  } else {
    scatter<2>(records, bytes, places, store_.record(row.first));
  }
  if (store_.model_types().empty()) return;
  const std::span types = store_.model_types().subspan(row.first, count);
  std::memcpy(records_.data(), types.data(), types.size_bytes());
  scatter<2>(records, sizeof types[0], places, std::as_writable_bytes(types).data());
}

void RowSorter::find_places(std::uint32_t count) {
  const std::uint32_t* keys = keys_.data();
  std::uint32_t* places = places_.data();
  std::uint32_t* starts = starts_.data();
  if (starts_.size() > most_counted_delays * count) {
    const std::span order(starts, count);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [keys](std::uint32_t i) { return keys[i]; });
    for (std::uint32_t place = 0; place < count; ++place) places[order[place]] = place;
    return;
  }
  std::ranges::fill(starts_, 0);
  for (std::size_t i = 0; i < count; ++i) places[i] = starts[keys[i]]++;
  std::exclusive_scan(starts_.begin(), starts_.end(), starts_.begin(), 0U);
  for (std::size_t i = 0; i < count; ++i) places[i] += starts[keys[i]];
}

void RowSorter::add_sample(std::span<std::uint64_t> synapses) const {
  for (std::size_t key = 0; key < sample_.size(); ++key) synapses[shortest_ + key] += sample_[key];
}

}  // namespace spikemux::sim
