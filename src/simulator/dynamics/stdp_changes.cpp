// StdpKernel's arithmetic. A synapse's potentiations are a serial chain, and targets fire unevenly. So it
// goes round by round, from the earliest pairings to the newest, and each round fills its vectors.
#include "simulator/dynamics/interleave_chains.hpp"
//
#include "simulator/dynamics/neuron_parameters.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/stdp_changes.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/stdp_equations-inl.hpp"
#include "simulator/dynamics/stdp_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE::stdp {
namespace {

struct alignas(line_bytes) StrideOfDoubles : std::array<double, StdpWork::stride> {};

HWY_INLINE V load_as_doubles(const std::int32_t* numbers) {
  return hn::PromoteTo(d, hn::Load(hn::Rebind<std::int32_t, Doubles>(), numbers));
}

/// The logarithms have a loop of their own, since both polynomials' coefficients would not fit the registers.
template <class Synapse>
HWY_NOINLINE void potentiate(StdpWork& work, const Synapse& synapse, Round& round) {
  const WeightRule<Synapse, Doubles> rule(synapse);
  const V source_exponent = hn::Set(d, trace_exponent(work.step_ms, synapse.tau_plus));
  // The rest of the last vector changes a weight that no synapse has.
  hn::StoreU(hn::Set(ints, StdpBatch::capacity), ints, &round.keys[round.size]);
  work.weights[StdpBatch::capacity] = 1;
  const double* gains = work.batch->gains.data();
  StrideOfDoubles weights, log_scales;
  for (std::size_t first = 0; first < round.size; first += StdpWork::stride) {
    const std::size_t size = std::min(StdpWork::stride, round.size - first);
    const SynapseKey* keys = &round.keys[first];
    const std::int32_t* ages = &round.ages[first];
    work.fetch_some();
    fill_vectors(log_scales.data(), size, [&](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
      const V weight =
          load_scattered(d, [&](std::size_t lane) { return &work.weights[synapse_of(keys[at + lane])]; });
      hn::Store(weight, d, &weights[at]);
      return rule.log_scale(weight);
    });
    work.fetch_some();
    fill_vectors(
        weights.data(), size,
        [&](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
          const V gain = load_scattered(d, [&](std::size_t lane) { return gains + row_of(keys[at + lane]); });
          const V exponent = hn::Load(d, &log_scales[at]) + load_as_doubles(ages + at) * source_exponent;
          return rule.raised(hn::Load(d, &weights[at]), decayed(d, gain, exponent));
        },
        [&](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
#pragma GCC unroll 8
          for (std::size_t lane = 0; lane < lanes; ++lane)
            copy_singly<std::uint64_t>(&weights[at + lane], &work.weights[synapse_of(keys[at + lane])]);
        });
    work.fetch_some();
  }
}

/// Takes all chains forwards together, one spike at a time.
template <class Synapse>
HWY_NOINLINE void potentiate_chains(StdpWork& work, const Synapse& synapse) {
  Chain* chains = work.chains.data();
  Round& round = work.of_chains;
  for (std::size_t left = work.chains.size(); left > 0;) {
    const std::size_t size = round.size = std::exchange(left, 0);
    for (std::size_t i = 0; i < size; ++i) {
      Chain chain = chains[i];
      round.keys[i] = chain.key;
      round.ages[i] = *chain.next++ - chain.origin;
      chains[left] = chain;
      left += chain.next != chain.end ? 1 : 0;
    }
    potentiate(work, synapse, round);
  }
  work.chains.clear();
}

/// A weight that was set beyond the bound comes back with any spike of its target, also one past the horizon.
template <class Synapse>
HWY_NOINLINE void bring_within_bound(StdpWork& work, const Synapse& synapse) {
  const WeightRule<Synapse, Doubles> rule(synapse);
  const StdpBatch& batch = *work.batch;
  for (std::size_t first = 0, row = 0; first < batch.size; first += lanes) {
    row = batch.row_at(first, row);
    for (auto bits = bits_of(d, rule.is_beyond(hn::Load(d, &work.weights[first])), lanes); bits != 0;
         bits &= bits - 1) {
      const std::size_t i = first + std::countr_zero(bits);
      const auto [previous, step] = std::bit_cast<std::array<Step, 2>>(batch.two_steps[batch.row_at(i, row)]);
      const std::int64_t delay = work.deliveries.delays[i];
      const std::vector<std::int32_t>& spikes = work.history.past[work.deliveries.targets[i]].steps;
      const auto spike = std::ranges::upper_bound(spikes, previous - delay);
      if (spike != spikes.end() && *spike <= step - delay) work.weights[i] = synapse.Wmax;
    }
  }
}

/// decay(i) gives the factor by which the traces have fallen, from the i-th synapse on.
template <class Synapse, class Decay>
HWY_NOINLINE void depress(StdpWork& work, const Synapse& synapse, Decay decay) {
  const hn::Rebind<float, Doubles> floats;
  const WeightRule<Synapse, Doubles> rule(synapse);
  std::byte* stored = work.batch->base + work.batch->synapses.address_bytes;
  asm("" : "+r"(stored));  // or the compiler adds the two for each synapse
  for (std::size_t first = 0; first < work.batch->size; first += StdpWork::stride) {
    const std::size_t size = std::min(StdpWork::stride, work.batch->size - first);
    double* weights = &work.weights[first];
    work.fetch_some();
    const std::int32_t* offsets = &work.offsets[first];
    fill_vectors(
        weights, size,
        [&](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
          const V trace = hn::Load(d, &work.traces[first + at]) * decay(first + at);
          return rule.lowered(hn::Load(d, weights + at), trace);
        },
        [&, copies = work.deliveries.weights + first](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
          hn::StoreU(hn::DemoteTo(floats, hn::Load(d, weights + at)), floats, copies + at);
#pragma GCC unroll 8
          for (std::size_t lane = 0; lane < lanes; ++lane)
            copy_singly<std::uint64_t>(weights + at + lane, stored + offsets[at + lane]);
        });
    work.fetch_some();
  }
}

template <class Synapse>
void change_by(StdpWork& work, const Synapse& synapse) {
  potentiate_chains(work, synapse);
  for (auto round = work.rounds.rbegin(); round != work.rounds.rend(); ++round) {
    if (round->size > 0) potentiate(work, synapse, *round);
  }
  if constexpr (Synapse::is_bounded) bring_within_bound(work, synapse);
  std::int32_t* ages = work.trace_ages.data();
  if (const std::span<const double> decays = work.decays; !decays.empty()) {
    // The age of no spike may be any number.
    const hn::RebindToUnsigned<Ints> words;
    const auto oldest = hn::Set(words, decays.size() - 1);
    for (std::size_t i = 0, size = work.batch->size; i < size; i += int_lanes)
      hn::Store(hn::BitCast(ints, hn::Min(hn::BitCast(words, hn::Load(ints, ages + i)), oldest)), ints,
                ages + i);
    return depress(work, synapse, [=](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
      return load_scattered(d, [&](std::size_t lane) { return &decays[ages[i + lane]]; });
    });
  }
  depress(work, synapse,
          [ages, exponents = work.history.exponents.data(), targets = work.deliveries.targets](std::size_t i)
              SPIKEMUX_INLINE_LAMBDA {
                const V exponent =
                    load_scattered(d, [&](std::size_t lane) { return exponents + targets[i + lane]; });
                return short_exp2(d, load_as_doubles(ages + i) * exponent);
              });
}

}  // namespace

void change_batch(StdpWork& work) {
  visit_learning(*work.batch->synapses.type, [&](const auto& synapse) { change_by(work, synapse); });
}

}  // namespace spikemux::sim::HWY_NAMESPACE::stdp

namespace spikemux::sim::HWY_NAMESPACE {
using stdp::change_batch;
}
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(change_batch);

void change_weights(StdpWork& work) { HWY_DYNAMIC_DISPATCH(change_batch)(work); }

}  // namespace spikemux::sim
#endif
