// The synapse models with state. What depends only on the source's spikes is the same for all its synapses
// of a type, so it is kept once for a row of them.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "simulator/model/model.hpp"
#include "spikemux/bytes.hpp"
#include "spikemux/placement.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {

SourceTrace initial_trace(const SynapseTypeSpec& type);
/// Passes a spike sent at `step`. Returns the release, which is 1 for a type that learns.
double advance_trace(const SynapseTypeSpec& type, double step_ms, Step step, SourceTrace& trace);

/// A spike, with what the synapses of one type need of its source's trace.
struct Arrival {
  union {
    double value = 0;           ///< For pair STDP, the gain of the potentiations. Otherwise the release.
    const SourceTrace* before;  ///< For a DeclaredRule or an individual type: the trace that it has found.
  };
  Step previous = 0;  ///< The source's spike before. It is `step` if nothing potentiates.
  Step step = 0;
};

/// Turns an individual type's arrival into that of its learning synapses that have nothing of their own.
Arrival common_arrival(const SynapseTypeSpec& type, double step_ms, const Arrival& arrival);

/// Some sources, as ranges that ascend and lie apart.
class SourceRanges {
 public:
  SourceRanges() = default;
  /// They may come in any order, and overlap.
  explicit SourceRanges(std::vector<SourceRange> ranges);

  std::span<const SourceRange> ranges() const { return ranges_; }
  bool contains(SourceId source) const;
  std::uint64_t size() const;

 private:
  std::vector<SourceRange> ranges_;
};

/// For each type with a trace, the sources of its projections.
std::map<SynapseType, SourceRanges> traced_sources(const Model& model);
void write_trace(SynapseType type, const SourceTrace& trace, ByteWriter& out);
SynapseType read_trace(const Model& model, ByteReader& in, SourceTrace& trace);

/// Whether the synapses of any projection keep a Learned::own.
inline bool has_own_values(const Model& model) {
  return std::ranges::any_of(model.projections, [&](const Projection& each) {
    return initial_own(model.synapse_types[each.type]).has_value();
  });
}

/// No learning synapse has a longer one.
Step longest_learning_delay(const Model& model);

/// One learning synapse's term in the digest of all weights.
inline Digest weight_digest(SourceId source, SourceId target, double weight) {
  return mix(mix(std::uint64_t{source} << 32 | target) + std::bit_cast<std::uint64_t>(weight + 0.0));
}

/// A trace may lie across two lines.
inline void prefetch_trace(const SourceTrace& trace) {
  prefetch(&trace);
  prefetch(&trace.last_step);
}

/// advance_trace() for many traces, so that their exponentials share vectors.
class TraceBatch {
 public:
  explicit TraceBatch(double step_ms) : step_ms_(step_ms) {}

  /// Keeps both references. A trace may be added again, in step order.
  void add(const SynapseTypeSpec& type, Step step, SourceTrace& trace) {
    if (size_ == spikes_.size()) spikes_.resize(2 * size_ + 1);
    if (runs_.empty() || runs_.back().type != &type) runs_.push_back({&type, size_});
    spikes_[size_++] = {&trace, std::exchange(trace.last_step, step), step};
  }
  /// Empties the batch. Returns an arrival for each of its spikes.
  std::span<const Arrival> advance_all() { return advance_all(befores_); }
  /// The same, with the room that Arrival::before points into. That is valid until it is given again.
  std::span<const Arrival> advance_all(std::vector<SourceTrace>& befores);

 private:
  struct Passage {
    SourceTrace* trace;
    Step previous;
    Step step;
  };

  /// Consecutive spikes of one type.
  struct Run {
    const SynapseTypeSpec* type;
    std::size_t first;
  };

  /// Calls visit(rule, run, end) for each run, with the rule of its synapse model.
  template <class Visit>
  void for_each_run(Visit visit) const;

  double step_ms_;
  std::vector<Passage> spikes_;
  std::size_t size_ = 0;
  std::vector<Run> runs_;
  std::vector<double> decays_;  // up to most_trace_decays for each spike
  std::vector<Arrival> arrivals_;
  std::vector<SourceTrace> befores_;
};

class NeededSpikes;

/// The past spikes of some neurons, as incoming STDP synapses need them.
class SpikeHistory {
 public:
  /// Neurons are addressed by their position in `neurons`, which need not ascend.
  SpikeHistory(const Model& model, std::span<const SourceId> neurons);
  ~SpikeHistory();

  /// Each neuron's spikes in step order. Different neurons may be changed at the same time.
  void add(std::uint32_t index, Step step);
  /// Lets the cache misses of some calls of add() overlap.
  void prefetch_for_adding(std::span<const std::uint32_t> indices) const;
  /// Forgets the spikes outside `ranges`, which come from NeededSteps. The neuron's trace is not changed.
  void keep_only(std::uint32_t index, std::span<const Interval> ranges);
  void keep_only(std::uint32_t index, const NeededSpikes& needed);

  /// If `only` leaves any spike out, what it writes is *partial*.
  void save(std::uint32_t index, ByteWriter& out, const NeededSpikes* only = nullptr) const;
  /// Returns whether that was partial. Then the neuron also keeps those of its present spikes that are older.
  bool load(std::uint32_t index, ByteReader& in);
  /// With a history of the same neurons.
  void swap_spikes(std::uint32_t index, SpikeHistory& other);
  void clear(std::uint32_t index);
  std::size_t bytes() const;
  /// bytes() and what save() writes, for one neuron that holds so many spikes.
  static double predict_bytes(const Model& model, double spikes);
  static double predict_saved_bytes(const Model& model, double spikes);

  class Impl;
  const Impl& impl() const { return *impl_; }

 private:
  std::unique_ptr<Impl> impl_;
};

}  // namespace spikemux::sim
