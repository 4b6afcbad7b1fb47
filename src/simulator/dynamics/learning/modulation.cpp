#include "simulator/dynamics/learning/modulation.hpp"

#include <bit>
#include <cmath>

#include "simulator/dynamics/learning/step_factors.hpp"

namespace spikemux::sim {
namespace {

/// A difference of two integrals loses as many digits as the decay has.
constexpr double least_decay = 1.0 / 64;
constexpr double tiny = StepFactors::tiny;

bool is_odd(double value) { return (std::bit_cast<std::uint64_t>(value) & 1) != 0; }

/// One that lies within the bounds stays as it is.
double unmarked(double stored, WeightRange range) {
  return is_odd(stored) ? 2 * range.clamp(stored) - stored : stored;
}

}  // namespace

double marked(double weight, WeightRange range) {
  const bool is_within = range.clamp(weight) == weight, is_low = weight - range.low < range.high - weight;
  const double bound = is_low ? range.low : range.high;
  double stored = is_within ? 2 * bound - weight : weight;
  while (std::isfinite(stored) && (stored == bound || is_odd(stored) != is_within))
    stored = std::nextafter(stored, is_low ? any_weight.low : any_weight.high);
  return stored;
}

std::uint64_t Modulation::next_catch_up(const SynapseTypeSpec& type, Step first) {
  return std::min(end_of_period(first), type.next_change(first));
}

std::vector<Step> Modulation::catch_ups(const SynapseTypeSpec& type, Interval steps) {
  std::vector<Step> found;
  for (; next_catch_up(type, steps.first) <= steps.last; steps.first = found.back() + 1)
    found.push_back(static_cast<Step>(next_catch_up(type, steps.first)));
  return found;
}

void Modulation::extend(const SynapseTypeSpec& type, double step_ms, std::span<const std::uint64_t> counts) {
  const auto next = std::ranges::upper_bound(type.schedule, last(), {}, &RulePhase::start);
  if (next != type.schedule.end() && next->start - last() < counts.size()) {
    const std::size_t in_phase = next->start - last();
    extend(type, step_ms, counts.first(in_phase));
    return extend(type, step_ms, counts.subspan(in_phase));
  }
  const DeclaredModulator rule = modulator_of(type.in_step(last() + 1)).value();
  const StepFactors step(rule, step_ms);
  for (const std::uint64_t count : counts) {
    add_step(step.gain(level_), step.own_decay);
    level_ = (std::abs(level_) < tiny ? 0 : level_ * step.level_decay) +
             static_cast<double>(count) * rule.increment;
  }
}

void Modulation::revise(const SynapseTypeSpec& type, const SynapseTypeSpec& renewed, double step_ms) {
  const StepFactors was(modulator_of(type).value(), step_ms), is(modulator_of(renewed).value(), step_ms);
  if (was == is) return;
  const auto gain_before = [&](const StepFactors& step, std::size_t steps) {
    double decay = 1;  // Its floor keeps a very short time constant from swamping the weights.
    for (; steps > 0; --steps) decay = std::max(least_decay, decay * step.level_decay);
    return step.gain(level_ / decay);
  };
  const std::vector<Point> old = std::exchange(points_, {Point()});
  ends_.clear();
  for (std::size_t at = 1; at < old.size(); ++at) {
    // Only the difference is added, so the transmitter's spikes of these steps stay where they were.
    const Point before = old[at].segment == old[at - 1].segment ? old[at - 1] : Point();
    const double change = gain_before(is, old.size() - at) - gain_before(was, old.size() - at);
    add_step((old[at].integral - before.integral) / before.decay + change, is.own_decay);
  }
}

double Modulation::gain_in(Step step) const {
  const Point &after = points_[step - first_], &previous = points_[step - first_ - 1];
  const Point before = after.segment == previous.segment ? previous : Point();
  return (after.integral - before.integral) / before.decay;
}

void Modulation::add_step(double gain, double own_decay) {
  const bool turns = gain != 0 && std::exchange(is_falling_, gain < 0) != (gain < 0);
  const bool begins_segment = turns || points_.back().decay < least_decay;
  const Point before = begins_segment ? Point() : points_.back();
  append({before.integral + before.decay * gain, before.decay * own_decay}, begins_segment);
}

void Modulation::append(Point point, bool begins_segment) {
  if (begins_segment) ends_.push_back(points_.back());
  point.segment = static_cast<std::uint32_t>(ends_.size());
  points_.push_back(point);
}

void Modulation::forget_until(Step step) {
  points_.erase(points_.begin(), points_.begin() + (step - std::exchange(first_, step)));
  const std::uint32_t segments = points_.front().segment;
  ends_.erase(ends_.begin(), ends_.begin() + segments);
  for (Point& point : points_) point.segment -= segments;
}

Step Modulation::pass_spared(Learned& synapse, Step from, Step to, WeightRange range) const {
  if (to <= from || (range.low == any_weight.low && range.high == any_weight.high)) return from;
  const Step reached = std::min(to, spared_until_);
  if (spared_range_.clamp(synapse.weight) == synapse.weight) {
    advance_within(synapse, from, reached, spared_range_);
    return reached;
  }
  synapse.weight = unmarked(synapse.weight, spared_range_);
  advance_within(synapse, from, reached, any_weight);
  synapse.weight =
      reached == spared_until_ ? spared_range_.clamp(synapse.weight) : marked(synapse.weight, spared_range_);
  return reached;
}

double Modulation::delivered(double stored, Step step) const {
  return step < spared_until_ ? spared_range_.clamp(unmarked(stored, spared_range_)) : stored;
}

const Modulation::Point* Modulation::pass_segments(Learned& synapse, const Point& from, std::uint32_t until,
                                                   WeightRange range) const {
  static constexpr Point start;
  move(synapse, from, ends_[from.segment], range);
  for (std::uint32_t segment = from.segment + 1; segment < until && std::abs(synapse.own) >= tiny; ++segment)
    move(synapse, start, ends_[segment], range);
  if (std::abs(synapse.own) < tiny) synapse.own = 0;
  return &start;
}

void Modulation::save(ByteWriter& out) const {
  out.varint(first_);
  out.put(level_);
  out.varint(is_falling_ ? 1 : 0);
  if (spared_until_ > first_) {
    out.varint(0);  // Release 0.9.0 refuses this, as a course without points.
    out.varint(spared_until_);
    out.put(spared_range_.low);
    out.put(spared_range_.high);
  }
  out.varint(points_.size());
  for (std::uint32_t segment = 0; const Point& point : points_) {
    out.put(point.integral);
    out.put(std::exchange(segment, point.segment) == point.segment ? point.decay : -point.decay);
  }
}

void Modulation::load(ByteReader& in) {
  *this = Modulation(0);
  first_ = static_cast<Step>(in.varint());
  level_ = in.get<double>();
  is_falling_ = in.varint() != 0;
  std::size_t points = in.count(2 * sizeof(double));
  if (points == 0) {
    spared_until_ = static_cast<Step>(in.varint());
    spared_range_ = {in.get<double>(), in.get<double>()};
    points = in.count(2 * sizeof(double));
  }
  if (points == 0) throw FormatError("a modulator's stored course is empty");
  points_.clear();
  while (points_.size() < points) {
    const auto integral = in.get<double>(), decay = in.get<double>();
    if (!(std::abs(decay) > 0 && std::abs(decay) <= 1))
      throw FormatError("a modulator's decay is out of range");
    append({integral, std::abs(decay)}, decay < 0 && !points_.empty());
  }
}

Learned leading_to(Learned wanted, Learned stored, WeightRange range, const ToPresent& to_present) {
  constexpr int rounds = 4;  // The first is exact for an affine rule, but for its rounding.
  constexpr double least_slope = 1e-6;
  for (int round = 0; round < rounds; ++round) {
    const double own = to_present(stored, range).own, miss = wanted.own - own;
    if (miss == 0) break;
    const double slope = (to_present({stored.weight, stored.own + miss}, range).own - own) / miss;
    if (!(std::abs(slope) > least_slope)) break;
    stored.own += miss / slope;
  }
  if (to_present(stored, range).weight == wanted.weight) return stored;
  stored.weight = wanted.weight;
  for (int round = 0; round < rounds; ++round) {
    const double miss = wanted.weight - to_present(stored, any_weight).weight;
    if (miss == 0) break;
    stored.weight += miss;
  }
  const bool meets_no_bound = range.clamp(stored.weight) == stored.weight &&
                              to_present(stored, range).weight == to_present(stored, any_weight).weight;
  const auto as_stored = [&](double weight, double own) {
    return Learned{meets_no_bound ? weight : marked(weight, range), own};
  };
  const auto hits = [&](Learned synapse) { return to_present(synapse, range).weight == wanted.weight; };
  const Learned found = as_stored(stored.weight, stored.own);
  if (hits(found)) return found;
  // The sum may skip the wanted weight's last bit, which a script would see.
  for (int exponent = -52; exponent <= -36; ++exponent) {
    for (const double sign : {1.0, -1.0}) {
      const double factor = 1 + std::ldexp(sign, exponent);
      for (const Learned nudged :
           {as_stored(stored.weight * factor, stored.own), as_stored(stored.weight, stored.own * factor)}) {
        if (hits(nudged)) return nudged;
      }
    }
  }
  return found;
}

Modulations::Modulations(const Model& model) {
  for (SynapseType type = 0; const SynapseTypeSpec& spec : model.synapse_types) {
    if (spec.transmitter) by_type_.emplace(type, modulator_of(spec).value().initial);
    ++type;
  }
}

const Modulation* Modulations::find(SynapseType type) const {
  const auto found = by_type_.find(type);
  return found == by_type_.end() ? nullptr : &found->second;
}

std::vector<std::uint64_t> Modulations::count(const Model& model, Interval steps,
                                              std::span<const Spike> spikes) const {
  std::vector<std::uint64_t> counts(by_type_.size() * steps.steps());
  for (std::size_t first = 0; const auto& [type, modulation] : by_type_) {
    for (const SourceId transmitter = model.synapse_types[type].transmitter.value();
         const Spike spike : spikes) {
      if (spike.source == transmitter) ++counts[first + spike.step - steps.first];
    }
    first += steps.steps();
  }
  return counts;
}

void Modulations::extend(const Model& model, std::span<const std::uint64_t> counts) {
  for (std::size_t nth = 0; auto& [type, modulation] : by_type_) {
    const std::size_t steps = counts.size() / by_type_.size();
    modulation.extend(model.synapse_types[type], model.step_ms, counts.subspan(nth++ * steps, steps));
  }
}

void Modulations::save(const Model& model, SourceId neuron, ByteWriter& out) const {
  if (!any() || !is_transmitter(model, neuron)) return;
  Bytes all;
  ByteWriter each(all);
  for (const auto& [type, modulation] : by_type_) {
    if (model.synapse_types[type].transmitter == neuron) modulation.save(each);
  }
  out.array(all);
}

ByteView Modulations::take_stored(const Model& model, SourceId neuron, ByteReader& in) {
  return is_transmitter(model, neuron) ? in.view() : ByteView();
}

void Modulations::load(const Model& model, SourceId neuron, ByteView stored) {
  ByteReader in(stored);
  for (auto& [type, modulation] : by_type_) {
    if (model.synapse_types[type].transmitter == neuron) modulation.load(in);
  }
}

}  // namespace spikemux::sim
