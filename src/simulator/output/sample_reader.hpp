// One recorder's samples, in portions.
#pragma once

#include "simulator/output/selection.hpp"

namespace spikemux::sim {

const Recorder& recorder_named(const Model& model, const std::string& name);
/// What it measures of each neuron or synapse.
std::vector<std::string_view> value_names(const Recorder& recorder);
/// For a sample that the model cannot have given.
[[noreturn]] void refuse_samples_of(const Recorder& recorder);

class SampleReader {
 public:
  /// Keeps both references.
  SampleReader(const Selection& selection, const Recorder& recorder);

  /// The next of the selection's: all of some neurons in one step, by neuron and index. Empty at the end.
  std::span<const Sample> next();

 private:
  const Recorder& recorder_;
  Interval steps_;
  std::unique_ptr<RecordReader> reader_;
  std::span<const Sample> rest_;
  std::vector<Sample> portion_;
};

}  // namespace spikemux::sim
