// Takes a neuron with conductances through a step, in spans whose length each lane chooses for itself.
//
// Within a span the potential is its Taylor series, whose terms follow from the equation one by one. The last
// two tell how long the span may be, so no attempt is thrown away and no step size has to be saved. A span
// also ends where the potential passes the model's ceiling, above which the equation takes the ceiling in its
// place. A lane that is done stands still, so no neuron's bits depend on its neighbours.
// journal/membrane-series.md has the errors and the other methods.
#if defined(SPIKEMUX_NEURONS_MEMBRANE_SERIES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_NEURONS_MEMBRANE_SERIES_INL
#undef SPIKEMUX_NEURONS_MEMBRANE_SERIES_INL
#else
#define SPIKEMUX_NEURONS_MEMBRANE_SERIES_INL
#endif

#include "simulator/neurons/equations-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

/// Where a conductance is among a model's numbers.
struct Channel {
  enum Coefficient : std::size_t {
    reversal,
    rate,   ///< One over the time constant.
    decay,  ///< In a step.
    coefficients
  };

  constexpr bool is_alpha() const { return slope != 0; }

  void set(GivenCoefficients& c, double step_ms, double reversal_mv, double tau_ms) const {
    c[first + reversal] = reversal_mv;
    c[first + rate] = 1 / tau_ms;
    c[first + decay] = math::exp(-step_ms / tau_ms);
  }

  /// Exactly, for a time in which it decays by `factor`.
  template <class X, class V>
  HWY_INLINE void pass(X& x, V time, V factor) const {
    x[conductance] = factor * (is_alpha() ? x[conductance] + time * x[slope] : x[conductance]);
    if (is_alpha()) x[slope] = factor * x[slope];
  }

  /// The conductance jumps by `weight`, or rises to that peak.
  template <class D, class C, class X>
  HWY_INLINE void receive(D d, const C& c, X& x, hn::Vec<D> weight) const {
    if (is_alpha()) {
      x[slope] = x[slope] + hn::Set(d, std::numbers::e) * c[first + rate] * weight;
    } else {
      x[conductance] = x[conductance] + weight;
    }
  }

  std::size_t first;  ///< Of its coefficients.
  std::size_t conductance;
  std::size_t slope = 0;  ///< The variable that feeds an alpha-shaped one.
};

/// A span's length goes with the eighth root of its error, which three square roots give.
inline constexpr std::size_t series_order = 9;

/// The factors of the powers of the time, in ms since a span's start.
template <class D>
struct Series {
  HWY_INLINE hn::Vec<D> at(hn::Vec<D> time) const {
    const hn::Vec<D> square = time * time;
    hn::Vec<D> sum = terms[series_order - 1] + terms[series_order] * time;
#pragma GCC unroll 16
    for (std::size_t k = series_order - 1; k > 0; k -= 2)
      sum = sum * square + (terms[k - 2] + terms[k - 1] * time);
    return sum;
  }

  hn::Vec<D> terms[series_order + 1];
};

/// ConductanceNeuron has what this asks of a model.
template <class Model, class D>
class MembraneSolver {
  using V = hn::Vec<D>;
  using M = hn::Mask<D>;
  using C = std::array<V, Model::coefficients>;
  using X = Variables<Model, D>;
  using OwnCurrents = typename Model::template OwnCurrents<D>;

 public:
  /// The potential of the `held` lanes stays. That of a lane that needs too many spans becomes NaN. It is a
  /// call, so that all kernels share its code.
  static HWY_NOINLINE void make_step(const C& c, X& state, M held) {
    const D d;
    X x = state;
    V rest = c[Model::step_ms], trusted = rest;
    held = Model::interrupt(d, c, x, hn::Gt(rest, hn::Zero(d)), held);
    for (int spans = 1;; ++spans) {
      const M active = hn::Gt(rest, hn::Zero(d));
      const V span = make_span(d, c, x, trusted, active, held);
      const V reached = x[variable::potential];
      held = Model::interrupt(d, c, x, active, held);
      rest = rest - span;
      const M unfinished = hn::Gt(rest, hn::Zero(d));
      if (HWY_LIKELY(hn::AllFalse(d, unfinished))) break;
      if (spans == most_spans) {
        x[variable::potential] = hn::IfThenElse(unfinished, hn::NaN(d), x[variable::potential]);
        break;
      }
#pragma GCC unroll 16
      for (const Channel& channel : Model::channels)
        channel.pass(x, span, exp(d, hn::Neg(span * c[channel.first + Channel::rate])));
      // The short spans before a reset say nothing about those after it.
      trusted =
          hn::IfThenElse(hn::Eq(reached, x[variable::potential]), at_most(trusted + trusted, rest), rest);
    }
#pragma GCC unroll 16
    for (const Channel& channel : Model::channels) {
      x[channel.conductance] = state[channel.conductance];
      if (channel.is_alpha()) x[channel.slope] = state[channel.slope];
      channel.pass(x, c[Model::step_ms], c[channel.first + Channel::decay]);
    }
    state = x;
  }

 private:
  static constexpr int most_spans = 1 << 14;

  /// Moves the potential and the model's own variables and returns how far. `trusted` is the longest span to
  /// try, and becomes the longest for which the series holds.
  static HWY_INLINE V make_span(D d, const C& c, X& x, V& trusted, M active, M held) {
    const V start = x[variable::potential], ceiling = c[Model::ceiling];
    const M above = hn::Ge(start, ceiling);
    const V seen = hn::IfThenElse(above, ceiling, start);
    OwnCurrents own(d, c, x, seen);
    const Series<D> potential = expand(d, c, x, seen, hn::Or(above, held), own);

    const V tolerance = own.widened(c[Model::span_tolerance]);
    trusted = within_tolerance(d, potential, trusted, tolerance);
    const V room =
        hn::IfThenElse(held, hn::Inf(d), own.within_sight(c, hn::Abs(ceiling - start)) + tolerance);
    const V span = within_room(d, potential, trusted, above, room);

    x[variable::potential] = hn::IfThenElse(hn::AndNot(held, active), potential.at(span), start);
    own.pass(x, span, active);
    return span;
  }

  /// `start` is the potential as the equation sees it, which stays in the `fixed` lanes.
  static HWY_INLINE Series<D> expand(D d, const C& c, const X& x, V start, M fixed, OwnCurrents& own) {
    Series<D> potential, seen, conductance;
    potential.terms[0] = x[variable::potential];
    seen.terms[0] = start;
    X derivatives = x;  // The k-th of each conductance and slope.
    double factorial = 1;
#pragma GCC unroll 16
    for (std::size_t k = 0; k < series_order; ++k) {
      V sum = hn::Zero(d), pull = sum;
#pragma GCC unroll 16
      for (std::size_t i = 0; i < Model::channels.size(); ++i) {
        const Channel channel = Model::channels[i];
        const V g = derivatives[channel.conductance], fall = hn::Neg(c[channel.first + Channel::rate]);
        const V own_pull = g * (c[channel.first + Channel::reversal] - start);
        sum = i == 0 ? g : sum + g;
        pull = i == 0 ? own_pull : pull + own_pull;
        derivatives[channel.conductance] =
            channel.is_alpha() ? fall * g + derivatives[channel.slope] : fall * g;
        if (channel.is_alpha()) derivatives[channel.slope] = fall * derivatives[channel.slope];
      }
      conductance.terms[k] = k == 0 ? sum + c[Model::leak] : sum * hn::Set(d, 1 / factorial);
      V current =
          k == 0 ? pull + c[coefficient::bias] - c[Model::leak] * start : pull * hn::Set(d, 1 / factorial);
#pragma GCC unroll 16
      for (std::size_t j = 1; j <= k; ++j) current = current - conductance.terms[k - j] * seen.terms[j];
      const auto next = static_cast<double>(k + 1);
      potential.terms[k + 1] =
          own.added_to(current, c, seen, k) * (c[Model::elastance] * hn::Set(d, 1 / next));
      seen.terms[k + 1] = hn::IfThenZeroElse(fixed, potential.terms[k + 1]);
      factorial *= next;
    }
    return potential;
  }

  /// The last term alone may be 0 by chance.
  static HWY_INLINE V within_tolerance(D d, const Series<D>& potential, V span, V tolerance) {
    static_assert(series_order == 9);
    const V square = span * span, fourth = square * square;
    const V error = (hn::Set(d, 0.125) * hn::Abs(potential.terms[8]) + span * hn::Abs(potential.terms[9])) *
                    (fourth * fourth);
    const M too_long = hn::Gt(error, tolerance);
    if (HWY_LIKELY(hn::AllFalse(d, too_long))) return span;
    return hn::IfThenElse(too_long, span * hn::Sqrt(hn::Sqrt(hn::Sqrt(tolerance / error))), span);
  }

  /// So that the potential rises by at most `room`, or falls so far where it is `above` the ceiling. A
  /// parabola bounds its path, so it cannot cross and come back unseen, and a few spans find the crossing.
  static HWY_INLINE V within_room(D d, const Series<D>& potential, V span, M above, V room) {
    const V slope = hn::IfThenElse(above, hn::Neg(potential.terms[1]), potential.terms[1]);
    V bend = hn::IfThenElse(above, hn::Neg(potential.terms[2]), potential.terms[2]), power = span;
#pragma GCC unroll 16
    for (std::size_t k = 3; k <= series_order; ++k, power = power * span)
      bend = bend + hn::Abs(potential.terms[k]) * power;
    bend = at_least(bend, hn::Zero(d));
    const M too_long = hn::Gt((slope + bend * span) * span, room);
    if (HWY_LIKELY(hn::AllFalse(d, too_long))) return span;
    const V root = (room + room) / (slope + hn::Sqrt(slope * slope + hn::Set(d, 4) * bend * room));
    return hn::IfThenElse(too_long, at_most(root, span), span);
  }
};

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
