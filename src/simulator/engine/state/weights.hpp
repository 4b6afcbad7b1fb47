// The weights of a run's synapses, without building its network.
#pragma once

#include <functional>

#include "simulator/model/model.hpp"
#include "simulator/model/weight_choice.hpp"
#include "spikemux/stored_checkpoint.hpp"

namespace spikemux::sim {

using WeightVisitor =
    std::function<void(SourceId source, SourceId target, Receptor receptor, double weight, Step delay)>;

/// Whether the type's weights can have changed since the start.
bool needs_checkpoint(const Model& model, SynapseType type);

/// Weights that need a checkpoint are those of the newest in the folder when the reader is made. It draws the
/// connections of only those targets that the choice can reach, and replays only the chosen ones.
class WeightReader {
 public:
  struct Options {
    /// It sees the checkpoint before any weight is read.
    std::function<void(const StoredCheckpoint&)> check = [](const StoredCheckpoint&) {};
    /// Called whenever files have been opened by the folder's name, before anything from them is visited.
    std::function<void()> after_opening = [] {};
    /// Edge files and fixed_outdegree cannot be drawn by target. Beyond so many such synapses, it goes
    /// through them again for each part of the targets.
    double most_kept = 1 << 27;
    /// For a model that changes on its way: the one that the checkpoint of that step was saved with. It has
    /// the same connections, and outlives the reader.
    std::function<const Model&(Step)> model_of = {};
  };

  /// Keeps `model` and `disk` by reference.
  WeightReader(const Model& model, Disk& disk, const Path& folder, WeightChoice choice, Options options);
  ~WeightReader();

  /// The checkpoint's, or 0 if none is needed.
  Step step() const;
  /// By target, then by source, on the caller's thread.
  void visit(const WeightVisitor& visit);
  /// As a WeightScan.
  void scan(Worker workers, const WeightTerm& add, const std::function<void(Worker)>& end_portion);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

/// Visits all synapses of `type`, and returns the reader's step.
Step read_weights(const Model& model, Disk& disk, const Path& folder, SynapseType type,
                  const WeightVisitor& visit);

}  // namespace spikemux::sim
