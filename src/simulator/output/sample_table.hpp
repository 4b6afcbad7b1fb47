// A recorder's samples, with the synapses that a weight_sampler's belong to. Its memory grows with neither.
#pragma once

#include <map>

#include "simulator/output/sample_reader.hpp"

namespace spikemux::sim {

class SampleTable {
 public:
  /// Keeps both references.
  SampleTable(const Selection& selection, const Recorder& recorder);

  bool has_synapses() const { return std::holds_alternative<WeightSampler>(recorder_.model); }
  /// Then its samples come in pairs: see WeightRecorder.
  bool has_events() const { return std::holds_alternative<WeightRecorder>(recorder_.model); }
  const Recorder& recorder() const { return recorder_; }
  std::span<const std::string_view> names() const { return names_; }

  /// As SampleReader::next(), and also for weights that do not learn.
  std::span<const Sample> next();
  /// The source of each synapse in such a portion.
  std::vector<SourceId> sources_of(std::span<const Sample> portion);
  /// Visits some neurons with their synapses.
  void for_each_target(const NeuronSet& neurons,
                       const std::function<void(SourceId, std::span<const SampledSynapse>)>& visit);

 private:
  std::span<const Sample> next_given_weights();
  /// The recorder as it was at its next sample, to which `steps_left_` is moved. Null if there is none.
  const Recorder* find_next_given();
  /// Some of the neurons from the `first`-th on, with their synapses loaded.
  std::vector<SourceId> load_targets_from(const NeuronSet& neurons, std::size_t first);
  /// Puts the synapses onto these ascending neurons into `synapses_`, until the next call.
  void load(std::span<const SourceId> targets);

  const Selection& selection_;
  const Recorder& recorder_;
  FindSynapses find_synapses_;
  SampleReader reader_;
  std::vector<std::string_view> names_;

  std::map<SourceId, std::vector<SampledSynapse>> synapses_;
  Interval weights_ = {max_step, max_step};  ///< The steps whose gains those have.
  std::size_t kept_bytes_ = 0;
  std::vector<SourceId> passing_;  ///< Those in `synapses_` that there is no room to keep.

  bool is_constant_;
  Interval steps_left_;
  std::size_t given_targets_ = 0;  ///< In the next sampled step.
  std::vector<Sample> given_;
};

}  // namespace spikemux::sim
