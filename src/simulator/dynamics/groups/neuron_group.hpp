// The neurons of one worker, of any populations, with their stimuli. Updated with vector instructions.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "simulator/dynamics/groups/renewal.hpp"
#include "simulator/dynamics/groups/sample_store.hpp"
#include "simulator/dynamics/input/input_rows.hpp"
#include "simulator/model/model.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

class NeuronGroup {
 public:
  /// At step 0. Keeps `model` by reference. `neurons` ascend. Throws InputError if drawn parameters break a
  /// condition of their model. update() writes what multimeters measure to `samples`, if that is given.
  /// `stays_cached` says that little else passes through the core's caches between two updates.
  NeuronGroup(const Model& model, std::span<const SourceId> neurons, SampleStore* samples = nullptr,
              bool stays_cached = false);
  ~NeuronGroup();

  /// The most that one of its neurons has.
  Port ports() const;

  /// `input` is by port. Makes the interval's steps, zeroes the input that it used, and appends the spikes;
  /// each neuron's come in step order. Returns the first spike-shaped (step, neuron) whose input reached the
  /// limit, or whose parrot would fire more often than max_multiplicity; its step is 0 if there is none.
  Spike update(Interval interval, std::span<const InputRows> input, std::vector<Spike>& fired);

  /// Then update() needs InputRows::rests.
  bool has_inherited_input() const;

  /// Draws a little of the interval's random input ahead of update(), in under a microsecond for each
  /// stimulus. False when no more can be.
  bool draw_ahead(Interval interval);

  /// A neuron's changing state, by its position in the group.
  void save(std::uint32_t index, ByteWriter& out) const;
  void load(std::uint32_t index, ByteReader& in);
  /// Back to step 0.
  void reset();
  /// After the model was edited. The state stays, but for the variables that `renewal` names.
  void renew(const Renewal& renewal);
  /// `what` is one of the recordables of that neuron's model.
  double read(std::uint32_t index, const Recordable& what) const;

  std::size_t bytes() const;
  /// bytes() of a group that has this share (0 ... 1) of every population, or of so many `groups` with it
  /// together.
  static double predict_bytes(const Model& model, double share, unsigned groups = 1);
  /// What save() writes for a neuron of the model on average, but for its InheritedInput.
  static double saved_bytes(const Model& model);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace spikemux::sim
