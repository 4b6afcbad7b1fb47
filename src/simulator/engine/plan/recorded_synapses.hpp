// How many synapses a recorder of weights has chosen, which may be far from the mean of their projection.
#pragma once

#include "simulator/model/model.hpp"

namespace spikemux::sim {

enum class Effort {
  quick,     ///< By what the model knows. Every start of a run can afford it.
  thorough,  ///< It also reads edge files, and draws the synapses onto some targets of uneven rules.
};

/// The projection's synapses that a WeightSampler or WeightRecorder sees. 0 for any other recorder.
double recorded_synapses(const Model& model, const Projection& projection, const Recorder& recorder,
                         Effort effort);

/// The samples that all WeightRecorders take of a projection's run, if its sources fire at that rate.
double predict_event_samples(const Model& model, const Projection& projection, double rate_hz, Effort effort);

/// The samples that all processes take at one time. 0 for a WeightRecorder, which has no frames.
double samples_in_a_frame(const Model& model, const Recorder& recorder, Effort effort);

}  // namespace spikemux::sim
