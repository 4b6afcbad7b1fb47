// StdpKernel's arithmetic. A synapse's potentiations are a serial chain, and targets fire unevenly. So it
// goes round by round, from the earliest pairings to the newest, and each round fills its vectors.
#include "simulator/numerics/interleave_chains.hpp"
//
#include "simulator/dynamics/neuron_parameters.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/learning/stdp_changes.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/learning/stdp_equations-inl.hpp"
#include "simulator/dynamics/learning/stdp_row_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE::stdp {
namespace {

struct alignas(line_bytes) StrideOfDoubles : std::array<double, StdpWork::stride> {};

/// The logarithms have a loop of their own, since both polynomials' coefficients would not fit the registers.
template <class Synapse>
HWY_NOINLINE void potentiate(StdpWork& work, const Synapse& synapse, Round& round) {
  const WeightRule<Synapse, Doubles> rule(synapse);
  const V source_exponent = hn::Set(d, trace_exponent(work.step_ms, synapse.tau_plus));
  // The rest of the last vector changes a weight that no synapse has.
  hn::StoreU(hn::Set(ints, most_column_lanes), ints, &round.keys[round.size]);
  work.weights[most_column_lanes] = 1;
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
  for (std::size_t first = 0; first < work.used_lanes; first += lanes) {
    for (auto bits = bits_of(d, rule.is_beyond(hn::Load(d, &work.weights[first])), lanes); bits != 0;
         bits &= bits - 1) {
      const std::size_t i = first + std::countr_zero(bits);
      const std::vector<std::int32_t>& spikes = work.history.past[target_of(work.entries[i])].steps;
      const auto spike = std::ranges::upper_bound(spikes, work.origins[i]);
      if (spike != spikes.end() && *spike <= work.nows[i]) work.weights[i] = synapse.Wmax;
    }
  }
}

#if HWY_TARGET <= HWY_AVX3
template <class Synapse>
HWY_NOINLINE void depress_row_vectors(StdpWork& work, const Synapse& synapse) {
  const WeightRule<Synapse, Doubles> rule(synapse);
  const RowVectorWriter writer(work);
  const auto lowered = [&](std::size_t i) SPIKEMUX_INLINE_LAMBDA {
    return rule.lowered(hn::Load(d, &work.weights[i]), hn::Load(d, &work.traces[i]));
  };
  for (std::size_t nth = 0, size = work.row_vectors.size; nth < size; ++nth) {
    if (nth % (StdpWork::stride / int_lanes) == 0) work.fetch_some();
    writer.write(nth, lowered(nth * int_lanes), lowered(nth * int_lanes + lanes));
  }
}
#endif

template <class Synapse>
HWY_NOINLINE void depress(StdpWork& work, const Synapse& synapse) {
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
          return rule.lowered(hn::Load(d, weights + at), hn::Load(d, &work.traces[first + at]));
        },
        [&, copies = work.deliveries.weights + first](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
          hn::StoreU(hn::DemoteTo(floats, hn::Load(d, weights + at)), floats, copies + at);
#pragma GCC unroll 8
          for (std::size_t lane = 0; lane < lanes; ++lane)
            copy_singly<std::uint64_t>(weights + at + lane, stored + offsets[at + lane]);
        });
  }
}

template <class Synapse>
void change_by(StdpWork& work, const Synapse& synapse) {
  potentiate_chains(work, synapse);
  for (auto round = work.rounds.rbegin(); round != work.rounds.rend(); ++round) {
    if (round->size > 0) potentiate(work, synapse, *round);
  }
  if constexpr (Synapse::is_bounded) bring_within_bound(work, synapse);
#if HWY_TARGET <= HWY_AVX3
  if (work.row_vectors.size > 0) return depress_row_vectors(work, synapse);
#endif
  depress(work, synapse);
}

}  // namespace

void change_batch(StdpWork& work) {
  visit_pair_stdp(*work.batch->synapses.type, [&](const auto& synapse) { change_by(work, synapse); });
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
