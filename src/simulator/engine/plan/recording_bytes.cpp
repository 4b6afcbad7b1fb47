#include "simulator/engine/plan/recording_bytes.hpp"

#include <algorithm>
#include <cmath>

#include "simulator/dynamics/groups/sample_store.hpp"
#include "simulator/engine/plan/recorded_synapses.hpp"

namespace spikemux::sim {
namespace {

/// Measured: the record's buffers take so much for each spike of a second, until they are full.
constexpr double recorded_spike_bytes = 16;
constexpr double most_record_bytes = 14e6;
/// On a disk, even if spikes are sparse.
constexpr double stored_spike_bytes = 3;
/// A sample as it is stored, what may wait for the disk before the simulation does, and a round of
/// collecting.
constexpr double packed_sample_bytes = 9;
constexpr double sample_backlog_bytes = 32 << 20;
constexpr double sample_round_bytes = 15e6;
/// The first sample of a frame also states its step, recorder, neuron and index.
constexpr double frame_key_bytes = 16;

double recorded_neurons(const Model& model) {
  double recorded = 0;
  for (const Population& population : model.populations) recorded += population.recorded;
  return recorded;
}

/// Each further neuron is stated by its distance from the one before, in bytes of seven bits.
double packed_frame_bytes(const Model& model, const Recorder& recorder, Effort effort) {
  const double samples = samples_in_a_frame(model, recorder, effort);
  if (samples == 0) return 0;
  const auto neurons = static_cast<double>(recorder.neurons.size());
  const double longer_distances = (neurons - 1) * std::log2(model.neurons() / neurons) / 7;
  return frame_key_bytes + samples * packed_sample_bytes + longer_distances;
}

double packed_bytes_of_all_samples(const Model& model, double rate_hz, Effort effort) {
  double bytes = 0;
  for (const Projection& each : model.projections)
    bytes += predict_event_samples(model, each, rate_hz, effort) * packed_sample_bytes;
  for (const Recorder& recorder : model.recorders) {
    const Step last = std::min(recorder.stop, model.last_step);
    const Step frames = last / recorder.interval - std::min(recorder.start, last) / recorder.interval;
    bytes += packed_frame_bytes(model, recorder, effort) * frames;
  }
  return bytes;
}

}  // namespace

double record_bytes(const Model& model, double rate_hz) {
  return std::min(most_record_bytes, recorded_neurons(model) * rate_hz * recorded_spike_bytes);
}

double stored_record_bytes(const Model& model, double rate_hz) {
  const double spikes = recorded_neurons(model) * rate_hz * model.last_step * model.step_ms / 1000;
  return spikes * stored_spike_bytes + packed_bytes_of_all_samples(model, rate_hz, Effort::thorough);
}

double sample_bytes(const Model& model, double parts, double rate_hz) {
  double fixed = 0, in_a_batch = 0;
  for (const Recorder& recorder : model.recorders) {
    const auto neurons = static_cast<double>(recorder.neurons.size()) / parts;
    const double frame = samples_in_a_frame(model, recorder, Effort::quick) / parts;
    if (std::holds_alternative<WeightSampler>(recorder.model)) fixed += frame * sizeof(double*);
    fixed += frame * SampleFrames::depth(recorder, model.interval_steps) * sizeof(double) +
             neurons * 2 * sizeof(SampleFrames::Place);
    in_a_batch +=
        frame * SampleFrames::depth(recorder, 2 * model.interval_steps);  // A vote on it takes an interval.
  }
  const double all_packed = packed_bytes_of_all_samples(model, rate_hz, Effort::quick) / parts;
  return fixed + std::min(all_packed, sample_backlog_bytes + 2 * in_a_batch * packed_sample_bytes) +
         (parts > 1 ? std::min(all_packed * parts, sample_round_bytes) : 0);
}

}  // namespace spikemux::sim
