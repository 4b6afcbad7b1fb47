// What the recorders measure in one process and interval. Workers write bare values to fixed places, so
// nothing is gathered or sorted, and the values get their keys only when they are taken.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "simulator/model/model.hpp"
#include "spikemux/large_array.hpp"
#include "spikemux/sample.hpp"

namespace spikemux::sim {

/// One recorder's values: a frame for each step of an interval in which it samples.
class SampleFrames {
 public:
  /// A neuron's values in a frame.
  struct Place {
    SourceId neuron = 0;
    std::uint32_t count = 0;
    std::size_t first = 0;
  };

  /// `places` come in any order.
  SampleFrames(const Recorder& recorder, std::vector<Place> places, Step depth);

  const Recorder& recorder() const { return recorder_; }
  /// By ascending neuron.
  std::span<const Place> places() const { return places_; }
  /// For a neuron that has one.
  const Place& place_of(SourceId neuron) const;
  double* at(Step step) { return values_.data() + step / recorder_.interval % depth_ * width_; }

  /// How many frames it keeps.
  static Step depth(const Recorder& recorder, Step interval_steps);

 private:
  const Recorder& recorder_;
  std::vector<Place> places_;
  Step depth_;
  std::size_t width_ = 0;
  LargeArray<double> values_;
};

class SampleStore {
 public:
  /// Makes the multimeters' frames. Those values lie in the order of `neurons`, so a worker's should be
  /// neighbours there. Keeps `model` by reference.
  SampleStore(const Model& model, std::span<const SourceId> neurons);

  /// For a recorder of another kind.
  SampleFrames& add(const Recorder& recorder, std::vector<SampleFrames::Place> places);
  /// By the recorders' ids.
  std::map<std::uint32_t, SampleFrames>& frames() { return frames_; }

  /// Before the interval's frames are filled. Samples of an earlier one that were not taken are dropped.
  void begin(Interval interval);
  /// Once they are: appends the next few thousand, in order.
  void take(std::vector<Sample>& samples);
  bool has_more() const { return step_ <= last_step_; }

 private:
  /// Goes to the first frame from `step` on.
  void go_to(std::uint64_t step);

  Step interval_steps_;
  bool opens_windows_;  ///< A run that holds spikes also samples outside the recorders' windows.
  std::map<std::uint32_t, SampleFrames> frames_;
  // What comes next:
  std::uint64_t step_ = 1;
  std::map<std::uint32_t, SampleFrames>::iterator recorder_;
  std::size_t place_ = 0;
  Step last_step_ = 0;
};

}  // namespace spikemux::sim
