#include "simulator/dynamics/groups/subgroup.hpp"

#include "simulator/dynamics/groups/defined_subgroup.hpp"
#include "simulator/dynamics/input/input_grid.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/groups/subgroup.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/groups/subgroup_input-inl.hpp"
#include "simulator/neurons/list-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

/// So many vectors go through the steps side by side, since each step waits for the one before. With AVX2
/// they share one block's addresses.
constexpr std::size_t together = lanes < 4 && HWY_ARCH_X86 ? 1 : 2;

/// Finds a coefficient by Subgroup::offset_of(), without a branch on whether it varies.
using View = SubgroupValues::View;

/// Makes views of the subgroup's first so many coefficients. `constants` has room for a line of each.
HWY_INLINE void view_coefficients(const Subgroup& subgroup, std::span<View> views, double* constants) {
  const double* line = &subgroup.at(0, subgroup.variables);
  for (std::size_t index = 0; index < views.size(); ++index, constants += max_doubles) {
    std::fill_n(constants, max_doubles, subgroup.numbers[index]);
    const bool varies = subgroup.varies(index);
    views[index] = {varies ? line : constants, varies ? ~std::size_t{0} : 0};
    line += varies ? max_doubles : 0;
  }
}

/// Coefficients that stay in registers, but for the bias.
template <class Model>
struct SharedCoefficients {
  HWY_INLINE SharedCoefficients(const Subgroup& subgroup, double* constants) {
    static_assert(coefficient::bias == 0);
    view_coefficients(subgroup, {&bias, 1}, constants);
#pragma GCC unroll 32
    for (std::size_t index = 0; index < values.size(); ++index)
      values[index] = hn::Set(d, subgroup.numbers[index]);
  }
  HWY_INLINE V at(std::size_t offset, std::size_t lane, std::size_t index) const {
    return index == coefficient::bias ? hn::Load(d, bias.at(offset) + lane) : values[index];
  }

  std::array<V, Model::coefficients> values;
  View bias;
};

template <class Model>
struct VaryingCoefficients {
  HWY_INLINE VaryingCoefficients(const Subgroup& subgroup, double* constants) {
    view_coefficients(subgroup, views, constants);
  }
  HWY_INLINE V at(std::size_t offset, std::size_t lane, std::size_t index) const {
    return hn::Load(d, views[index].at(offset) + lane);
  }

  std::array<View, Model::coefficients> views;
};

/// The coefficients of one vector of neurons, as the equations index them.
template <class C>
struct VectorCoefficients {
  HWY_INLINE V operator[](std::size_t index) const { return all->at(offset, lane, index); }

  const C* all;
  std::size_t offset;
  std::size_t lane;  ///< From there, within the line.
};

HWY_INLINE void prefetch_after(const double* numbers, std::size_t count) {
#pragma GCC unroll 1
  for (std::size_t i = 0; i < count; i += max_doubles) prefetch(numbers + Subgroup::prefetched_numbers + i);
}

/// The vectors and steps in which neurons fired or overflowed. The loop over steps only lists them, since a
/// call from there would cost it its registers.
class Events {
 public:
  explicit Events(const SubgroupOutput& output) : output_(output) {}

  /// For a model that may fire several times in a step. A step's spikes must stay in the neurons' order.
  HWY_NOINLINE void add_counted(std::size_t first, double step, V spikes, std::size_t used) const {
    HWY_ALIGN double counts[lanes];
    hn::Store(spikes, d, counts);
    for (std::size_t lane = 0; lane < used; ++lane) {
      for (auto left = static_cast<int>(counts[lane]); left > 0; --left)
        output_.fired.push_back({static_cast<Step>(step), output_.neurons[first + lane]});
    }
  }

  HWY_INLINE void add(std::size_t first, std::size_t row, std::uint32_t fires, std::uint32_t overflows) {
    list_[size_++] = {static_cast<std::uint8_t>(first), static_cast<std::uint8_t>(row),
                      static_cast<std::uint8_t>(fires), static_cast<std::uint8_t>(overflows)};
  }

  HWY_INLINE void report(std::span<const StepRow> rows) const {
    for (const Event event : std::span(list_).first(size_)) {
      const double step = rows[event.row].step;
      if (event.overflows != 0) note_overflow(event.overflows, event.first, step, output_);
      for (unsigned bits = event.fires; bits != 0; bits &= bits - 1)
        output_.fired.push_back(
            {static_cast<Step>(step), output_.neurons[event.first + std::countr_zero(bits)]});
    }
  }

 private:
  static_assert(max_subgroup_size <= 256 && max_doubles <= 8);
  struct Event {
    std::uint8_t first, row, fires, overflows;
  };

  const SubgroupOutput& output_;
  // No std::array: GCC 12 folds its operator[] across vector targets, and then warns of another's size.
  Event list_[max_subgroup_size / lanes * Drive::most_steps];
  std::size_t size_ = 0;
};

/// A copy of a SubgroupInput with one port. It cannot alias the stores, so it stays in registers.
struct OnePort : PortInput {
  std::span<const StepRow> rows;
};

/// Over several steps, a copy of varying coefficients saves finding each of them again.
template <class Model, bool is_one_step, class C>
HWY_INLINE auto for_all_steps(const VectorCoefficients<C>& c) {
  if constexpr (is_one_step || std::is_same_v<C, SharedCoefficients<Model>>) {
    return c;
  } else {
    std::array<V, Model::coefficients> copy;
#pragma GCC unroll 32
    for (std::size_t index = 0; index < copy.size(); ++index) copy[index] = c[index];
    return copy;
  }
}

/// Takes some vectors of neurons through all steps, with their state in registers. Each has `used` neurons.
template <class Model, Input kind, std::size_t vectors, bool is_one_step = false, class C>
HWY_INLINE void advance_vectors(const C& coefficients, const Subgroup& subgroup, const OnePort& input,
                                std::size_t first_neuron, std::size_t used, Events& events) {
  constexpr bool any_drive = kind == Input::any;
  constexpr bool may_overflow = kind != Input::counts_and_units;
  const bool starts_block = vectors * lanes % max_doubles == 0 || first_neuron % max_doubles == 0;
  const std::size_t offset = starts_block ? first_neuron * subgroup.lines : subgroup.offset_of(first_neuron);
  double* const state = subgroup.blocks() + offset;
  const auto state_of = [&](std::size_t vector, std::size_t index) {
    return state + subgroup.offset_of(vector * lanes) + index * max_doubles;
  };
  std::array<Variables<Model, D>, vectors> x;
#pragma GCC unroll 2
  for (std::size_t vector = 0; vector < vectors; ++vector) {
#pragma GCC unroll 16
    for (std::size_t index = 0; index < Model::variables; ++index)
      x[vector][index] = hn::Load(d, state_of(vector, index));
  }

  if (starts_block) {
    constexpr std::size_t known = padded(vectors * lanes) * Model::variables;
#pragma GCC unroll 16
    for (std::size_t i = 0; i < known; i += max_doubles) prefetch_after(state + i, 1);
    if (HWY_UNLIKELY(subgroup.lines > Model::variables))
      prefetch_after(state + known, padded(vectors * lanes) * subgroup.lines - known);
  }

  std::array<decltype(for_all_steps<Model, is_one_step, C>({})), vectors> own;
  std::array<V, vectors> current, bias;
#pragma GCC unroll 2
  for (std::size_t vector = 0; vector < vectors; ++vector) {
    const std::size_t lane = vector * lanes % max_doubles;
    own[vector] = for_all_steps<Model, is_one_step, C>(
        {&coefficients, offset + subgroup.offset_of(vector * lanes - lane), lane});
    const bool has_current = any_drive && input.drive.current != nullptr;
    current[vector] =
        has_current ? hn::Load(d, input.drive.current + first_neuron + vector * lanes) : hn::Zero(d);
    bias[vector] = has_current ? bias_with(own[vector], current[vector]) : own[vector][coefficient::bias];
  }

  const V limit = hn::Set(d, input.network.limit);
  std::size_t row = 0;
  do {
    const V step = hn::Set(d, input.rows[row].step);
#pragma GCC unroll 2
    for (std::size_t vector = 0; vector < vectors; ++vector) {
      const std::size_t first = first_neuron + vector * lanes;
      const auto& c = own[vector];
      V network_excitatory, network_inhibitory;
      take_input<kind>(input.network, input.rows[row].offset + first, used,
                       vector == 0 || (lanes == max_doubles && !has_units<kind>(input.network)),
                       network_excitatory, network_inhibitory);
      V excitatory = network_excitatory, inhibitory = network_inhibitory;
      add_drive<any_drive>(input.drive, row, first, excitatory, inhibitory);
      const Mask fires =
          advance_neuron<Model>(d, c, x[vector], step, excitatory, inhibitory, current[vector], bias[vector]);
      // One comparison rules out both overflows.
      const Mask far_from_limit = hn::Lt(network_excitatory - network_inhibitory, limit);
      const Mask failed = hn::IsNaN(x[vector][variable::potential]);
      const Mask eventful = may_fail<Model> ? hn::Or(fires, failed) : fires;
      if (HWY_UNLIKELY(may_overflow ? !hn::AllTrue(d, hn::AndNot(eventful, far_from_limit))
                                    : !hn::AllFalse(d, eventful))) {
        Model::reset(c, x[vector], fires, step);
        hn::Store(x[vector][variable::refractory_until], d, state_of(vector, variable::refractory_until));
        const Mask exact = are_exact(network_excitatory, network_inhibitory, limit);
        events.add(first, row, may_fire_again<Model> ? 0 : bits_of(d, fires, used),
                   (may_overflow ? bits_of(d, hn::Not(exact), used) : 0) |
                       (may_fail<Model> ? bits_of(d, failed, used) : 0));
        if constexpr (may_fire_again<Model>)
          events.add_counted(first, input.rows[row].step, x[vector][Model::spikes], used);
      }
    }
  } while (++row < input.rows.size());

#pragma GCC unroll 2
  for (std::size_t vector = 0; vector < vectors; ++vector) {
#pragma GCC unroll 16
    for (std::size_t index = variable::potential; index < Model::variables; ++index)
      hn::Store(x[vector][index], d, state_of(vector, index));
  }
}

template <class Model, template <class> class C, Input kind>
void advance_neurons(Subgroup& subgroup, const SubgroupInput& shared_input, const SubgroupOutput& output) {
  if (static_cast<Step>(shared_input.rows[0].step) % decay_stop_steps == 0) stop_decays(subgroup);
  const OnePort input = {shared_input.ports[0], shared_input.rows};
  const std::size_t size = subgroup.size;
  const Subgroup own = subgroup;  // The stores cannot alias a copy.
  prefetch_after(subgroup.numbers, Model::coefficients);
  HWY_ALIGN double constants[Model::coefficients * max_doubles];
  const C<Model> c(subgroup, constants);
  Events events(output);
  std::size_t first = 0;
  if (input.rows.size() == 1) {  // Knowing that, the compiler drops the loop over steps.
    OnePort one_step = input;
    const StepRow row = input.rows[0];
    one_step.rows = {&row, 1};
    constexpr std::size_t vectors = std::min(together, max_doubles / lanes);
    for (; first + vectors * lanes <= size; first += vectors * lanes)
      advance_vectors<Model, kind, vectors, true>(c, own, one_step, first, lanes, events);
  }
  for (; first + together * lanes <= size; first += together * lanes)
    advance_vectors<Model, kind, together>(c, own, input, first, lanes, events);
  for (; first < size; first += lanes)
    advance_vectors<Model, kind, 1>(c, own, input, first, std::min(lanes, size - first), events);
  events.report(input.rows);
}

/// The coefficients of one vector of neurons with ports, or those of one port.
struct PortCoefficients {
  HWY_INLINE V operator[](std::size_t index) const { return hn::Load(d, views[index].at(offset)); }

  const View* views;
  std::size_t offset;
};

/// Takes a vector of `used` neurons through all steps. Their ports may be too many for the registers, so
/// those variables stay in the first-level cache.
template <class Model>
HWY_INLINE void advance_vector_with_ports(Subgroup& subgroup, const View* views, const SubgroupInput& input,
                                          std::size_t first, std::size_t used, Events& events) {
  using EachPort = typename Model::EachPort;
  double* const state = &subgroup.at(first, 0);
  const PortCoefficients c = {views, subgroup.offset_of(first)};
  Variables<Model, D> x;
  for (std::size_t index = 0; index < x.size(); ++index) x[index] = hn::Load(d, state + index * max_doubles);
  const double* currents = input.ports[0].drive.current;
  const V current = currents != nullptr ? hn::Load(d, currents + first) : hn::Zero(d);
  const V bias = bias_with(c, current);

  for (std::size_t row = 0; row < input.rows.size(); ++row) {
    const std::ptrdiff_t cell = input.rows[row].offset + first;
    Mask exact = hn::FirstN(d, lanes);
    const auto each_port = [&](auto advance_port) SPIKEMUX_INLINE_LAMBDA {
      double* own = state + Model::variables * max_doubles;
      PortCoefficients own_coefficients = {views + Model::coefficients, c.offset};
      for (const PortInput& port : input.ports) {
        V excitatory, inhibitory;
        take_input<Input::any>(port.network, cell, used, true, excitatory, inhibitory);
        exact = hn::And(exact, are_exact(excitatory, inhibitory, hn::Set(d, port.network.limit)));
        add_drive<true>(port.drive, row, first, excitatory, inhibitory);
        Variables<EachPort, D> y;
        for (std::size_t index = 0; index < y.size(); ++index)
          y[index] = hn::Load(d, own + index * max_doubles);
        advance_port(own_coefficients, y, excitatory, inhibitory);
        for (std::size_t index = 0; index < y.size(); ++index)
          hn::Store(y[index], d, own + index * max_doubles);
        own += EachPort::variables * max_doubles;
        own_coefficients.views += EachPort::coefficients;
      }
    };
    const V step = hn::Set(d, input.rows[row].step);
    const Mask fires =
        advance_neuron<Model>(d, c, x, step, hn::Zero(d), hn::Zero(d), current, bias, each_port);
    if (HWY_UNLIKELY(!hn::AllTrue(d, hn::AndNot(fires, exact)))) {
      Model::reset(c, x, fires, step);
      events.add(first, row, bits_of(d, fires, used), bits_of(d, hn::Not(exact), used));
    }
  }
  for (std::size_t index = 0; index < x.size(); ++index) hn::Store(x[index], d, state + index * max_doubles);
}

template <class Model>
void advance_neurons_with_ports(Subgroup& subgroup, const SubgroupInput& input,
                                const SubgroupOutput& output) {
  if (static_cast<Step>(input.rows[0].step) % decay_stop_steps == 0) stop_decays(subgroup);
  constexpr std::size_t most = Model::coefficients + most_ports * Model::EachPort::coefficients;
  View views[most];
  HWY_ALIGN double constants[most * max_doubles];
  view_coefficients(subgroup, {views, subgroup.coefficients}, constants);
  Events events(output);
  std::size_t first = 0;
  for (; first + lanes <= subgroup.size; first += lanes)
    advance_vector_with_ports<Model>(subgroup, views, input, first, lanes, events);
  if (first < subgroup.size)
    advance_vector_with_ports<Model>(subgroup, views, input, first, subgroup.size - first, events);
  events.report(input.rows);
}

void advance_parrots(Subgroup& subgroup, const SubgroupInput& shared_input, const SubgroupOutput& output) {
  const OnePort input = {shared_input.ports[0], shared_input.rows};
  const std::size_t size = subgroup.size;
  for (std::size_t row = 0; row < input.rows.size(); ++row) {
    const auto [offset, step] = input.rows[row];
    for (std::size_t first = 0; first < size; first += lanes) {
      const std::size_t used = std::min(lanes, size - first);
      V count, ignored;
      take_input<Input::any>(input.network, offset + first, used, false, count, ignored);
      add_drive<true>(input.drive, row, first, count, ignored);
      if (HWY_LIKELY(hn::AllTrue(d, hn::Eq(count, hn::Zero(d))))) continue;
      const Mask allowed = hn::Le(count, hn::Set(d, max_multiplicity));
      std::array<double, max_doubles> counts;
      hn::StoreU(count, d, counts.data());
      auto bits = bits_of(d, hn::And(allowed, hn::Gt(count, hn::Zero(d))), used);
      note_overflow(bits_of(d, hn::Not(allowed), used), first, step, output);
      for (; bits != 0; bits &= bits - 1) {
        const std::size_t lane = std::countr_zero(bits);
        output.fired.insert(output.fired.end(), static_cast<std::size_t>(counts[lane]),
                            {static_cast<Step>(step), output.neurons[first + lane]});
      }
    }
  }
}

template <class Model>
void advance_usual_neurons(Subgroup& subgroup, const SubgroupInput& input, const SubgroupOutput& output) {
  const InputRows& network = input.ports[0].network;
  if (!has_units<Input::any>(network))
    return advance_neurons<Model, SharedCoefficients, Input::counts_and_doubles>(subgroup, input, output);
  if (network.unit * 0x1p32 <= network.limit)
    return advance_neurons<Model, SharedCoefficients, Input::counts_and_units>(subgroup, input, output);
  advance_neurons<Model, SharedCoefficients, Input::any>(subgroup, input, output);
}

struct Kernels {
  SubgroupKernel only_counts;  ///< For shared coefficients and a drive that has nothing else: the usual case.
  SubgroupKernel shared;
  SubgroupKernel varying;
};

template <class Model>
constexpr Kernels kernels_of = {advance_usual_neurons<Model>,
                                advance_neurons<Model, SharedCoefficients, Input::any>,
                                advance_neurons<Model, VaryingCoefficients, Input::any>};
template <class Model>
requires has_ports<Model>
constexpr Kernels kernels_of<Model> = {advance_neurons_with_ports<Model>, advance_neurons_with_ports<Model>,
                                       advance_neurons_with_ports<Model>};
/// Beside their solver, a kernel for the usual input would gain little.
template <class Model>
requires may_fail<Model>
constexpr Kernels kernels_of<Model> = {advance_neurons<Model, SharedCoefficients, Input::any>,
                                       advance_neurons<Model, SharedCoefficients, Input::any>,
                                       advance_neurons<Model, VaryingCoefficients, Input::any>};
template <>
constexpr Kernels kernels_of<ParrotNeuron> = {advance_parrots, advance_parrots, advance_parrots};
template <>
constexpr Kernels kernels_of<VolumeTransmitter> = kernels_of<ParrotNeuron>;

/// The mere branch to a model's substeps made its usual step 30% slower.
template <class Model>
struct Undivided : Model {
  template <class C, class X>
  static HWY_INLINE V advance(D tag, const C& c, X& x, const Arrivals<D>& input) {
    return Model::advance_undivided(tag, c, x, input);
  }
};

template <class Model>
const Kernels& kernels_for(const Subgroup& subgroup) {
  if constexpr (requires { Model::substeps; }) {
    if (subgroup.numbers[Model::substeps] == 1) return kernels_of<Undivided<Model>>;
  }
  return kernels_of<Model>;
}

}  // namespace

SubgroupKernel choose_kernel(const Subgroup& subgroup, const Drive::Rows& drive) {
  static constexpr auto by_model =
      for_each_neuron_model([](auto model) { return kernels_for<decltype(model)>; });
  const Kernels& kernels = by_model[subgroup.shape.model->number](subgroup);
  const std::size_t varying = subgroup.lines - subgroup.variables;
  if (varying > 1 || (varying == 1 && !subgroup.varies(coefficient::bias))) return kernels.varying;
  const bool has_sums =
      drive.excitatory != nullptr || drive.inhibitory != nullptr || drive.current != nullptr;
  return drive.counts != nullptr && !has_sums ? kernels.only_counts : kernels.shared;
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {
namespace {

HWY_EXPORT(choose_kernel);

}  // namespace

Subgroup::Subgroup(NeuronShape neuron_shape, std::span<const NeuronSetup> neurons,
                   std::vector<double>& storage)
    : shape(neuron_shape),
      size(neurons.size()),
      variables(shape.variables()),
      coefficients(shape.coefficients()),
      lines(variables) {
  constexpr double nan = std::numeric_limits<double>::quiet_NaN();
  std::vector<double> common = neurons.front().coefficients;
  for (const NeuronSetup& neuron : neurons) {
    for (std::size_t index = 0; index < coefficients; ++index) {
      const double own = neuron.coefficients[index];  // A user's equation may divide by 0 or by -0.
      if (own != common[index] || std::signbit(own) != std::signbit(common[index])) common[index] = nan;
    }
  }
  lines += std::ranges::count_if(common, [](double value) { return std::isnan(value); });
  storage.resize(storage.size() + number_count());
  numbers = storage.data() + storage.size() - number_count();
  std::ranges::copy(common, numbers);

  for (std::size_t i = 0; variables > 0 && i < padded(size); ++i) {
    const NeuronSetup& neuron = neurons[i < size ? i : 0];
    for (std::size_t index = 0; i < size && index < variables; ++index) at(i, index) = neuron.state[index];
    if (i >= size) at(i, variable::potential) = nan;  // The padding never fires.
    for (std::size_t index = 0, line = variables; line < lines; ++index) {
      if (varies(index)) at(i, line++) = neuron.coefficients[index];
    }
  }
}

double Subgroup::coefficient_of(std::size_t neuron, std::size_t index) const {
  if (!varies(index)) return numbers[index];
  std::size_t line = variables;
  while (index-- > 0) line += varies(index) ? 1 : 0;
  return at(neuron, line);
}

SubgroupKernel kernel_for(const Subgroup& subgroup, const Drive::Rows& drive) {
  if (subgroup.shape.model->equations != nullptr) return advance_defined_neurons;
  return HWY_DYNAMIC_DISPATCH(choose_kernel)(subgroup, drive);
}

}  // namespace spikemux::sim
#endif
