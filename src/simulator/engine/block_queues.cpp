#include "simulator/engine/block_queues.hpp"

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

#include <algorithm>
#include <utility>

namespace spikemux::sim {
namespace {

/// More than these do not stay in a core's caches until they are read.
constexpr std::size_t cached_chunks = (2 << 20) / BlockQueues::chunk_bytes;

/// Unlike plain stores, these neither read the lines that they fill nor take room in the caches.
void stream_chunk(const std::byte* from, std::byte* to) {
#if defined(__x86_64__)
  const auto* source = reinterpret_cast<const __m128i*>(from);
  auto* target = reinterpret_cast<__m128i*>(to);
#pragma GCC unroll 8
  for (std::size_t i = 0; i < BlockQueues::chunk_bytes / sizeof(__m128i); ++i) {
    _mm_stream_si128(target + i, _mm_load_si128(source + i));
  }
#else
  std::copy_n(from, BlockQueues::chunk_bytes, to);
#endif
}

}  // namespace

// The extra chunks also make the pool large enough to be mapped, and so aligned to pages.
BlockQueues::BlockQueues(std::uint32_t blocks, std::size_t capacity_bytes)
    : tails_(blocks), spare_chunks_(capacity_bytes / chunk_bytes + most_at_once) {
  chunks_ = LargeArray<std::byte>(spare_chunks_ * chunk_bytes + write_ahead);
}

std::byte* BlockQueues::extend(std::uint32_t block) {
  if (free_ == no_chunk) {
    free_ = static_cast<std::uint32_t>(next_.size());
    next_.push_back(no_chunk);
  }
  const std::uint32_t chunk = free_;
  const std::uint32_t full = last_chunk(block);
  --spare_chunks_;
  if (full == no_chunk || next_.size() <= cached_chunks) {
    free_ = std::exchange(next_[chunk], full);
    return &chunks_[chunk * chunk_bytes];
  }
  // The full chunk is in the cache, so it is the better one to fill again.
  stream_chunk(start_of(full), &chunks_[chunk * chunk_bytes]);
  free_ = std::exchange(next_[chunk], std::exchange(next_[full], chunk));
  return &chunks_[full * chunk_bytes];
}

void BlockQueues::clear(std::uint32_t block) {
  for (std::uint32_t chunk = last_chunk(block); chunk != no_chunk; ++spare_chunks_) {
    chunk = std::exchange(next_[chunk], std::exchange(free_, chunk));
  }
  tails_[block] = nullptr;
}

}  // namespace spikemux::sim
