// Spares a replay the synapses whose weights are known for a later step: see Past in spikemux/replay.hpp.
#pragma once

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
  /// Loads the weights that are stored for that step, once its spikes are replayed.
  void arrive_at(Step step, Network& network, Workers& workers, LargeArray<double>& room);

 private:
  void find_skipped(const Network& network, Workers& workers,
                    const std::function<bool(SourceId)>& has_stayed = {});
  void add_stretches(const LearningRow& row, RowReplayer& replayer) const;

  std::span<const Shortcut> ahead_;
  std::vector<Slices> skipped_;  // by position; empty if none are
};

}  // namespace spikemux::sim
