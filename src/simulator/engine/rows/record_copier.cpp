#include "simulator/engine/rows/record_copier.hpp"

#include "simulator/engine/rows/packed_record.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

/// The processor's own prefetches start anew with each page.
constexpr std::size_t read_ahead_bytes = 2048;

}  // namespace

std::uint32_t TargetMap::count(const SynapseStore& store, const Row& row) const {
  const AddressFormat format = store.format();
  const std::size_t stride = store.record_bytes();
  std::uint32_t staying = 0;
  for (const std::byte* in = store.record(row.first), *end = in + row.count * stride; in < end;
       in += stride) {
    prefetch(in + read_ahead_bytes);
    staying += blocks[format.target_of(load_unaligned<std::uint32_t>(in)) >> block_bits].stays;
  }
  return staying;
}

void RecordCopier::copy(Slot first, Slot end, Slot place) {
  const TargetMap unchanged{from_.format().target_bits, {{.stays = 1}}};
  if (AddressFormat(from_.format()) != to_.format()) {
    copy(first, end, place, unchanged);
    return;
  }
  std::memcpy(to_.record(place), from_.record(first), (end - first) * from_.record_bytes());
  copy_other_arrays(first, end, place, unchanged);
}

Slot RecordCopier::copy(Slot first, Slot end, Slot place, const TargetMap& map) {
  copy_other_arrays(first, end, place, map);
  const unsigned doubles = from_.learned_doubles();
  for (; first < end; first += records_at_once) {
    const Slot stop = std::min(end, first + records_at_once);
    const std::size_t size = doubles == 0   ? convert<0>(first, stop, map)
                             : doubles == 1 ? convert<1>(first, stop, map)
                                            : convert<2>(first, stop, map);
    std::memcpy(to_.record(place), buffer_.data(), size * to_.record_bytes());
    place += size;
  }
  return place;
}

template <unsigned doubles>
std::size_t RecordCopier::convert(Slot first, Slot end, const TargetMap& map) {
  constexpr std::size_t learned_bytes = doubles * sizeof(WeightInRecord);
  // Copies that the stores below cannot alias.
  const AddressFormat before = from_.format(), after = to_.format();
  const std::size_t bytes_before = from_.format().bytes, bytes_after = to_.format().bytes;
  const unsigned code_bits = from_.format().weight_bits, block_bits = map.block_bits;
  const TargetMap::Block* blocks = map.blocks.data();

  std::byte* out = buffer_.data();
  for (const std::byte* in = from_.record(first), *stop = from_.record(end); in < stop;
       in += bytes_before + learned_bytes) {
    prefetch(in + read_ahead_bytes);
    std::uint64_t record = 0;
    if constexpr (doubles == 0) {
      const std::uint64_t code = load_unaligned<std::uint64_t>(in) >> (8 * bytes_before - code_bits);
      record = (code & ((std::uint64_t{1} << code_bits) - 1)) << (8 * bytes_after - code_bits);
    }
    const auto address = load_unaligned<std::uint32_t>(in);
    const TargetMap::Block block = blocks[before.target_of(address) >> block_bits];
    store_unaligned(
        record | after.address(before.delay_of(address), before.target_of(address) + block.offset), out);
    std::memcpy(out + bytes_after, in + bytes_before, learned_bytes);
    out += block.stays * (bytes_after + learned_bytes);
  }
  return (out - buffer_.data()) / (bytes_after + learned_bytes);
}

void RecordCopier::copy_other_arrays(Slot first, Slot end, Slot place, const TargetMap& map) {
  if (from_.doubles().empty() && from_.model_types().empty()) return;
  for (Slot slot = first; slot < end; ++slot) {
    if (map.count(from_, {.first = slot, .count = 1}) == 0) continue;
    if (!from_.doubles().empty()) to_.doubles()[place] = from_.doubles()[slot];
    if (!from_.model_types().empty()) to_.model_types()[place] = from_.model_types()[slot];
    ++place;
  }
}

}  // namespace spikemux::sim
