// Goes through the learning rows of a process, in an order that suits a replay.
#pragma once

#include <atomic>
#include <optional>

#include "simulator/engine/rows/network.hpp"
#include "simulator/replay/row_replayer.hpp"

namespace spikemux::sim {

/// A block's row may have a single synapse, which does not repay preparing its source. So a worker takes a
/// window of sources through several blocks.
class LearningRows {
 public:
  using Visit = std::function<void(const LearningRow&)>;
  /// Says whether a row is wanted, before its synapses are read. It gets the model's type.
  using Filter = std::function<bool(SynapseType, const Row&, const SourceTrace&)>;

  /// Says which slices are not wanted in the block that begins at a position, or without one in any rows.
  using Unwanted = std::function<Slices(std::optional<std::uint32_t> block)>;

  /// Of all learning types of the model, or `only` one.
  LearningRows(Network& network, Slices slices, std::optional<SynapseType> only = {});

  /// Before each pass but the first.
  void rewind() { next_claim_ = 0; }
  /// All workers together see each learning synapse of the slices once.
  void pass(Worker worker, const Visit& visit, const Filter& filter = {}, const Unwanted& unwanted = {});

 private:
  /// One window's rows of some blocks.
  struct Claim {
    SynapseType type = 0;
    SourceId window = 0;
    std::vector<const RowIndex*> indices = {};
    double synapses = 0;
  };

  void add_claims(SynapseType type);
  /// `traces` are by source, from that of the first row on.
  void visit_rows(Worker worker, SynapseType type, std::span<const RowSpike> rows, const SourceTrace* traces,
                  DeliveryBatch& batch, const Visit& visit, const Filter& filter);

  Network& network_;
  Slices slices_;
  std::vector<SynapseType> types_;  // without blocks
  std::vector<Claim> claims_;       // with them
  std::atomic<std::size_t> next_claim_ = 0;
};

}  // namespace spikemux::sim
