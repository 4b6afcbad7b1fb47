// Copies files' worth of bytes between processes, in bounded memory.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "spikemux/communicator.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::checkpoint {

inline constexpr std::size_t stream_chunk_bytes = 128 << 10;

/// How many chunks may be under way. Spike frames share the link, and queue behind them.
/// A process with slices has so much state that its intervals are long, and its copies would take longer
/// still.
enum class ChunkWindow : unsigned { beside_spikes = 2, with_slices = 8, full_speed = 32 };

struct Outflow {
  Rank to = 0;
  std::function<void(Bytes&)> next_chunk;  ///< Replaces the bytes; by none at the end.
  ChunkWindow window = ChunkWindow::full_speed;
};

struct Inflow {
  Rank from = 0;
  std::function<void(ByteView)> take_chunk;
};

/// Replaces `chunk` by so many bytes of a file that has them.
void read_chunk(File& file, std::uint64_t offset, std::size_t size, Bytes& chunk);
/// For an Outflow of a whole file.
std::function<void(Bytes&)> chunks_of(File& file);
Inflow inflow_to(File& file, Rank from);

/// Sends and receives at the same time, so that the flows may form a ring. All of a ring need one window.
void stream(Communicator& communicator, Channel channel, std::optional<Outflow> out, std::vector<Inflow> in);

}  // namespace spikemux::checkpoint
