// The spikes of a run that pass a filter.
#pragma once

#include <span>

#include "base/descriptor.hpp"
#include "simulator/model/model.hpp"
#include "simulator/output/output.hpp"
#include "spikemux/record.hpp"

namespace spikemux::sim {

/// Times come from whole microseconds, so that step 3 at 0.1 ms is 0.3 and not 0.30000000000000004.
class TimeScale {
 public:
  explicit TimeScale(double step_ms);
  std::uint64_t microseconds(Step step) const { return step * step_us_; }
  double milliseconds(Step step) const { return static_cast<double>(microseconds(step)) / 1000; }

 private:
  std::uint64_t step_us_;
};

class Selection {
 public:
  Selection(const RunFolder& run, const SpikeFilter& filter);

  const Path& folder() const { return run_.path; }
  const Model& model() const { return model_; }
  TimeScale time() const { return TimeScale(model_.step_ms); }
  /// The populations that pass the filter, in the order of their neurons.
  std::span<const Population> populations() const { return populations_; }
  /// For each neuron, whether the filter lists it. Empty if that has no list.
  const std::vector<bool>& listed() const { return listed_; }
  bool passes(SourceId neuron) const {
    if (!listed_.empty()) return neuron < listed_.size() && listed_[neuron];
    return populations_.size() > 1 || populations_.front().neurons.contains(neuron);
  }
  /// How many of the first so many neurons of one of populations() pass the filter.
  std::uint32_t chosen_among(std::size_t population, std::uint32_t leading) const;
  /// The filter's steps that the record holds. There are none if last < first.
  Interval steps() const { return steps_; }
  /// The record's, when the selection was made.
  Step last_step() const { return last_step_; }
  /// In order. The last is the run's own, until max_step.
  std::span<const Recording> recordings() const;
  const Recording& recording_in(Step step) const;
  /// By position in populations().
  std::span<const std::uint32_t> recorded_in(const Recording& recording) const;
  /// Whether it lasts into the selected steps, and lacks some of the selected neurons.
  bool had_fewer(const Recording& recording) const;
  /// If it is not known which neurons were recorded in the first selected step, the last such step. Else 0.
  Step unknown_until() const;
  /// Throws InputError if there is such a step. `what` is what the reader lacks.
  void require_known_recordings(std::string_view what) const;
  FindSynapses synapses_of(const Recorder& sampler) const { return run_.find_synapses(sampler); }

  /// The next spikes, sorted by step and neuron, valid until the next call. Empty at the end.
  std::span<const Spike> next() { return reader_->next(); }
  /// Calls take(spike, its population's position in populations()) for all that are left.
  template <class Take>
  void for_each(Take take) {
    std::size_t population = 0;
    NeuronRange recorded;
    for (auto spikes = next(); !spikes.empty(); spikes = next()) {
      for (const Spike spike : spikes) {
        if (!recorded.contains(spike.source)) {
          population = recorded_population_of(spike.source);
          recorded = {populations_[population].neurons.first, populations_[population].recorded};
        }
        take(spike, population);
      }
    }
  }
  /// Another reader of the same steps, with all neurons.
  std::unique_ptr<RecordReader> open_record(unsigned threads = 0) const;
  /// Gives the same spikes again, even if the run has gone on.
  void rewind();

 private:
  std::size_t recorded_population_of(SourceId neuron) const;
  std::unique_ptr<RecordReader> new_reader(unsigned threads) const;
  void narrow(RecordReader& reader) const;

  RunFolder run_;
  Descriptor opened_folder_;  ///< Its name may come to mean another run.
  Model model_;
  mutable std::vector<Recording> recordings_;  ///< Empty until asked for.
  std::span<const Population> populations_;
  std::vector<bool> listed_;
  std::vector<SourceId> members_;  ///< The same neurons, ascending.
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<RecordReader> reader_;
  Step last_step_ = 0;
  Interval steps_;
};

}  // namespace spikemux::sim
