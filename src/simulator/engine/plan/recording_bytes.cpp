#include "simulator/engine/plan/recording_bytes.hpp"

#include <algorithm>

#include "simulator/dynamics/groups/sample_store.hpp"
#include "simulator/synapses/list.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::sim {
namespace {

/// Measured: the record's buffers take so much for each spike of a second, until they are full.
constexpr double recorded_spike_bytes = 16;
constexpr double most_record_bytes = 14e6;
/// A sample as it is stored, what may wait for the disk before the simulation does, and a round of
/// collecting.
constexpr double packed_sample_bytes = 9;
constexpr double sample_backlog_bytes = 32 << 20;
constexpr double sample_round_bytes = 15e6;

double learning_synapses_onto(const Model& model, SynapseType type, const NeuronSet& neurons) {
  double synapses = 0;
  for (const Projection& projection : model.projections) {
    const NeuronRange targets = projection.targets;
    if (projection.type != type || !learns(model.synapse_types[type]) || targets.size == 0) continue;
    const auto reached =
        neurons.position_of(targets.first + targets.size) - neurons.position_of(targets.first);
    synapses +=
        bounds_of(model, projection).expected_connections * static_cast<double>(reached) / targets.size;
  }
  return synapses;
}

}  // namespace

double record_bytes(const Model& model, double rate_hz) {
  double recorded = 0;
  for (const Population& population : model.populations) recorded += population.recorded;
  return std::min(most_record_bytes, recorded * rate_hz * recorded_spike_bytes);
}

double sample_bytes(const Model& model, double parts) {
  double fixed = 0, in_a_batch = 0, in_the_run = 0;
  for (const Recorder& recorder : model.recorders) {
    const auto neurons = static_cast<double>(recorder.neurons.size()) / parts;
    const auto of_meter = [&](const Multimeter& meter) {
      return neurons * static_cast<double>(meter.recordables.size());
    };
    const auto of_sampler = [&](const WeightSampler& sampler) {
      const double synapses = learning_synapses_onto(model, sampler.type, recorder.neurons) / parts;
      fixed += synapses * sizeof(double*);
      return synapses;
    };
    const double frame = std::visit(Cases{of_meter, of_sampler}, recorder.model);
    fixed += frame * SampleFrames::depth(recorder, model.interval_steps) * sizeof(double) +
             neurons * 2 * sizeof(SampleFrames::Place);
    in_a_batch +=
        frame * SampleFrames::depth(recorder, 2 * model.interval_steps);  // A vote on it takes an interval.
    const Step last = std::min(recorder.stop, model.last_step);
    const Step frames = last / recorder.interval - std::min(recorder.start, last) / recorder.interval;
    in_the_run += frame * frames;
  }
  const double all_packed = in_the_run * packed_sample_bytes;
  return fixed + std::min(all_packed, sample_backlog_bytes + 2 * in_a_batch * packed_sample_bytes) +
         (parts > 1 ? std::min(all_packed * parts, sample_round_bytes) : 0);
}

}  // namespace spikemux::sim
