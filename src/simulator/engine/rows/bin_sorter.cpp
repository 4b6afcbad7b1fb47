#include "simulator/engine/rows/bin_sorter.hpp"

#include <cstring>

#include "spikemux/errors.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

BinSorter::BinSorter(const SourceBins& bins, const Share& share, const InputGeometry& geometry, Worker worker)
    : bins_(bins),
      share_(share),
      geometry_(geometry),
      worker_(worker),
      next_slots_(std::size_t{1} << bins.source_bits()) {}

void BinSorter::sort(SynapseType type, SynapseStore& store, std::span<const Row> rows) {
  const std::uint32_t bin = bins_.bin_of(type, rows.front().source);
  const SourceBins::Slots& slots = bins_.slots(worker_, bin);
  const std::size_t mask = next_slots_.size() - 1;
  for (const Row& row : rows) next_slots_[row.source & mask] = row.first;
  const bool learning = learns(store.type());
  moved_to_.resize(learning || !store.model_types().empty() ? slots.size() : 0);

  static constexpr std::array by_bytes = {&BinSorter::move_records<2>, &BinSorter::move_records<3>,
                                          &BinSorter::move_records<4>, &BinSorter::move_records<5>,
                                          &BinSorter::move_records<6>, &BinSorter::move_records<7>,
                                          &BinSorter::move_records<8>};
  (this->*by_bytes[store.record_bytes() - 2])(bin, store.record(0));
  for (const Row& row : rows) {
    if (next_slots_[row.source & mask] != row.first + row.count)
      throw Error("other connections were stored than were counted");
  }
  if (learning) follow_records(slots, store.learned(0));
  if (!store.model_types().empty()) follow_records(slots, store.model_types().data());
}

const std::byte* BinSorter::copy_out(const SourceBins::Slots& slots, const void* array, std::size_t bytes) {
  const std::size_t needed = slots.size() * bytes + sizeof(std::uint64_t);  // a record is loaded as that
  if (copy_.size() < needed) copy_ = LargeArray<std::byte>(needed + needed / 8, RaggedEnd::thrifty);
  const auto* from = static_cast<const std::byte*>(array);
  std::memcpy(copy_.data(), from + slots.firsts[0] * bytes, slots.sizes[0] * bytes);
  std::memcpy(&copy_[slots.sizes[0] * bytes], from + slots.firsts[1] * bytes, slots.sizes[1] * bytes);
  return copy_.data();
}

template <std::size_t bytes>
void BinSorter::move_records(std::uint32_t bin, std::byte* records) {
  const std::byte* waiting = copy_out(bins_.slots(worker_, bin), records, bytes);
  Slot* next_slots = next_slots_.data();  // copies that the stores below cannot alias
  Slot* moved_to = moved_to_.empty() ? nullptr : moved_to_.data();
  const unsigned group_bits = bins_.group_bits();
  const std::uint64_t source_mask = (next_slots_.size() - 1) << group_bits;

  std::size_t place = 0;
  const Worker end = geometry_.shares_work ? share_.workers() : worker_ + 1;
  for (Worker writer = geometry_.shares_work ? 0 : worker_; writer < end; ++writer) {
    std::uint64_t first_target = share_.first_position(writer) - geometry_.first_target(writer);
    for (std::uint32_t group = 0, groups = bins_.groups(writer); group < groups; ++group) {
      for (const std::size_t group_end = bins_.end_of_group(writer, group, bin); place < group_end; ++place) {
        std::uint64_t record = 0;
        std::memcpy(&record, waiting + place * bytes, sizeof record);
        const Slot slot = next_slots[(record & source_mask) >> group_bits]++;
        record = (record & ~source_mask) + first_target;
        std::memcpy(records + slot * bytes, &record, bytes);
        prefetch_to_write(records + (slot + 2) * bytes);
        if (moved_to != nullptr) moved_to[place] = slot;
      }
      first_target += std::uint64_t{1} << group_bits;
    }
  }
}

template <class T>
void BinSorter::follow_records(const SourceBins::Slots& slots, T* array) {
  const std::byte* waiting = copy_out(slots, array, sizeof(T));
  for (const Slot slot : moved_to_) {
    std::memcpy(array + slot, waiting, sizeof(T));
    waiting += sizeof(T);
  }
}

}  // namespace spikemux::sim
