#include "simulator/engine/rows/bin_sorter.hpp"

#include <cstring>
#include <numeric>

#include "spikemux/errors.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

constexpr std::size_t read_ahead_bytes = 2048;
constexpr std::size_t copy_ahead_bytes = 128;

template <class T>
T load(const std::byte* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
void save(T value, std::byte* to) {
  std::memcpy(to, &value, sizeof value);
}

/// A record in the store, as two halves that may overlap. Its neighbours may be another worker's.
template <std::size_t bytes>
struct Record {
  using Half = std::conditional_t<(bytes < sizeof(std::uint32_t)), std::uint16_t, std::uint32_t>;
  static constexpr std::size_t second = bytes - sizeof(Half);

  static std::uint64_t read(const std::byte* from) {
    return load<Half>(from) | std::uint64_t{load<Half>(from + second)} << 8 * second;
  }
  static void write(std::uint64_t record, std::byte* to) {
    save(static_cast<Half>(record), to);
    save(static_cast<Half>(record >> 8 * second), to + second);
  }
};

/// Calls `visit(record)` for the bin's places from `first` to before `end`.
template <std::size_t bytes, class Visit>
void for_each_record(const std::byte* records, const SourceBins::Slots& slots, std::uint32_t first,
                     std::uint32_t end, const Visit& visit) {
  while (first < end) {
    const std::uint32_t end_of_run = first < slots.sizes[0] ? std::min(end, slots.sizes[0]) : end;
    const std::byte* at = records + slots.at(first) * bytes;
    for (const std::byte* stop = at + (end_of_run - first) * bytes; at < stop; at += bytes) {
      prefetch(at + read_ahead_bytes);
      visit(Record<bytes>::read(at));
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

void BinSorter::sort(SynapseType type, SynapseStore& store, std::span<const Row> rows) {
  bin_ = bins_.bin_of(type, rows.front().source);
  slots_ = bins_.slots(worker_, bin_);
  const std::size_t needed = slots_.size() * SourceBins::copy_bytes(store.record_bytes());
  if (copy_.size() < needed) copy_ = LargeArray<std::byte>(needed + needed / 8, RaggedEnd::thrifty);
  const bool learning = learns(store.type());
  moved_to_.resize(learning || !store.model_types().empty() ? slots_.size() : 0);
  const std::size_t mask = next_slots_.size() - 1;
  for (const Row& row : rows) next_slots_[row.source & mask] = row.first;

  static constexpr std::array by_bytes = {&BinSorter::move_records<2>, &BinSorter::move_records<3>,
                                          &BinSorter::move_records<4>, &BinSorter::move_records<5>,
                                          &BinSorter::move_records<6>, &BinSorter::move_records<7>,
                                          &BinSorter::move_records<8>};
  (this->*by_bytes[store.record_bytes() - 2])(store);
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
  next_copies_.assign(store.is_sorted() ? std::size_t{1} << store.format().delay_bits : 1, 0);
  // Copies that the stores below cannot alias.
  std::uint32_t* next_copies = next_copies_.data();
  std::byte* copies = copy_.data();
  const std::byte* records = store.record(0);
  const SourceBins::Slots slots = slots_;
  const unsigned group_bits = bins_.group_bits();
  const std::uint64_t source_mask = (next_slots_.size() - 1) << group_bits;
  const auto next_copy = [next_copies, shift = geometry_.target_bits, mask = next_copies_.size() - 1](
                             std::uint64_t record) { return next_copies[record >> shift & mask]++; };

  if (store.is_sorted())
    for_each_record<bytes>(records, slots, place, bins_.end_of_group(writer, end - 1, bin_), next_copy);
  std::exclusive_scan(next_copies_.begin(), next_copies_.end(), next_copies_.begin(), place);
  for (std::uint32_t group = first; group < end; ++group) {
    const std::uint64_t first_target =
        share_.first_position(writer) - geometry_.first_target(writer) + (group << group_bits);
    const std::uint32_t end_place = bins_.end_of_group(writer, group, bin_);
    for_each_record<bytes>(records, slots, place, end_place, [=](std::uint64_t record) {
      constexpr std::size_t copy_bytes = SourceBins::copy_bytes(bytes);
      std::byte* to = copies + next_copy(record) * copy_bytes;
      prefetch_to_write(to + copy_ahead_bytes);
      save((record & ~source_mask) + first_target, to);
      save(static_cast<std::uint16_t>((record & source_mask) >> group_bits), to + copy_bytes - 2);
    });
    place = end_place;
  }
}

template <std::size_t bytes>
void BinSorter::write_back(SynapseStore& store) {
  constexpr std::size_t copy_bytes = SourceBins::copy_bytes(bytes);
  // Copies that the stores below cannot alias.
  std::byte* records = store.record(0);
  const std::byte* copies = copy_.data();
  Slot* next_slots = next_slots_.data();
  Slot* moved_to = moved_to_.empty() ? nullptr : moved_to_.data();
  for (std::size_t i = 0, size = slots_.size(); i < size; ++i) {
    const Slot slot = next_slots[load<std::uint16_t>(copies + (i + 1) * copy_bytes - 2)]++;
    Record<bytes>::write(load<std::uint64_t>(copies + i * copy_bytes), records + slot * bytes);
    prefetch_to_write(records + (slot + 2) * bytes);  // the end of the row's next record
    if (moved_to != nullptr) moved_to[i] = slot;
  }
}

template <class T>
void BinSorter::follow_records(T* array) {
  std::memcpy(copy_.data(), array + slots_.firsts[0], slots_.sizes[0] * sizeof(T));
  std::memcpy(copy_.data() + slots_.sizes[0] * sizeof(T), array + slots_.firsts[1],
              slots_.sizes[1] * sizeof(T));
  for (const std::byte* from = copy_.data(); const Slot slot : moved_to_) {
    array[slot] = load<T>(from);
    from += sizeof(T);
  }
}

}  // namespace spikemux::sim
