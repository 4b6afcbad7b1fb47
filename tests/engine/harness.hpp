// Runs a model's engines as threads of one process, and the reference beside them.
#pragma once

#include <map>
#include <mutex>
#include <ostream>

#include "simulator/engine/engine.hpp"

namespace spikemux::sim::test {

struct Layout {
  Rank processes = 1;
  Thread threads = 1;
  Worker workers = 1;
  Compression compression = Compression::automatic;
  Sharing sharing = Sharing::automatic;
  DeliveryLimits delivery = {};
  Step saves_at = 0;           ///< It saves after this step, and goes on. It also tries brief items.
  bool apart = false;          ///< Each process is on a machine of its own, so late rows wait.
  bool holds = false;          ///< It holds the spikes of some steps back, and renews all meanwhile.
  bool holds_workers = false;  ///< See make_held_workers().
  /// If not 0, each engine gets the rows of one with so many workers, and with partly other neurons.
  Worker former_workers = 0;
};

std::ostream& operator<<(std::ostream& out, const Layout& layout);

/// All that no layout may change.
struct Outcome {
  std::vector<Spike> record;
  std::vector<Sample> samples;
  std::uint64_t synapses = 0;
  std::uint64_t synaptic_events = 0;
  Digest delivery_digest = 0;
  friend bool operator==(const Outcome&, const Outcome&) = default;
};

std::ostream& operator<<(std::ostream& out, const Outcome& outcome);

/// A checkpoint in memory.
class Items final : public ItemWriter, public ItemReader {
 public:
  void add(SourceId id, ByteView item) override {
    const std::lock_guard lock(mutex_);
    items_[id].assign(item.begin(), item.end());
  }
  void read(SourceId id, Bytes& item) override { item = items_.at(id); }

 private:
  std::mutex mutex_;
  std::map<SourceId, Bytes> items_;
};

/// A run that can be continued, on one layout after another.
class Trial {
 public:
  explicit Trial(const Model& model, bool audit = true) : model_(model), audit_(audit) {}

  /// With a `detour`, the engines first simulate so many steps from step 0, as before a rollback.
  Trial& run_to(Step last, const Layout& layout, Step detour = 0);

  /// A neuron's state after the last run_to.
  Bytes item(SourceId neuron) const {
    Bytes bytes;
    saved_->read(neuron, bytes);
    return bytes;
  }

  Outcome outcome;
  Digest fingerprint = 0;
  std::uint64_t entries = 0;  ///< Of the last run_to.
  std::vector<EngineStats> stats;

 private:
  const Model& model_;
  bool audit_;
  Step step_ = 0;
  std::unique_ptr<Items> saved_;
};

Outcome simulate(const Model& model, const Layout& layout, bool audit = true);
Outcome reference_outcome(const Model& model, bool audit = true);

/// Steps of 0.1 ms, then `body`.
Model model_from(const std::string& body, double duration_ms, std::uint64_t seed = 1);

}  // namespace spikemux::sim::test
