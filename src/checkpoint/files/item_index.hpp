// Where each source's item lies in a part.
#pragma once

#include <vector>

#include "checkpoint/files/sealed_file.hpp"

namespace spikemux::checkpoint {

struct ItemEntry {
  SourceId id = 0;
  std::uint32_t size = 0;
  std::uint64_t offset = 0;
  std::uint32_t checksum = 0;
};

inline constexpr std::uint64_t usual_bytes_per_entry = 7;

inline std::uint32_t item_checksum(SourceId id, ByteView item) {
  return static_cast<std::uint32_t>(checksum(item, id));
}

void sort_by_offset(std::vector<ItemEntry>& entries);

/// The items must fill the body without a gap.
void write_index(std::vector<ItemEntry> entries, ByteWriter& output);

/// By ascending id. Throws FormatError unless the items fill `file`'s body and are of distinct `sources`.
std::vector<ItemEntry> read_index(ByteReader& input, const SealedFile& file, std::uint64_t sources);

}  // namespace spikemux::checkpoint
