// Copies a link in short rounds between the checkpoints, so that a slow path holds up neither those nor the
// simulation. No checkpoint builds on the link until it is complete.
//
// Spike frames queue behind whatever fills a path. So the chunks go a little below its speed, unless that is
// too slow to arrive before the next checkpoint. journal/cheap-saving.md has the measurements.
#pragma once

#include <deque>

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/epoch/streaming.hpp"
#include "checkpoint/files/part.hpp"

namespace spikemux::checkpoint {

/// On several sites. It talks on checkpoint_channel.
class LinkSending {
 public:
  /// Seals the part of the `chain`'s last link. The next checkpoint is expected in a `period`.
  LinkSending(const Context& context, std::unique_ptr<PartWriter> part, const Chain& chain,
              ChunkWindow window, Duration period);

  /// Collective. Goes on until the link is durable twice, or until `has_other_work` on any process.
  void send_until(const std::function<bool()>& has_other_work);

  const CheckpointId& id() const { return id_; }
  bool is_complete() const { return is_complete_; }
  /// What all its rounds would have taken at full speed.
  Duration time() const { return time_; }
  /// For a checkpoint: with this, a spike frame waits little behind its chunks on the slowest path.
  ChunkWindow window() const { return window_; }

 private:
  void begin_copy();
  /// Gives the bytes that this process has sent.
  std::uint64_t send_round(TimePoint began);
  /// Collective, and sets the next one's pace. Gives whether any process has other work.
  bool end_round(TimePoint began, std::uint64_t bytes, bool has_other_work);
  void publish();

  const Context& context_;
  std::unique_ptr<PartWriter> part_;
  const CopyLayout& layout_;
  CheckpointId id_;
  ChunkWindow window_;
  TimePoint wanted_by_;
  std::size_t nth_ = 0;       // of the copies
  std::uint64_t unsent_ = 0;  // of that one
  std::uint64_t rounds_ = 0;  // likewise
  std::uint64_t speed_ = 0;   // the best of those rounds, in bytes a second
  std::uint64_t pace_ = 0;    // of the next round; 0 for full speed
  std::deque<NewFile> copies_;
  std::vector<Inflow> inflows_;
  Duration time_{};
  bool is_complete_ = false;
};

}  // namespace spikemux::checkpoint
