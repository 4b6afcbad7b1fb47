// Spares a replay the synapses whose weights are known for a later step: see Past in spikemux/replay.hpp.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "simulator/engine/rows/network.hpp"
#include "simulator/replay/row_replayer.hpp"

namespace spikemux::sim {

/// For the stages of one replay. Only weights are taken from a shortcut: the traces and the targets' spikes
/// go through all steps, since the other synapses need them.
class Shortcuts {
 public:
  /// Before the first stage, and before each later one. Both keep the span.
  void begin(const Network& network, Workers& workers, const Past& past);
  void go_on(const Network& network, Workers& workers, std::span<const Shortcut> ahead);
  /// Gives the `replayer` those synapses of the row that have no shortcut ahead.
  void add_rest(const LearningRow& row, RowReplayer& replayer) const {
    skipped_.empty() ? replayer.add(row) : add_stretches(row, replayer);
  }
  /// For LearningRows::Unwanted: the slices that all those neurons skip, so that their rows need not be read.
  Slices skipped_by_all(std::optional<std::uint32_t> block) const {
    return skipped_.empty() ? 0 : block ? skipped_in_block_.at(*block) : skipped_everywhere_;
  }
  /// Loads the weights that are stored for that step, once its spikes are replayed.
  void arrive_at(Step step, Network& network, Workers& workers, LargeArray<double>& room);

 private:
  void find_skipped(const Network& network, Workers& workers,
                    const std::function<bool(SourceId)>& has_stayed = {});
  void find_skipped_by_all(const Network& network);
  void add_stretches(const LearningRow& row, RowReplayer& replayer) const;

  std::span<const Shortcut> ahead_;
  std::vector<Slices> skipped_;                       // by position; empty if none are
  std::map<std::uint32_t, Slices> skipped_in_block_;  // by its first position
  Slices skipped_everywhere_ = 0;
};

}  // namespace spikemux::sim
