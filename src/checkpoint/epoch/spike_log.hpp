// The spikes of a process's sources since the last whole checkpoint, and their place in brief items.
#pragma once

#include <optional>
#include <string>

#include "checkpoint/epoch/context.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// A source's *train* is the gaps between its spikes' steps, as varints, from the anchor on. In a stored
/// brief item, it comes as an array before the application's bytes. So the log is copied, checked and moved
/// to other layouts with the items, and needs no files of its own.
class SpikeLog {
 public:
  /// Empty. `anchor` is the step of a whole checkpoint, or 0.
  SpikeLog(Placement placement, Rank rank, Step anchor);
  /// From this process's stored brief items.
  SpikeLog(Placement placement, Rank rank, Step anchor, ItemReader& stored);

  const Placement& placement() const { return placement_; }
  Step anchor() const { return anchor_; }
  std::uint64_t bytes() const {
    file_all();
    return bytes_;
  }
  ByteView train(std::uint32_t index) const {
    file_all();
    return text_bytes(trains_[index].gaps);
  }

  void add(std::span<const Spike> spikes);
  /// Has the application save its brief items, and passes them on with their trains.
  void save(Replayer& host, Slices slices, ItemWriter& stored) const;

 private:
  struct Train {
    std::string gaps;  ///< It holds the first few in place.
    Step last = 0;
  };
  struct Unfiled {
    std::uint32_t index;
    Step step;
  };

  [[noreturn]] void refuse(SourceId source) const;
  void file_next_group() const;
  void file_all() const {
    while (unfiled_count_ > 0) file_next_group();
  }

  Placement placement_;
  Rank rank_;
  Step anchor_;
  // All workers wait during add(), and a train is never in the cache. So spikes first gather by groups of
  // trains, which take turns to be filed.
  mutable std::vector<Train> trains_;
  mutable std::vector<std::vector<Unfiled>> unfiled_;
  mutable std::size_t unfiled_count_ = 0;
  mutable std::size_t next_group_ = 0;
  mutable std::uint64_t bytes_ = 0;
};

/// The application's bytes of stored brief items.
class WithoutTrains final : public ItemReader {
 public:
  explicit WithoutTrains(ItemReader& stored) : stored_(stored) {}
  void read(SourceId id, Bytes& item) override;
  Totals totals() const override { return stored_.totals(); }

 private:
  ItemReader& stored_;
};

/// Goes through one train.
class TrainCursor {
 public:
  TrainCursor(ByteView train, Step anchor) : rest_(train), step_(anchor) {}
  /// Moves past `steps`, and replaces `train` by the spikes among them, as SpikeTrains::add() takes them.
  void copy(Interval steps, Bytes& train);

 private:
  ByteReader rest_;
  Step step_;
};

/// Brings all processes' logs to each of them, some steps at a time.
class LogGatherer {
 public:
  /// Collective, as is next(). A turn ends at each of the `breaks`, which ascend. Keeps that span.
  LogGatherer(Communicator& communicator, const SpikeLog& log, StepRange range,
              std::span<const Shortcut> breaks = {});
  /// The other processes then get no spikes of those own sources for which it does not hold.
  void share_only(const std::function<bool(SourceId)>& is_shared);
  /// This process then gets the spikes of only those sources for which it holds. It is asked as they come.
  void keep_only(std::function<bool(SourceId)> is_kept) { is_kept_ = std::move(is_kept); }
  /// Null after the last.
  const SpikeTrains* next();
  /// Collective: gathers what next() will give, and leaves its last result valid. False if that is null.
  bool look_ahead();

 private:
  /// Adds a part of each process's sources to `ahead_`.
  void gather(std::uint64_t round);

  Communicator& communicator_;
  const Placement& placement_;
  StepRange rest_;
  std::span<const Shortcut> breaks_;
  Step steps_at_once_;
  std::uint64_t rounds_;  // of a turn
  std::function<bool(SourceId)> is_kept_ = [](SourceId) { return true; };
  std::vector<TrainCursor> cursors_;
  std::vector<bool> is_withheld_;  // like those
  std::optional<SpikeTrains> trains_;
  std::optional<SpikeTrains> ahead_;
};

}  // namespace spikemux::checkpoint
