// The spikes of a process's sources since the last whole checkpoint, and their place in brief items.
#pragma once

#include <optional>
#include <string>

#include "checkpoint/context.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// A source's *train* is the gaps between its spikes' steps, as varints, from the anchor on. In a stored
/// brief item, it comes as an array before the host's bytes. So the log is copied, checked and moved to other
/// layouts with the items, and needs no files of its own.
class SpikeLog {
 public:
  /// Empty. `anchor` is the step of a whole checkpoint, or 0.
  SpikeLog(Placement placement, Rank rank, Step anchor);
  /// From this process's stored brief items.
  SpikeLog(Placement placement, Rank rank, Step anchor, ItemReader& stored);

  Step anchor() const { return anchor_; }
  std::uint64_t bytes() const { return bytes_; }
  ByteView train(std::uint32_t index) const { return text_bytes(trains_[index].gaps); }

  void add(std::span<const Spike> spikes);
  /// Has the host save its brief items, and passes them on with their trains.
  void save(Replayer& host, Slices slices, ItemWriter& stored) const;

 private:
  struct Train {
    std::string gaps;  ///< It holds the first few in place.
    Step last = 0;
  };

  Placement placement_;
  Rank rank_;
  Step anchor_;
  std::vector<Train> trains_;
  Bytes gap_;
  std::uint64_t bytes_ = 0;
};

/// The host's bytes of stored brief items.
class WithoutTrains final : public ItemReader {
 public:
  explicit WithoutTrains(ItemReader& stored) : stored_(stored) {}
  void read(SourceId id, Bytes& item) override;

 private:
  ItemReader& stored_;
};

/// Goes through one train.
class TrainCursor {
 public:
  TrainCursor(ByteView train, Step anchor) : rest_(train), step_(anchor) {}
  /// Moves past `steps`, and appends the spikes among them to a list for SpikeTrains::add.
  void copy(Interval steps, Bytes& list, Bytes& scratch);

 private:
  ByteReader rest_;
  Step step_;
};

/// Brings all processes' logs to each of them, some steps at a time.
class LogGatherer {
 public:
  /// Collective, as is next().
  LogGatherer(const Context& context, const SpikeLog& log, StepRange range);
  /// Null after the last.
  const SpikeTrains* next();

 private:
  const Context& context_;
  StepRange rest_;
  Step steps_at_once_;
  std::vector<TrainCursor> cursors_;
  std::optional<SpikeTrains> trains_;
};

}  // namespace spikemux::checkpoint
