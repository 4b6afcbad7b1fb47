#include "simulator/engine/rows/synapse_store.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include "simulator/engine/rows/packed_record.hpp"
#include "simulator/model/given_weights.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

/// Nearly every write misses the cache, so ask for its line this many writes ahead.
constexpr std::size_t write_ahead = 64;

void release_pages(std::span<std::byte> bytes) {
  static const auto page = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  const std::size_t head = -reinterpret_cast<std::uintptr_t>(bytes.data()) % page;
  if (bytes.size() >= head + page)
    madvise(bytes.data() + head, (bytes.size() - head) / page * page, MADV_DONTNEED);
}

/// Only into the second-level cache, which can wait for more lines at once than the first.
void prefetch_record(const std::byte* first, std::size_t bytes) {
  __builtin_prefetch(first, 0, 2);
  __builtin_prefetch(first + bytes - 1, 0, 2);
  asm volatile("");  // see prefetch()
}

/// Asks for each slot so many writes ahead, or not at all with 0.
template <class Write>
void scatter(std::span<const Slot> slots, std::size_t ahead, std::byte* records, std::size_t bytes,
             Write&& write) {
  for (const Slot slot : slots.first(std::min(ahead, slots.size())))
    prefetch_record(records + slot * bytes, bytes);
  std::size_t i = 0;
  for (; ahead > 0 && i + ahead < slots.size(); ++i) {
    prefetch_record(records + slots[i + ahead] * bytes, bytes);
    write(records + slots[i] * bytes, i);
  }
  for (; i < slots.size(); ++i) write(records + slots[i] * bytes, i);
}

}  // namespace

void SynapseStore::touch(Worker part, Worker parts) {
  const std::size_t pages = records_.size() / page_bytes;
  for (std::size_t nth = pages * part / parts; nth < pages * (part + 1) / parts; ++nth)
    records_[nth * page_bytes] = {};
}

void SynapseStore::release(Slot first, Slot end) {
  release_pages({record(first), record(end)});
  if (doubles_.size() > 0) release_pages(std::as_writable_bytes(doubles().subspan(first, end - first)));
}

void SynapseStore::put(std::span<const Slot> slots, std::span<const std::uint32_t> addresses,
                       std::span<const float> weights, SynapseType model_type,
                       std::vector<std::uint32_t>& scratch, bool are_cached) {
  const std::size_t ahead = are_cached ? 0 : write_ahead;
  if (learns(type_)) {
    scatter(slots, ahead, records_.data(), record_bytes_,
            [addresses, weights, address_bytes = format_.bytes](std::byte* at, std::size_t i) {
              store_unaligned(addresses[i], at);
              store_unaligned<double>(first_weight(weights[i]), at + address_bytes);
            });
    // All are equal, so sorting the records need not move them.
    if (const std::optional<double> own = initial_own(type_)) {
      for (const Slot slot : slots) own_after(learned(slot)[0]).value = *own;
    }
  } else {
    scratch.resize(std::max(scratch.size(), slots.size()));
    format_.encode(weights, scratch.data());
    with_record_of(format_.bytes, [&]<class Record>(Record) {
      scatter(slots, ahead, records_.data(), record_bytes_,
              [addresses, codes = scratch.data()](std::byte* at, std::size_t i) {
                Record::write(addresses[i] | std::uint64_t{codes[i]} << 32 >> (64 - 8 * Record::bytes), at);
              });
    });
  }
  static_assert(max_synapse_types <= UINT16_MAX);
  if (model_types_.size() == 0) return;
  for (const Slot slot : slots) model_types_[slot] = static_cast<std::uint16_t>(model_type);
}

void SynapseStore::put_doubles(std::span<const Slot> slots, std::span<const double> doubles) {
  for (std::size_t i = 0; i < doubles.size() && doubles_.size() > 0; ++i) {
    doubles_[slots[i]] = doubles[i];
    if (learns(type_) && doubles[i] != 0) learned(0)[slots[i]].value = doubles[i];
  }
}

}  // namespace spikemux::sim
