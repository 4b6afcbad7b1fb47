#include "simulator/numerics/interleave_chains.hpp"
//
#include "simulator/equations/program.hpp"

#include <algorithm>
#include <array>
#include <limits>

#include "simulator/equations/poisson.hpp"
#include "simulator/numerics/random.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/equations/program.cpp"
#include <hwy/foreach_target.h>

#include "simulator/numerics/math-inl.hpp"
#include "simulator/numerics/random-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using equations::Instruction;
using equations::Op;
using equations::Program;
using equations::Slot;
using equations::Solver;

constexpr double not_a_number = std::numeric_limits<double>::quiet_NaN();

// Fehlberg's pair of orders 4 and 5.
constexpr double stage_times[Solver::stages] = {0, 1. / 4, 3. / 8, 12. / 13, 1, 1. / 2};
constexpr double stage_weights[Solver::stages][Solver::stages] = {
    {},
    {1. / 4},
    {3. / 32, 9. / 32},
    {1932. / 2197, -7200. / 2197, 7296. / 2197},
    {439. / 216, -8, 3680. / 513, -845. / 4104},
    {-8. / 27, 2, -3544. / 2565, 1859. / 4104, -11. / 40}};
constexpr double result_weights[] = {16. / 135, 0, 6656. / 12825, 28561. / 56430, -9. / 50, 2. / 55};
constexpr double error_weights[] = {1. / 360, 0, -128. / 4275, -2197. / 75240, 1. / 50, 2. / 55};

/// Runs code on the first `size` lanes of slots that are `stride` apart.
template <class D, std::size_t stride>
class Machine {
 public:
  Machine(const Program& program, double* slots, std::size_t size)
      : program_(program), slots_(slots), size_(size) {}

  HWY_NOINLINE void run(std::span<const Instruction> code) const {
    // With the size known, the loops are unrolled.
    if (size_ == stride) return run_sized<stride>(code);
    size_ == lanes ? run_sized<lanes>(code) : run_sized<0>(code);
  }

 private:
  using V = hn::Vec<D>;
  static constexpr D d{};
  static constexpr std::size_t lanes = hn::MaxLanes(d);

  static HWY_INLINE V set(double value) { return hn::Set(d, value); }
  static HWY_INLINE V truth(hn::Mask<D> mask) { return hn::IfThenElseZero(mask, set(1)); }
  // Processors differ in their own minima and maxima, for NaN and for zeros.
  static HWY_INLINE V least(V a, V b) { return hn::IfThenElse(hn::Lt(b, a), b, a); }
  static HWY_INLINE V most(V a, V b) { return hn::IfThenElse(hn::Lt(a, b), b, a); }
  static HWY_INLINE V unless_nan(V argument, V value) {
    return hn::IfThenElse(hn::IsNaN(argument), argument, value);
  }

  static HWY_INLINE V sine(V turns) {
    return hn::IfThenElse(hn::Lt(hn::Abs(turns), set(0x1p51)), sin_turns(d, turns), set(not_a_number));
  }

  static HWY_INLINE V power(V x, V y) {
    const V size = pow(d, hn::Abs(x), y);
    const V half = y * set(0.5);
    const V of_negative =
        hn::IfThenElse(hn::Eq(hn::Floor(y), y),
                       hn::IfThenElse(hn::Eq(hn::Floor(half), half), size, hn::Neg(size)), set(not_a_number));
    const V value = hn::IfThenElse(hn::Lt(x, set(0)), of_negative, size);
    const auto is_small =
        hn::And(hn::Eq(hn::Floor(y), y), hn::Le(hn::Abs(y), set(equations::largest_multiplied_power)));
    return hn::IfThenElse(
        is_small, whole_power(x, y),
        hn::IfThenElse(hn::Eq(y, set(0.5)), hn::Sqrt(x), unless_nan(x, unless_nan(y, value))));
  }

  /// With the bits of Graph::whole_power().
  static HWY_INLINE V whole_power(V x, V y) {
    V product = set(1), left = hn::Abs(y);
    for (int bit = equations::largest_multiplied_power; bit > 0; bit /= 2) {
      const auto has_bit = hn::Ge(left, set(bit));
      product = product * product * hn::IfThenElse(has_bit, x, set(1));
      left = left - hn::IfThenElseZero(has_bit, set(bit));
    }
    return hn::IfThenElse(hn::Lt(y, set(0)), set(1) / product, product);
  }

  /// For a whole number below 2^52.
  static HWY_INLINE auto whole(V x) {
    const hn::RebindToUnsigned<D> bits;
    return hn::Xor(hn::BitCast(bits, x + set(0x1p52)), hn::BitCast(bits, set(0x1p52)));
  }

  double* column(std::size_t slot) const { return slots_ + slot * stride; }
  HWY_INLINE V get(std::size_t slot, std::size_t lane) const { return hn::Load(d, column(slot) + lane); }
  HWY_INLINE void put(std::size_t slot, std::size_t lane, V value) const {
    hn::Store(value, d, column(slot) + lane);
  }

// The result of an instruction, in terms of its operands a, b and c.
#define SPIKEMUX_FOR_LANES(result)                                                    \
  for (std::size_t i = 0; i < size; i += lanes) {                                     \
    [[maybe_unused]] const V a = hn::Load(d, first + i), b = hn::Load(d, second + i), \
                             c = hn::Load(d, third + i);                              \
    hn::Store(result, d, to + i);                                                     \
  }                                                                                   \
  break
#define SPIKEMUX_UNROLLED(result) _Pragma("GCC unroll 8") SPIKEMUX_FOR_LANES(result)

  template <std::size_t known_size>
  HWY_INLINE void run_sized(std::span<const Instruction> code) const {
    const std::size_t size = known_size > 0 ? known_size : size_;
    double* const slots = slots_;
    for (const Instruction& each : code) {
      double* const to = slots + each.to * stride;
      const double *first = slots + each.a * stride, *second = slots + each.b * stride,
                   *third = slots + each.c * stride;
      switch (each.op) {
        case Op::copy:
          SPIKEMUX_UNROLLED(a);
        case Op::negate:
          SPIKEMUX_UNROLLED(hn::Neg(a));
        case Op::abs:
          SPIKEMUX_UNROLLED(hn::Abs(a));
        case Op::add:
          SPIKEMUX_UNROLLED(a + b);
        case Op::subtract:
          SPIKEMUX_UNROLLED(a - b);
        case Op::multiply:
          SPIKEMUX_UNROLLED(a * b);
        case Op::divide:
          SPIKEMUX_UNROLLED(a / b);
        case Op::min:
          SPIKEMUX_UNROLLED(least(a, b));
        case Op::max:
          SPIKEMUX_UNROLLED(most(a, b));
        case Op::less:
          SPIKEMUX_UNROLLED(truth(hn::Lt(a, b)));
        case Op::less_or_equal:
          SPIKEMUX_UNROLLED(truth(hn::Le(a, b)));
        case Op::equal:
          SPIKEMUX_UNROLLED(truth(hn::Eq(a, b)));
        case Op::unequal:
          SPIKEMUX_UNROLLED(truth(hn::Not(hn::Eq(a, b))));
        case Op::select:
          SPIKEMUX_UNROLLED(hn::IfThenElse(hn::Eq(a, set(0)), c, b));
        case Op::multiply_add:
          SPIKEMUX_UNROLLED(a * b + c);
        default:
          run_costly(each);
      }
    }
  }

  /// For a long chain of operations on one or two operands. Four vectors go side by side, since one waits for
  /// itself.
  template <class Function>
  HWY_NOINLINE void apply_chain(const Instruction& each, Function function) const {
    constexpr std::size_t side_by_side = 4;
    const std::size_t size = size_;
    double* const to = column(each.to);
    const double *first = column(each.a), *second = column(each.b);
    const auto result = [&](std::size_t i) HWY_ATTR __attribute__((always_inline)) {
      return function(hn::Load(d, first + i), hn::Load(d, second + i));
    };
    std::size_t i = 0;
    for (; stride >= side_by_side * lanes && i + side_by_side * lanes <= size; i += side_by_side * lanes) {
      V results[side_by_side];
#pragma GCC unroll 4
      for (std::size_t k = 0; k < side_by_side; ++k) results[k] = result(i + k * lanes);
#pragma GCC unroll 4
      for (std::size_t k = 0; k < side_by_side; ++k) hn::Store(results[k], d, to + i + k * lanes);
    }
    for (; i < size; i += lanes) hn::Store(result(i), d, to + i);
  }
#define SPIKEMUX_CHAIN(result) \
  return apply_chain(          \
      each, [=](V a, [[maybe_unused]] V b) HWY_ATTR __attribute__((always_inline)) { return result; })

  HWY_NOINLINE void run_costly(const Instruction& each) const {
    if (each.op == Op::solve) return solve(program_.solvers[each.a]);
    const std::size_t size = size_;
    double* const to = column(each.to);
    const double *first = column(each.a), *second = column(each.b), *third = column(each.c);
    switch (each.op) {
      case Op::floor:
        SPIKEMUX_FOR_LANES(hn::Floor(a) + set(0));  // never -0
      case Op::sqrt:
        SPIKEMUX_FOR_LANES(hn::Sqrt(a));
      case Op::exp:
        if (is_everywhere(each.a, 0)) {  // A parameter of 0 often switches such a term off.
          SPIKEMUX_FOR_LANES(set(1));
        }
        SPIKEMUX_CHAIN(unless_nan(a, exp(d, a)));
      case Op::expm1:
        SPIKEMUX_CHAIN(unless_nan(a, expm1(d, a)));
      case Op::log:
        SPIKEMUX_CHAIN(unless_nan(a, log(d, a)));
      case Op::sin_turns:
        SPIKEMUX_CHAIN(sine(a));
      case Op::held_sin_turns:
        SPIKEMUX_CHAIN(least(most(sine(a), set(-1)), set(1)));
      case Op::power:
        SPIKEMUX_FOR_LANES(power(a, b));
      case Op::uniform:
        if (has_one_seed()) {
          const RandomKey key = key_of(0, *third);
          SPIKEMUX_CHAIN(draw(a, b, key));
        }
        for (std::size_t i = 0; i < size; ++i) {
          const RandomBlock block =
              random_block(key_of(i, *third), lower_half(second[i]), lower_half(first[i]));
          to[i] = sim::unit_interval(half_of(block, 0));
        }
        break;
      case Op::poisson:
        for (std::size_t i = 0; i < size; ++i) to[i] = equations::poisson_count(first[i], second[i]);
        break;
      default:
        break;
    }
  }
#undef SPIKEMUX_CHAIN
#undef SPIKEMUX_UNROLLED
#undef SPIKEMUX_FOR_LANES

  HWY_INLINE bool is_everywhere(std::size_t slot, double value) const {
    if (*column(slot) != value) return false;
    auto is_same = hn::Eq(get(slot, 0), set(value));
    for (std::size_t i = lanes; i < size_; i += lanes)
      is_same = hn::And(is_same, hn::Eq(get(slot, i), set(value)));
    return hn::AllTrue(d, is_same);
  }

  RandomKey key_of(std::size_t lane, double number) const {
    const auto half = [&](std::size_t slot) { return static_cast<std::uint32_t>(column(slot)[lane]); };
    return {std::uint64_t{half(program_.seed + 1)} << 32 | half(program_.seed), Purpose::neuron_equation,
            static_cast<std::uint32_t>(number)};
  }

  /// Only neurons of several small populations may have more.
  bool has_one_seed() const {
    const std::size_t lower = program_.seed, upper = lower + 1;
    return is_everywhere(lower, *column(lower)) && is_everywhere(upper, *column(upper));
  }

  static std::uint32_t lower_half(double whole) {
    return static_cast<std::uint32_t>(static_cast<std::uint64_t>(whole));
  }

  /// It takes only the lower 32 bits of the two.
  static HWY_INLINE V draw(V step, V neuron, const RandomKey& key) {
    const hn::RebindToUnsigned<D> bits;
    auto first = hn::Zero(bits), second = first;
    random_halves(bits, key, whole(neuron), whole(step), first, second);
    return unit_interval(d, first);
  }

  // A solver's work slots.
  std::size_t time_left() const { return program_.first_work_slot; }
  std::size_t substep() const { return time_left() + 1; }
  std::size_t slope(std::size_t variable, std::size_t stage) const {
    return substep() + 1 + variable * Solver::stages + stage;
  }

  /// `slopes` points into a variable's first.
  template <std::size_t stages>
  static HWY_INLINE V weighted(const double* slopes, const double* weights, V length) {
    V sum = set(0);
#pragma GCC unroll 8
    for (std::size_t stage = 0; stage < stages; ++stage)
      sum = sum + set(weights[stage]) * hn::Load(d, slopes + stage * stride);
    return sum * length;
  }

  /// This and all later ones. A store may alias any member, so the addresses are taken before the loops.
  template <std::size_t stage, std::size_t known_size>
  HWY_INLINE void find_slopes(const Solver& solver) const {
    const std::size_t size = known_size > 0 ? known_size : size_, variables = solver.results.size();
    double *const slots = slots_, *const slopes = column(slope(0, 0)),
                  *const elapsed = column(solver.elapsed);
    const double *left = column(time_left()), *lengths = column(substep());
    const Slot *results = solver.results.data(), *staged = solver.stage.data(), *rates = solver.rates.data();
    const V step = set(solver.step_ms);
    for (std::size_t i = 0; i < size; i += lanes)
      hn::Store(step - hn::Load(d, left + i) + set(stage_times[stage]) * hn::Load(d, lengths + i), d,
                elapsed + i);
    for (std::size_t v = 0; v < variables; ++v) {
      const double *from = slots + results[v] * stride, *own = slopes + v * Solver::stages * stride;
      double* const to = slots + staged[v] * stride;
      for (std::size_t i = 0; i < size; i += lanes)
        hn::Store(
            hn::Load(d, from + i) + weighted<stage>(own + i, stage_weights[stage], hn::Load(d, lengths + i)),
            d, to + i);
    }
    run(solver.code);
    for (std::size_t v = 0; v < variables; ++v) {
      const double* from = slots + rates[v] * stride;
      double* const to = slopes + (v * Solver::stages + stage) * stride;
      for (std::size_t i = 0; i < size; i += lanes) hn::Store(hn::Load(d, from + i), d, to + i);
    }
    if constexpr (stage + 1 < Solver::stages) find_slopes<stage + 1, known_size>(solver);
  }

  /// A lane that has time left takes its substep, or else shortens it.
  template <std::size_t known_size = 0>
  HWY_NOINLINE void try_substep(const Solver& solver) const {
    find_slopes<0, known_size>(solver);
    const std::size_t size = known_size > 0 ? known_size : size_, variables = solver.results.size();
    const Slot *results = solver.results.data(), *staged = solver.stage.data();
    for (std::size_t i = 0; i < size; i += lanes) {
      double* const slots = slots_ + i;
      const double* slopes = column(slope(0, 0)) + i;
      const V length = get(substep(), i), before = get(time_left(), i);
      const V absolute = get(solver.absolute_error, i), relative = get(solver.relative_error, i);
      V worst = set(1e-4);
      for (std::size_t v = 0; v < variables; ++v, slopes += Solver::stages * stride) {
        const V value = hn::Load(d, slots + results[v] * stride);
        const V error = hn::Abs(weighted<Solver::stages>(slopes, error_weights, length)) /
                        (absolute + relative * hn::Abs(value));
        worst = most(worst, least(set(1e4), error));  // NaN counts as large.
        hn::Store(value + weighted<Solver::stages>(slopes, result_weights, length), d,
                  slots + staged[v] * stride);
      }
      const auto takes = hn::And(hn::Le(worst, set(1)), hn::Gt(before, set(0)));
      for (std::size_t v = 0; v < variables; ++v) {
        double* const result = slots + results[v] * stride;
        hn::Store(hn::IfThenElse(takes, hn::Load(d, slots + staged[v] * stride), hn::Load(d, result)), d,
                  result);
      }
      const V left = hn::IfThenElse(takes, before - length, before);
      put(time_left(), i, left);
      put(substep(), i, least(left, length * set(0.85) / hn::Sqrt(hn::Sqrt(worst))));
    }
  }

  bool is_finished(std::size_t lane) const { return hn::AllTrue(d, hn::Eq(get(time_left(), lane), set(0))); }

  void solve(const Solver& solver) const {
    std::size_t busy = 0;
    for (std::size_t i = 0; i < size_; i += lanes) {
      for (std::size_t v = 0; v < solver.results.size(); ++v)
        put(solver.results[v], i, get(solver.initial[v], i));
      put(time_left(), i, hn::IfThenZeroElse(hn::Eq(get(solver.active, i), set(0)), set(solver.step_ms)));
      put(substep(), i, get(time_left(), i));
      busy += is_finished(i) ? 0 : lanes;
    }
    // All go together while most have work. Each lane gets the same tries either way.
    std::size_t shared_tries = 0;
    for (; 2 * busy > size_ && shared_tries < Solver::most_tries; ++shared_tries) {
      try_substep(solver);
      busy = 0;
      for (std::size_t i = 0; i < size_; i += lanes) busy += is_finished(i) ? 0 : lanes;
    }
    for (std::size_t i = 0; busy > 0 && i < size_; i += lanes) {
      const Machine one_vector(program_, slots_ + i, lanes);
      for (std::size_t tries = shared_tries; !is_finished(i) && tries < Solver::most_tries; ++tries)
        one_vector.template try_substep<lanes>(solver);
      for (const Slot result : solver.results)
        put(result, i,
            hn::IfThenElse(hn::Eq(get(time_left(), i), set(0)), get(result, i), set(not_a_number)));
    }
  }

  const Program& program_;
  double* slots_;
  std::size_t size_;
};

}  // namespace

void run_on_columns(const Program& program, double* slots, std::size_t size) {
  using D = hn::CappedTag<double, 8>;
  constexpr std::size_t lanes = hn::MaxLanes(D());
  Machine<D, equations::column_lanes>(program, slots, (size + lanes - 1) / lanes * lanes).run(program.code);
}

#if HWY_TARGET == HWY_STATIC_TARGET
void run_on_lane(const Program& program, std::span<const Instruction> code, double* slots) {
  Machine<hn::CappedTag<double, 1>, 1>(program, slots, 1).run(code);
}
#endif

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(run_on_columns);

void equations::run_columns(const Program& program, double* slots, std::size_t lanes) {
  HWY_DYNAMIC_DISPATCH(run_on_columns)(program, slots, lanes);
}

void equations::run_lane(const Program& program, std::span<double> slots) {
  for (const auto& [slot, value] : program.numbers) slots[slot] = value;
  HWY_STATIC_DISPATCH(run_on_lane)(program, program.code, slots.data());
}

std::vector<double> equations::evaluate(const Program& program, std::span<const double> inputs) {
  std::vector<double> slots(program.slots), outputs;
  std::ranges::copy(inputs, slots.begin());
  run_lane(program, slots);
  outputs.reserve(program.outputs.size());
  for (const Slot slot : program.outputs) outputs.push_back(slots[slot]);
  return outputs;
}

double equations::evaluate(Op op, double a, double b, double c) {
  std::array<double, 4> slots = {a, b, c};
  const Instruction instruction = {op, 3, 0, 1, 2};
  HWY_STATIC_DISPATCH(run_on_lane)({}, {&instruction, 1}, slots.data());
  return slots[3];
}

}  // namespace spikemux::sim
#endif
