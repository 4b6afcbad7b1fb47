// The synapse models with state. What depends only on the source's spikes is the same for all its synapses
// of a type, so it is kept once for a row of them.
#pragma once

#include <memory>
#include <span>

#include "simulator/model/model.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

/// What a synapse type remembers of one source's spikes.
struct SourceTrace {
  double first = 0;    ///< u, or K.
  double second = 0;   ///< x.
  Step last_step = 0;  ///< 0 before the first spike.
};

SourceTrace initial_trace(const SynapseTypeSpec& type);
/// Passes a spike sent at `step`. For tsodyks2, the effective weight is then w * release(trace).
void advance_trace(const SynapseTypeSpec& type, double step_ms, Step step, SourceTrace& trace);
inline double release(const SourceTrace& trace) { return trace.second * trace.first; }

/// The past spikes of some neurons, as incoming STDP synapses need them.
class SpikeHistory {
 public:
  /// Neurons are addressed by their position in `neurons`, which need not ascend.
  SpikeHistory(const Model& model, std::span<const SourceId> neurons);
  ~SpikeHistory();

  /// Each neuron's spikes in step order. Different neurons may be changed at the same time.
  void add(std::uint32_t index, Step step);
  /// No synapse will ask again about a spike of this neuron before `step`, other than through the sum that
  /// later ones carry.
  void forget_before(std::uint32_t index, Step step);

  void save(std::uint32_t index, ByteWriter& out) const;
  void load(std::uint32_t index, ByteReader& in);
  void clear(std::uint32_t index);
  std::size_t bytes() const;

  class Impl;
  const Impl& impl() const { return *impl_; }

 private:
  std::unique_ptr<Impl> impl_;
};

/// stdp_pl_synapse_hom, with vector instructions. One for each worker and type: it has scratch space.
class StdpRule {
 public:
  StdpRule(const StdpSynapse& parameters, double step_ms, const SpikeHistory& history);
  ~StdpRule();

  /// Potentiates and depresses synapses of one source for its spike at `step`. `trace` is from before that
  /// spike, `targets` are positions in the history, and the history holds all spikes before step - delay + 1.
  /// It may hold later ones.
  void transmit(const SourceTrace& trace, Step step, std::span<const std::uint32_t> targets,
                std::span<const Step> delays, std::span<double> weights);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace spikemux::sim
