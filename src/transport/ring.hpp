// A stream of bytes from one process to another through shared memory.
//
// The stream is cut into chunks. Each starts on a cache line with a header, which the writer stores last
// and the reader watches, so a short message costs one line passed between cores. A header holds the lap,
// so nothing needs clearing; and the reader reports its position only once in a quarter of a lap.
#pragma once

#include <atomic>
#include <bit>
#include <optional>

#include "spikemux/bytes.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux {

/// Both ends' view of the memory: `capacity` bytes of chunks, then the reader's position.
class RingMemory {
 public:
  static constexpr std::size_t min_capacity = 1 << 10;
  static constexpr std::size_t max_capacity = 1 << 20;
  static constexpr std::size_t tail_bytes = 2 * line_bytes;  // processors fetch lines in pairs

  static constexpr std::size_t bytes_for(std::size_t capacity) { return capacity + tail_bytes; }
  static constexpr bool is_valid_size(std::size_t bytes) {
    const std::size_t capacity = bytes - tail_bytes;
    return capacity >= min_capacity && capacity <= max_capacity && std::has_single_bit(capacity);
  }

  /// `memory` is aligned to a line, and zeroed before either end uses it.
  explicit RingMemory(std::span<std::byte> memory)
      : start_(memory.data()),
        capacity_(memory.size() - tail_bytes),
        lap_shift_(std::countr_zero(capacity_)) {}

 protected:
  using Header = std::uint32_t;  ///< The chunk's size, never 0, and above it the lap.
  static constexpr unsigned size_bits = 20;

  std::byte* at(std::uint64_t position) const { return start_ + (position & (capacity_ - 1)); }
  std::size_t capacity() const { return capacity_; }
  std::size_t left_in_lap(std::uint64_t position) const { return capacity_ - (position & (capacity_ - 1)); }
  Header lap_mark(std::uint64_t position) const { return Header(position >> lap_shift_) << size_bits; }

  std::atomic_ref<Header> header(std::uint64_t position) const {
    return std::atomic_ref(*reinterpret_cast<Header*>(at(position)));
  }
  std::atomic_ref<std::uint64_t> consumed() const {
    return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(start_ + capacity_));
  }

  /// The size of the chunk that the memory at `position` announces for this lap, or 0.
  std::size_t announced_size(std::uint64_t position) const {
    const Header size = header(position).load() ^ lap_mark(position);
    return size >> size_bits == 0 ? size : 0;
  }

  static std::size_t footprint(std::size_t chunk_size) {
    return (sizeof(Header) + chunk_size + line_bytes - 1) & ~(line_bytes - 1);
  }

 private:
  std::byte* start_;
  std::size_t capacity_;
  int lap_shift_;
};

class RingWriter : RingMemory {
 public:
  using RingMemory::RingMemory;

  /// Takes as much of the concatenated parts as there is room for, and returns how much.
  std::size_t write(std::span<const ByteView> parts);
  /// Whether the last write fell short and the reader has moved on since. Safe from any thread.
  bool can_resume() const {
    const std::uint64_t blocked_at = blocked_at_.load();
    return blocked_at != not_blocked && consumed().load() != blocked_at;
  }

 private:
  static constexpr std::uint64_t not_blocked = ~std::uint64_t{0};

  std::size_t room();
  void publish(std::size_t chunk_size);

  std::uint64_t position_ = 0;
  std::uint64_t known_consumed_ = 0;
  std::atomic<std::uint64_t> blocked_at_ = not_blocked;
};

class RingReader : RingMemory {
 public:
  using RingMemory::RingMemory;

  /// Safe from any thread.
  bool has_chunk() const { return announced_size(position()) != 0; }
  /// Starts fetching what follows the next chunk's first line.
  void prefetch() const {
    __builtin_prefetch(at(position() + line_bytes));
    __builtin_prefetch(at(position() + 2 * line_bytes));
  }

  /// The next chunk, or an empty one. Nothing if the memory was damaged.
  std::optional<ByteView> peek() const {
    const std::size_t size = announced_size(position());
    if (footprint(size) > left_in_lap(position())) return std::nullopt;
    return ByteView(at(position()) + sizeof(Header), size);
  }

  /// Moves past the chunk that peek gave. Returns whether the writer was told of the room.
  bool pop(ByteView chunk) {
    const std::uint64_t next = position() + footprint(chunk.size());
    position_.store(next, std::memory_order_relaxed);
    if (next - reported_ < capacity() / 4) return false;
    consumed().store(reported_ = next);
    return true;
  }

  using RingMemory::capacity;

 private:
  std::uint64_t position() const { return position_.load(std::memory_order_relaxed); }

  std::atomic<std::uint64_t> position_ = 0;
  std::uint64_t reported_ = 0;
};

}  // namespace spikemux
