// The course of one type's modulator, as its synapses need it. See DeclaredModulator.
//
// Between two of a synapse's events, its weight changes by its own trace times an integral that is the same
// for all synapses. So each step's integral is tabulated, from the start of its *segment*. Within a segment,
// the level stays on one side of the baseline. The weight then moves one way, and meets its bound at most
// once.
//
// A synapse is stored as of its source's last spike, or as of first() if that is later. Every so often all
// are *caught up*, so that the table stays short. journal/dopamine.md has the reasons.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "simulator/model/model.hpp"
#include "spikemux/bytes.hpp"

namespace spikemux::sim {

/// A spared weight is stored beyond a bound. One that lies within the bounds is mirrored at the nearer for
/// that, and its last bit tells so.
double marked(double weight, WeightRange range);

class Modulation {
 public:
  /// The steps between two catch-ups, at most. One costs about as much as two deliveries for each synapse.
  static constexpr Step period = 1 << 16;
  static constexpr double most_bytes = 24.0 * period;

  /// At the end of a step. The own trace has fallen by `decay` since the segment began.
  struct Point {
    double integral = 0;  ///< Of decay * (level - baseline).
    double decay = 1;
    std::uint32_t segment = 0;
  };

  /// At step 0.
  explicit Modulation(double level) : level_(level) {}

  /// The first step from `first` on that ends a period.
  static std::uint64_t end_of_period(Step first) {
    return (std::uint64_t{first} + period - 1) / period * period;
  }
  /// The first step from `first` on after which the type's synapses are caught up: for the period, for a
  /// round of normalization, or for a new phase.
  static std::uint64_t next_catch_up(const SynapseTypeSpec& type, Step first);
  static std::vector<Step> catch_ups(const SynapseTypeSpec& type, Interval steps);

  Step first() const { return first_; }
  Step last() const { return first_ + static_cast<Step>(points_.size() - 1); }

  /// Adds a step for each of the transmitter's counts of spikes.
  void extend(const SynapseTypeSpec& type, double step_ms, std::span<const std::uint64_t> counts);
  /// Once all synapses are caught up to that step.
  void forget_until(Step step);
  /// A script's weights are those of some `step`, and the way to one may lead beyond a bound. So a marked()
  /// weight is not clipped before that step, except at its source's spike. Until then `range` holds, also in
  /// a branch. Returns whether that step is new.
  bool spare_until(Step step, WeightRange range) {
    spared_range_ = range;
    return std::exchange(spared_until_, step) != step;
  }
  /// The weight at its source's spike, to which it has been advanced.
  double delivered(double stored, Step step) const;
  /// Gives the steps from first() on the parameters of `renewed`. NEST delivers their spikes after a script's
  /// change, and works the level out backwards from the present for them.
  void revise(const SynapseTypeSpec& type, const SynapseTypeSpec& renewed, double step_ms);

  /// What an own trace of 1 adds to a weight in that step, which is after first().
  double gain_in(Step step) const;

  /// Takes a synapse through the time after step `from`, up to step `to`, if that is later.
  void advance(Learned& synapse, Step from, Step to, WeightRange range) const {
    if (from < spared_until_) [[unlikely]]
      from = pass_spared(synapse, from, to, range);
    advance_within(synapse, from, to, range);
  }

  /// For advance() on vectors: the points from first() on, and the step from which on they share a segment
  /// and spare no weight.
  const Point* points() const { return points_.data(); }
  Step start_of_plain_steps() const {
    const auto in_last = std::ranges::lower_bound(points_, ends_.size(), {}, &Point::segment);
    return std::max(spared_until_, first_ + static_cast<Step>(in_last - points_.begin()));
  }

  void save(ByteWriter& out) const;
  /// Throws FormatError.
  void load(ByteReader& in);

 private:
  void advance_within(Learned& synapse, Step from, Step to, WeightRange range) const {
    if (to <= from) return;
    const Point* start = &points_[from - first_];
    const Point& end = points_[to - first_];
    synapse.weight = range.clamp(synapse.weight);
    if (start->segment != end.segment) [[unlikely]]
      start = pass_segments(synapse, *start, end.segment, range);
    move(synapse, *start, end, range);
  }
  /// Returns the step that the synapse has reached.
  Step pass_spared(Learned& synapse, Step from, Step to, WeightRange range) const;
  static void move(Learned& synapse, const Point& from, const Point& to, WeightRange range) {
    const double own_at_start = synapse.own / from.decay;
    synapse.weight = range.clamp(synapse.weight + own_at_start * (to.integral - from.integral));
    synapse.own = own_at_start * to.decay;
  }
  /// Moves on to the start of a later segment, and returns that.
  const Point* pass_segments(Learned& synapse, const Point& from, std::uint32_t until,
                             WeightRange range) const;
  /// By which the integral grows, and the own trace falls.
  void add_step(double gain, double own_decay);
  void append(Point point, bool begins_segment);

  Step first_ = 0;
  double level_;
  bool is_falling_ = false;  // the integral, in the last segment
  Step spared_until_ = 0;
  WeightRange spared_range_;
  std::vector<Point> points_ = {Point()};  // from first_ on
  std::vector<Point> ends_;                // of all segments but the last
};

inline constexpr WeightRange any_weight = {-std::numeric_limits<double>::infinity(),
                                           std::numeric_limits<double>::infinity()};

/// Takes a stored synapse through the held steps, to the script's present.
using ToPresent = std::function<Learned(Learned stored, WeightRange range)>;
/// What to store, so that a synapse is `wanted` in the present. One that is so already stays as it is.
Learned leading_to(Learned wanted, Learned stored, WeightRange range, const ToPresent& to_present);

/// Those of all types that have a modulator.
class Modulations {
 public:
  /// At step 0.
  explicit Modulations(const Model& model);

  bool any() const { return !by_type_.empty(); }
  /// Null for any other type.
  const Modulation* find(SynapseType type) const;
  Modulation* find(SynapseType type) { return by_type_.contains(type) ? &by_type_.at(type) : nullptr; }
  auto begin() { return by_type_.begin(); }
  auto end() { return by_type_.end(); }

  /// For each type and step, the spikes of its transmitter among `spikes`. Such lists of all processes add
  /// up.
  std::vector<std::uint64_t> count(const Model& model, Interval steps, std::span<const Spike> spikes) const;
  void extend(const Model& model, std::span<const std::uint64_t> counts);

  /// Each type's lies in its transmitter's item, after the traces. These three do nothing for other neurons.
  void save(const Model& model, SourceId neuron, ByteWriter& out) const;
  static ByteView take_stored(const Model& model, SourceId neuron, ByteReader& in);
  void load(const Model& model, SourceId neuron, ByteView stored);

 private:
  std::map<SynapseType, Modulation> by_type_;
};

inline bool is_transmitter(const Model& model, SourceId neuron) {
  return population_of(model, neuron).model->counts_spikes &&
         std::ranges::count(model.synapse_types, neuron, &SynapseTypeSpec::transmitter) > 0;
}

}  // namespace spikemux::sim
