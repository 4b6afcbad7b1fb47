// Copies a link in short rounds between the checkpoints, so that a slow path holds up neither those nor the
// simulation. No checkpoint builds on the link until it is complete.
#pragma once

#include <deque>

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/epoch/streaming.hpp"
#include "checkpoint/files/part.hpp"

namespace spikemux::checkpoint {

/// On several sites. It talks on checkpoint_channel.
class LinkSending {
 public:
  /// Seals the part of the `chain`'s last link.
  LinkSending(const Context& context, std::unique_ptr<PartWriter> part, const Chain& chain,
              ChunkWindow window);

  /// Collective. Goes on until the link is durable twice, or until `has_other_work` on any process.
  void send_until(const std::function<bool()>& has_other_work);

  const CheckpointId& id() const { return id_; }
  bool is_complete() const { return is_complete_; }
  /// Of all its rounds.
  Duration time() const { return time_; }
  /// With this, a spike frame waits little behind the chunks on the slowest path.
  ChunkWindow window() const { return window_; }

 private:
  void begin_copy();
  /// Gives the bytes that this process has sent.
  std::uint64_t send_round(TimePoint end);
  void publish();

  const Context& context_;
  std::unique_ptr<PartWriter> part_;
  const CopyLayout& layout_;
  CheckpointId id_;
  ChunkWindow window_;
  std::size_t nth_ = 0;                     // of the copies
  std::function<void(Bytes&)> next_chunk_;  // empty once all are sent
  std::deque<NewFile> copies_;
  std::vector<Inflow> inflows_;
  Duration time_{};
  bool is_complete_ = false;
};

}  // namespace spikemux::checkpoint
