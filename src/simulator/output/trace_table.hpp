// A recorder's samples as a table, with a row for each neuron or synapse and step.
#pragma once

#include "simulator/output/trace_reader.hpp"

namespace spikemux::sim {

class TraceTable {
 public:
  struct Row {
    SourceId neuron = 0;             ///< A synapse's target.
    SourceId source = 0;             ///< Only a synapse has one.
    const Sample* values = nullptr;  ///< One for each of names().
  };

  /// Keeps all three references.
  TraceTable(const Selection& selection, const Recorder& recorder, const FindSynapses& find_synapses);

  bool has_synapses() const { return std::holds_alternative<WeightSampler>(recorder_.model); }
  const Recorder& recorder() const { return recorder_; }
  std::span<const std::string_view> names() const { return names_; }

  /// Those of the next step, by neuron and then by source. Valid until the next call, and empty at the end.
  std::span<Row> next();
  /// The rows, without values, of each step that this run's model has sampled. A branch's origin may have had
  /// others.
  std::vector<Row> usual_rows();

 private:
  /// For weights that do not learn.
  std::span<const Sample> next_given_weights();
  const std::vector<SampledSynapse>& synapses_onto(SourceId target);

  const Recorder& recorder_;
  const FindSynapses& find_synapses_;
  TraceReader reader_;
  Interval steps_left_;
  bool is_constant_ = false;
  std::vector<std::string_view> names_;
  std::map<SourceId, std::vector<SampledSynapse>> synapses_;
  std::vector<Sample> given_;
  std::vector<Row> rows_;
};

}  // namespace spikemux::sim
