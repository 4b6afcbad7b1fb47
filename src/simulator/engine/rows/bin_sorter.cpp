#include "simulator/engine/rows/bin_sorter.hpp"

#include <cstring>
#include <numeric>

#include "simulator/engine/rows/packed_record.hpp"
#include "spikemux/errors.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

constexpr std::size_t read_ahead_bytes = 2048;
constexpr std::size_t copy_ahead_bytes = 128;

/// Calls `visit(record)` for the bin's places from `first` to before `end`.
template <std::size_t bytes, class Visit>
void for_each_record(const std::byte* records, std::size_t stride, const SourceBins::Slots& slots,
                     std::uint32_t first, std::uint32_t end, const Visit& visit) {
  while (first < end) {
    const std::uint32_t end_of_run = first < slots.sizes[0] ? std::min(end, slots.sizes[0]) : end;
    const std::byte* at = records + slots.at(first) * stride;
    for (const std::byte* stop = at + (end_of_run - first) * stride; at < stop; at += stride) {
      prefetch(at + read_ahead_bytes);
      visit(PackedRecord<bytes>::read(at));
    }
    first = end_of_run;
  }
}

}  // namespace

BinSorter::BinSorter(const SourceBins& bins, const Share& share, const InputGeometry& geometry, Worker worker)
    : bins_(bins),
      share_(share),
      geometry_(geometry),
      worker_(worker),
      next_slots_(std::size_t{1} << bins.source_bits()) {}

void BinSorter::sort(SynapseType type, SynapseStore& store, std::span<const Row> rows, bool by_delay) {
  by_delay_ = by_delay;
  bin_ = bins_.bin_of(type, rows.front().source);
  slots_ = bins_.slots(worker_, bin_);
  const std::size_t needed = slots_.size() * SourceBins::copy_bytes(store.format().bytes);
  if (copy_.size() < needed) copy_ = LargeArray<std::byte>(needed + needed / 8, RaggedEnd::thrifty);
  const bool learning = learns(store.type());
  moved_to_.resize(learning || !store.model_types().empty() ? slots_.size() : 0);
  const std::size_t mask = next_slots_.size() - 1;
  for (const Row& row : rows) next_slots_[row.source & mask] = row.first;

  with_record_of(store.format().bytes, [&]<class Record>(Record) { move_records<Record::bytes>(store); });
  for (const Row& row : rows) {
    if (next_slots_[row.source & mask] != row.first + row.count)
      throw Error("other connections were stored than were counted");
  }
  if (learning) follow_records(store.learned(0));
  if (!store.model_types().empty()) follow_records(store.model_types().data());
}

template <std::size_t bytes>
void BinSorter::move_records(SynapseStore& store) {
  const std::uint32_t groups_per_tile = geometry_.tile_size() >> bins_.group_bits();
  const Worker last_writer = geometry_.shares_work ? share_.workers() - 1 : worker_;
  std::uint32_t place = 0;
  for (Worker writer = geometry_.shares_work ? 0 : worker_; writer <= last_writer; ++writer) {
    for (std::uint32_t first = 0; first < bins_.groups(writer); first += groups_per_tile) {
      const std::uint32_t end = std::min(first + groups_per_tile, bins_.groups(writer));
      const std::uint32_t end_place = bins_.end_of_group(writer, end - 1, bin_);
      if (place < end_place) copy_tile<bytes>(store, writer, first, end, place);
      place = end_place;
    }
  }
  write_back<bytes>(store);
}

template <std::size_t bytes>
void BinSorter::copy_tile(const SynapseStore& store, Worker writer, std::uint32_t first, std::uint32_t end,
                          std::uint32_t place) {
  const std::uint32_t end_of_tile = bins_.end_of_group(writer, end - 1, bin_);
  // Fewer synapses than delays would make no stretches, and cost less than their counters.
  const std::size_t delays = std::size_t{1} << store.format().delay_bits;
  next_copies_.assign(by_delay_ && end_of_tile - place >= delays ? delays : 1, 0);
  // Copies that the stores below cannot alias.
  std::uint32_t* next_copies = next_copies_.data();
  std::byte* copies = copy_.data();
  const std::byte* records = store.record(0);
  const SourceBins::Slots slots = slots_;
  const unsigned group_bits = bins_.group_bits();
  const std::uint64_t source_mask = (next_slots_.size() - 1) << group_bits;
  const auto next_copy = [next_copies, shift = geometry_.target_bits, mask = next_copies_.size() - 1](
                             std::uint64_t record) { return next_copies[record >> shift & mask]++; };

  if (next_copies_.size() > 1)
    for_each_record<bytes>(records, store.record_bytes(), slots, place, end_of_tile, next_copy);
  std::exclusive_scan(next_copies_.begin(), next_copies_.end(), next_copies_.begin(), place);
  for (std::uint32_t group = first; group < end; ++group) {
    const std::uint64_t first_target =
        share_.first_position(writer) - geometry_.first_target(writer) + (group << group_bits);
    const std::uint32_t end_place = bins_.end_of_group(writer, group, bin_);
    for_each_record<bytes>(records, store.record_bytes(), slots, place, end_place, [=](std::uint64_t record) {
      constexpr std::size_t copy_bytes = SourceBins::copy_bytes(bytes);
      std::byte* to = copies + next_copy(record) * copy_bytes;
      prefetch_to_write(to + copy_ahead_bytes);
      store_unaligned((record & ~source_mask) + first_target, to);
      store_unaligned(static_cast<std::uint16_t>((record & source_mask) >> group_bits), to + copy_bytes - 2);
    });
    place = end_place;
  }
}

template <std::size_t bytes>
void BinSorter::write_back(SynapseStore& store) {
  constexpr std::size_t copy_bytes = SourceBins::copy_bytes(bytes);
  // Copies that the stores below cannot alias.
  std::byte* records = store.record(0);
  const std::size_t stride = store.record_bytes();
  const std::byte* copies = copy_.data();
  Slot* next_slots = next_slots_.data();
  Slot* moved_to = moved_to_.empty() ? nullptr : moved_to_.data();
  for (std::size_t i = 0, size = slots_.size(); i < size; ++i) {
    const Slot slot = next_slots[load_unaligned<std::uint16_t>(copies + (i + 1) * copy_bytes - 2)]++;
    PackedRecord<bytes>::write(load_unaligned<std::uint64_t>(copies + i * copy_bytes),
                               records + slot * stride);
    prefetch_to_write(records + (slot + 2) * stride);  // the end of the row's next record
    if (moved_to != nullptr) moved_to[i] = slot;
  }
}

template <class Array>
void BinSorter::follow_records(Array array) {
  using T = std::remove_reference_t<decltype(array[0])>;
  std::byte* to = copy_.data();
  for (std::size_t run = 0; run < std::size(slots_.sizes); ++run) {
    for (Slot slot = slots_.firsts[run], end = slot + slots_.sizes[run]; slot < end; ++slot, to += sizeof(T))
      store_unaligned(array[slot], to);
  }
  for (const std::byte* from = copy_.data(); const Slot slot : moved_to_) {
    array[slot] = load_unaligned<T>(from);
    from += sizeof(T);
  }
}

}  // namespace spikemux::sim
