#include "checkpoint/files/item_index.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "checkpoint/earlier_formats.hpp"

namespace spikemux::checkpoint {
namespace {

constexpr std::size_t least_entry_bytes = 6;

/// In the order of the file, so that the sizes imply the offsets. Sources mostly ascend in small strides.
std::vector<ItemEntry> read_entries(ByteReader& input) {
  std::vector<ItemEntry> entries(input.count(least_entry_bytes));
  SourceId id = 0;
  std::uint64_t offset = body_offset;
  for (ItemEntry& entry : entries) {
    const std::uint64_t stride = input.varint();
    const std::uint64_t size = input.varint();
    if (std::max(stride, size) > std::numeric_limits<std::uint32_t>::max()) {
      throw FormatError("its index is wrong");
    }
    id += static_cast<SourceId>(stride);
    entry = {id, static_cast<std::uint32_t>(size), offset, input.get<std::uint32_t>()};
    offset += size;
  }
  return entries;
}

}  // namespace

void sort_by_offset(std::vector<ItemEntry>& entries) {
  std::ranges::sort(entries, {}, [](const ItemEntry& entry) { return std::pair(entry.offset, entry.id); });
}

void write_index(std::vector<ItemEntry> entries, ByteWriter& output) {
  sort_by_offset(entries);
  output.varint(entries.size());
  SourceId previous = 0;
  for (const ItemEntry& entry : entries) {
    output.varint(static_cast<SourceId>(entry.id - std::exchange(previous, entry.id)));
    output.varint(entry.size);
    output.put(entry.checksum);
  }
}

std::vector<ItemEntry> read_index(ByteReader& input, const SealedFile& file, std::uint64_t sources) {
  std::vector<ItemEntry> entries =
      file.version() == 1 ? earlier::read_index_of_version_one(input) : read_entries(input);
  std::ranges::sort(entries, {}, &ItemEntry::id);
  std::uint64_t least_id = 0;
  std::uint64_t bytes = body_offset;
  for (const ItemEntry& entry : entries) {
    const bool inside = entry.offset <= file.body_end() && entry.size <= file.body_end() - entry.offset;
    if (!inside || entry.id < least_id || entry.id >= sources) throw FormatError("its index is wrong");
    least_id = entry.id + std::uint64_t{1};
    bytes += entry.size;
  }
  if (bytes != file.body_end()) throw FormatError("its items do not fill it");
  return entries;
}

}  // namespace spikemux::checkpoint
