#include "checkpoint/files/read_ahead.hpp"

#include <utility>

namespace spikemux::checkpoint {
namespace {

constexpr std::uint64_t chunk_bytes = 1 << 20;
constexpr std::uint64_t most_held_bytes = 32 << 20;

}  // namespace

ReadAhead::ReadAhead(std::span<const ItemEntry> index) {
  for (const ItemEntry& entry : index) {
    while (chunks_.size() <= entry.offset / chunk_bytes) chunks_.emplace_back();
    Chunk& chunk = chunks_[entry.offset / chunk_bytes];
    chunk.first = std::min(chunk.first, entry.offset);
    chunk.end = std::max(chunk.end, entry.offset + entry.size);
    ++chunk.items;
  }
}

void ReadAhead::read(const SealedFile& file, const ItemEntry& entry, Bytes& item) {
  Chunk& chunk = chunks_[entry.offset / chunk_bytes];
  const std::uint64_t size = chunk.end - chunk.first;
  std::unique_lock lock(chunk.mutex);
  const bool is_last = ++chunk.served % chunk.items == 0;
  if (chunk.bytes.empty()) {
    if (is_last || held_bytes_ + size > most_held_bytes) {
      lock.unlock();
      return file.read(entry.offset, entry.size, item);
    }
    Bytes bytes;  // A read that fails must leave nothing for the next item.
    file.read(chunk.first, size, bytes);
    chunk.bytes = std::move(bytes);
    held_bytes_ += size;
  }
  const ByteView bytes = ByteView(chunk.bytes).subspan(entry.offset - chunk.first, entry.size);
  item.assign(bytes.begin(), bytes.end());
  if (is_last) held_bytes_ -= std::exchange(chunk.bytes, {}).size();
}

}  // namespace spikemux::checkpoint
