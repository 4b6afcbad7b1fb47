#include "simulator/dynamics/tile.hpp"

#include "simulator/dynamics/input_grid.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/tile.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>

#include "simulator/dynamics/lanes-inl.hpp"
#include "simulator/dynamics/neuron_equations-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

using D = hn::CappedTag<double, max_doubles>;
using V = hn::Vec<D>;
using Mask = hn::Mask<D>;
constexpr D d;
constexpr std::size_t lanes = hn::MaxLanes(d);

/// Coefficients that stay in registers, but for the bias.
struct SharedCoefficients {
  HWY_INLINE explicit SharedCoefficients(const Tile& tile) : bias(tile.bias.view()) {
#pragma GCC unroll 32
    for (std::size_t index = 0; index < coefficient::count; ++index)
      values[index] = hn::Set(d, tile.shared[index]);
  }
  HWY_INLINE V operator[](coefficient::Index index) const {
    return index == coefficient::bias ? hn::Load(d, bias.at(neuron)) : values[index];
  }

  std::array<V, coefficient::count> values;
  TileValues::View bias;
  std::size_t neuron = 0;
};

struct VaryingCoefficients {
  HWY_INLINE explicit VaryingCoefficients(const Tile& tile) {
#pragma GCC unroll 32
    for (std::size_t index = 0; index < coefficient::count; ++index)
      views[index] = tile.varying[index].view();
  }
  HWY_INLINE V operator[](coefficient::Index index) const { return hn::Load(d, views[index].at(neuron)); }

  std::array<TileValues::View, coefficient::count> views;
  std::size_t neuron = 0;
};

/// Reads and zeroes the first `used` cells of a vector. The others belong to the next tile.
HWY_INLINE V take_cells(double* cells, std::ptrdiff_t prefetch, std::size_t used) {
  hwy::Prefetch(cells + prefetch);
  const V values = hn::LoadU(d, cells);
  if (used == lanes) {
    hn::StoreU(hn::Zero(d), d, cells);
    return values;
  }
  hn::BlendedStore(hn::Zero(d), hn::FirstN(d, used), d, cells);
  return hn::IfThenElseZero(hn::FirstN(d, used), values);
}

HWY_INLINE void note_overflow(Mask within_limit, std::size_t first, std::size_t used, TileOutput& output) {
  const std::uint32_t bits = bits_of(d, hn::Not(within_limit), used);
  if (bits != 0) output.overflow = std::min<std::uint32_t>(output.overflow, first + std::countr_zero(bits));
}

template <NeuronModel model, class C>
HWY_INLINE void step_vector(C& c, double* tile_state, V step, const TileInput& input, std::size_t first,
                            std::size_t used, TileOutput& output) {
  constexpr std::size_t variables = variable::count(model);
  double* state = tile_state + Tile::state_index(variables, first, 0);
  NeuronLanes<D> x;
#pragma GCC unroll 8
  for (std::size_t index = 0; index < variables; ++index) x[index] = hn::Load(d, state + index * max_doubles);
  const V excitatory = take_cells(input.excitatory + first, input.prefetch, used);
  const V inhibitory = take_cells(input.inhibitory + first, input.prefetch, used);
  const Arrivals<D> arrivals = {excitatory + hn::Load(d, input.excitatory_drive + first),
                                inhibitory + hn::Load(d, input.inhibitory_drive + first)};
  c.neuron = first;
  const Mask fires = advance_neuron<model>(d, c, x, arrivals, step);
  const Mask exact =
      hn::And(hn::Lt(excitatory, hn::Set(d, input.limit)), hn::Gt(inhibitory, hn::Set(d, -input.limit)));
  if (HWY_UNLIKELY(!hn::AllTrue(d, hn::AndNot(fires, exact)))) {
    note_overflow(exact, first, used, output);
    fire(d, c, x, fires, step);
    hn::Store(x[variable::refractory_until], d, state + variable::refractory_until * max_doubles);
    for (std::uint32_t bits = bits_of(d, fires, used); bits != 0; bits &= bits - 1) {
      output.counts[output.fired] = 1;
      output.neurons[output.fired++] = first + std::countr_zero(bits);
    }
  }
#pragma GCC unroll 8
  for (std::size_t index = variable::potential; index < variables; ++index) {
    hn::Store(x[index], d, state + index * max_doubles);
  }
}

HWY_NOINLINE void stop_decays(Tile& tile) {
  for (std::size_t first = 0; first < tile.size; first += lanes) {
    for (std::size_t index = variable::potential; index < variable::count(tile.model); ++index) {
      hn::Store(stop_decay(d, index, hn::Load(d, &tile.at(first, index))), d, &tile.at(first, index));
    }
  }
}

template <NeuronModel model, class C>
void step_neurons(Tile& tile, Step step, const TileInput& shared_input, TileOutput& output) {
  if (decay_stops_at(step)) stop_decays(tile);
  // Copies cannot alias the stores, so they stay in registers.
  const TileInput input = shared_input;
  const std::size_t size = tile.size;
  double* state = tile.state.data();
  C c(tile);
  const V now = hn::Set(d, step);
  std::size_t first = 0;
  for (; first + lanes <= size; first += lanes)
    step_vector<model>(c, state, now, input, first, lanes, output);
  if (first < size) step_vector<model>(c, state, now, input, first, size - first, output);
}

void step_parrots(Tile& tile, Step /*step*/, const TileInput& input, TileOutput& output) {
  for (std::size_t first = 0; first < tile.size; first += lanes) {
    const std::size_t used = std::min(lanes, tile.size - first);
    take_cells(input.inhibitory + first, input.prefetch, used);
    const V count = take_cells(input.excitatory + first, input.prefetch, used) +
                    hn::Load(d, input.excitatory_drive + first);
    if (hn::AllTrue(d, hn::Eq(count, hn::Zero(d)))) continue;
    const Mask allowed = hn::Le(count, hn::Set(d, max_multiplicity));
    note_overflow(allowed, first, used, output);
    std::array<double, max_doubles> counts;
    hn::StoreU(count, d, counts.data());
    for (auto bits = bits_of(d, hn::And(allowed, hn::Gt(count, hn::Zero(d))), used); bits != 0;
         bits &= bits - 1) {
      output.counts[output.fired] = static_cast<std::uint32_t>(counts[std::countr_zero(bits)]);
      output.neurons[output.fired++] = first + std::countr_zero(bits);
    }
  }
}

template <class C>
TileKernel kernel_with(NeuronModel model) {
  using enum NeuronModel;
  if (model == iaf_psc_exp) return step_neurons<iaf_psc_exp, C>;
  if (model == iaf_psc_alpha) return step_neurons<iaf_psc_alpha, C>;
  return model == iaf_psc_delta ? step_neurons<iaf_psc_delta, C> : step_parrots;
}

}  // namespace

TileKernel choose_kernel(const Tile& tile) {
  return tile.varying.empty() ? kernel_with<SharedCoefficients>(tile.model)
                              : kernel_with<VaryingCoefficients>(tile.model);
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {
namespace {

HWY_EXPORT(choose_kernel);

TileValues values_of(std::span<const NeuronSetup> neurons, std::size_t index) {
  std::array<double, max_tile_size> values;
  for (std::size_t i = 0; i < neurons.size(); ++i) values[i] = neurons[i].coefficients[index];
  return TileValues({values.data(), neurons.size()});
}

}  // namespace

Tile::Tile(NeuronModel neuron_model, std::span<const NeuronSetup> neurons)
    : model(neuron_model),
      size(neurons.size()),
      state(padded(size) * variable::count(model)),
      bias(values_of(neurons, coefficient::bias)),
      shared(neurons.front().coefficients) {
  if (model == NeuronModel::parrot_neuron) return;
  for (std::size_t i = 0; i < size; ++i) at(i, variable::potential) = neurons[i].potential;
  // The padding never fires.
  for (std::size_t i = size; i < padded(size); ++i)
    at(i, variable::potential) = std::numeric_limits<double>::quiet_NaN();

  const auto differs = [&](NeuronSetup neuron) {
    neuron.coefficients[coefficient::bias] = shared[coefficient::bias];
    return neuron.coefficients != shared;
  };
  if (std::none_of(neurons.begin(), neurons.end(), differs)) return;
  bias = {};
  for (std::size_t index = 0; index < coefficient::count; ++index)
    varying.push_back(values_of(neurons, index));
}

std::size_t Tile::bytes() const {
  std::size_t bytes = state.bytes() + bias.bytes();
  for (const TileValues& values : varying) bytes += sizeof values + values.bytes();
  return bytes;
}

TileKernel kernel_for(const Tile& tile) { return HWY_DYNAMIC_DISPATCH(choose_kernel)(tile); }

}  // namespace spikemux::sim
#endif
