#include "launch/rehearsal/record_size.hpp"

#include <algorithm>
#include <cmath>

#include "simulator/engine/plan/recorded_synapses.hpp"

namespace spikemux::launch {
namespace {

/// A step with entries has its distance from the one before, and their number.
constexpr double step_bytes = 2;
/// A sample is a tag of one byte and a double.
constexpr double sample_bytes = 9;

/// A spike is the varint of its distance from the step's previous source, which is exponential.
double spike_bytes(double chance_to_fire, double neurons) {
  double bytes = 1;
  for (int bits = 7; std::exp2(bits) < neurons; bits += 7)
    bytes += std::exp(-chance_to_fire * std::exp2(bits));
  return bytes;
}

}  // namespace

double record_bytes(const sim::Model& model, const Activity& activity) {
  double spikes_per_step = 0;
  double bytes_per_step = 0;
  for (std::size_t i = 0; i < activity.size(); ++i) {
    const double chance = activity[i].rate_hz * model.step_ms / 1000;
    const double spikes = chance * model.populations[i].recorded;
    spikes_per_step += spikes;
    bytes_per_step += spikes * spike_bytes(chance, static_cast<double>(model.neurons()));
  }
  double bytes = model.last_step * (bytes_per_step - step_bytes * std::expm1(-spikes_per_step));
  for (const sim::Recorder& recorder : model.recorders) {
    const Step stop = std::min(recorder.stop, model.last_step);
    const Step times = stop / recorder.interval - std::min(recorder.start, stop) / recorder.interval;
    bytes += times * sim::samples_in_a_frame(model, recorder, sim::Effort::thorough) * sample_bytes;
  }
  for (const sim::Projection& each : model.projections) {
    const double rate_hz = activity[sim::find_population(model.populations, each.sources.first)].rate_hz;
    bytes += sim::predict_event_samples(model, each, rate_hz, sim::Effort::thorough) * sample_bytes;
  }
  return bytes;
}

}  // namespace spikemux::launch
