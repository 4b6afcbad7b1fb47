// The learning synapses of a process in the order of the stored lists, cut up for the workers that read them.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "simulator/engine/state/feed_parts.hpp"
#include "simulator/engine/state/record_stream.hpp"
#include "simulator/replay/slices.hpp"

namespace spikemux::sim {

/// A run is neighbouring slots of one type. A worker that has rows of its own reads those. Rows that hold all
/// workers' synapses are cut into consecutive parts, one for each reader.
class LearningRuns {
 public:
  /// `synapses` counts those of all slices. It may leave out the neurons that are not `chosen`, by position.
  LearningRuns(Network& network, std::uint64_t synapses, Slices slices,
               std::span<const std::uint8_t> chosen = {});

  /// Otherwise the readers are the workers, and each has only its own neurons' synapses.
  bool are_shared() const { return are_shared_; }
  Worker readers() const { return static_cast<Worker>(kept_.size()); }
  /// As stream_records(), with positions as targets. It may leave out those that are
  /// not among their worker's `width` neurons from the index `first` on.
  template <class Visit>
  void read(Worker reader, std::uint32_t first, std::uint32_t width, const Visit& visit) {
    stream_records([&](const auto& take) { list_runs(reader, first, width, take); }, visit);
  }
  /// The learned_doubles() of each slice.
  std::vector<std::uint64_t> count_by_slice() const;

 private:
  struct SlotRun {
    SynapseType type;
    Slot first;
    Slot end;
  };

  void list_runs(Worker reader, std::uint32_t first, std::uint32_t width,
                 const std::function<void(LearningRecords)>& take);
  void find_runs(Worker reader, const std::function<void(const SlotRun&)>& take) const;

  Network& network_;
  std::uint64_t synapses_;
  Slices slices_;
  bool are_shared_;
  std::vector<std::vector<FeedPart>> feed_parts_;  // by reader, if there are blocks
  /// By reader, so that later passes need not go through the rows. Not kept if that would take much memory.
  std::vector<std::optional<std::vector<SlotRun>>> kept_;
};

}  // namespace spikemux::sim
