// One recorder's samples, step by step.
#pragma once

#include "simulator/output/selection.hpp"

namespace spikemux::sim {

const Recorder& recorder_named(const Model& model, const std::string& name);
/// What it measures of each neuron or synapse.
std::vector<std::string_view> value_names(const Recorder& recorder);

class TraceReader {
 public:
  /// Keeps both references.
  TraceReader(const Selection& selection, const Recorder& recorder);

  /// Those of the next step that has any among the selection's, by neuron and index. Empty at the end.
  std::span<const Sample> next();

 private:
  const Recorder& recorder_;
  Interval steps_;
  std::unique_ptr<RecordReader> reader_;
  std::span<const Sample> rest_;
  std::vector<Sample> step_;
};

}  // namespace spikemux::sim
