#include "transport/ring.hpp"

#include <algorithm>

#include "transport/message.hpp"

namespace spikemux {

std::size_t RingWriter::write(std::span<const ByteView> parts) {
  const std::size_t total = total_size(parts);
  std::size_t written = 0;
  while (written < total) {
    // At most a quarter of a lap, so that the reader can work on one chunk while the next is written.
    const std::size_t space = std::min({room(), left_in_lap(position_), capacity() / 4});
    if (space == 0) break;
    const std::size_t size = std::min(total - written, space - sizeof(Header));
    copy_from_parts(parts, written, {at(position_) + sizeof(Header), size});
    publish(size);
    written += size;
  }
  return written;
}

std::size_t RingWriter::room() {
  // One line stays free, for publish to inspect.
  const auto known_room = [this] { return capacity() - line_bytes - (position_ - known_consumed_); };
  if (known_room() > 0) return known_room();
  // Announced before the look, so that a thread about to sleep cannot miss the reader's next report.
  blocked_at_.store(known_consumed_);
  known_consumed_ = consumed().load();
  if (known_room() > 0) blocked_at_.store(not_blocked);
  return known_room();
}

void RingWriter::publish(std::size_t chunk_size) {
  const std::uint64_t next = position_ + footprint(chunk_size);
  // The reader looks there next, and the last lap's payload may happen to read as a header.
  if (announced_size(next) != 0) header(next).store(0, std::memory_order_relaxed);
  header(position_).store(lap_mark(position_) | static_cast<Header>(chunk_size), std::memory_order_release);
  position_ = next;
  __builtin_prefetch(at(next + line_bytes));
  __builtin_prefetch(at(next + 2 * line_bytes));
}

}  // namespace spikemux
