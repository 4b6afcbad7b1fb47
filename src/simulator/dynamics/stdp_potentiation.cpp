// StdpRule's second pass. Targets fire unevenly, so synapses have very different numbers of pairings. To keep
// the vectors full, it walks back in time and packs the synapses that have a further pairing into ever
// shorter rounds. It then potentiates from the last round to the first, which is forwards in time, and
// unpacks each round's weights into the next. So it needs neither a search nor scattered writes, except for
// the few chains.
#include "simulator/dynamics/interleave_chains.hpp"
//
#include <algorithm>
#include <cstddef>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/stdp_potentiation.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/stdp_vectors-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE::stdp {
namespace {

/// Potentiation is a third of the work, so it fetches a third of the lines, if a synapse has one pairing.
constexpr std::size_t pairings_per_fetch = 128;
constexpr std::size_t lines_per_fetch = 8;

constexpr std::size_t words_per_target = sizeof(RecentSpikes) / sizeof(std::int32_t);
constexpr std::size_t first_step_word = offsetof(RecentSpikes, steps) / sizeof(std::int32_t);
/// As Rounds::most, for NewestSpikes.
constexpr std::size_t newest_rounds = NewestSpikes::size - 2;

/// Leads from the low half of a Walk to its spike's step, which the step before follows.
class StepFinder {
 public:
  explicit StepFinder(const SpikeHistory::Impl& history)
      : recent_(reinterpret_cast<std::uintptr_t>(history.recent.data()) - 4 * walk_bit),
        newest_(reinterpret_cast<std::uintptr_t>(history.newest.data()) + offsetof(NewestSpikes, steps) -
                offsetof(RecentSpikes, steps) - 2 * walk_bit) {}

  const void* in_recent(std::uintptr_t word) const {
    return reinterpret_cast<const void*>(recent_ + 4 * word);
  }
  /// A target takes half as many bytes there, but a step as many.
  const void* in_newest(std::uintptr_t word) const {
    return reinterpret_cast<const void*>(newest_ + 2 * (word + word % words_per_target));
  }

 private:
  std::uintptr_t recent_;
  std::uintptr_t newest_;
};

/// Makes the round that follows the one of `size` pairings at `start`, and returns its size. Sets the ages.
template <auto find_steps>
HWY_NOINLINE std::size_t walk_back(StdpWork& work, std::size_t start, std::size_t size) {
  Rounds& rounds = work.rounds;
  rounds.make_room_for(start + 2 * whole_vectors(size) + lanes);
  const double* weights = &rounds.weights[start];
  const double* gains = &rounds.gains[start];
  std::int64_t* ages = &rounds.ages[start];
  std::uint8_t* have_more = &rounds.have_more[start / lanes];
  Walk* walks = rounds.walks.data();
  // The rest of the last vector leads nowhere, since no step is after that origin. It reads the first walk's
  // target, as another may be changing.
  hn::StoreU(hn::Set(d64, Walk{max_step} << 32 | static_cast<std::uint32_t>(walks[0])), d64, walks + size);
  size = whole_vectors(size);
  RoundWriter next{&rounds.weights[start + size], &rounds.gains[start + size], walks, 0};
  const StepFinder finder(work.history);
  for (std::size_t i = 0; i < size; i += lanes) {
    // The pairing's own spike in the low half, and the one before in the high half.
    const Numbers steps =
        hn::BitCast(d64, load_scattered(d, [&](std::size_t lane) {
                      return (finder.*find_steps)(static_cast<std::uint32_t>(walks[i + lane]));
                    }));
    const Numbers walk = hn::Load(d64, walks + i);
    hn::Store(steps - high_halves(walk), d64, ages + i);
    const std::size_t more = bits_of(d64, hn::Gt(steps, walk), lanes);
    next.add(more, hn::Load(d, weights + i), packed(d, hn::Load(d, gains + i), more), walk + hn::Set(d64, 1));
    *have_more++ = more;
  }
  return next.size;
}

/// walk_back() with the smallest table that has the steps. `round` counts from 0.
std::size_t make_next_round(StdpWork& work, std::size_t round, std::size_t start, std::size_t size) {
  if (work.common_exponent && round < newest_rounds)
    return walk_back<&StepFinder::in_newest>(work, start, size);
  if (work.common_exponent && round == newest_rounds) {  // the first to need these targets' lines
    const StepFinder finder(work.history);
    for (const Walk walk : std::span(work.rounds.walks.data(), size))
      prefetch(finder.in_recent(static_cast<std::uint32_t>(walk)));
  }
  return walk_back<&StepFinder::in_recent>(work, start, size);
}

/// Makes chains of the round that the recent spikes no longer cover.
void leave_recent_spikes(StdpWork& work, std::size_t start, std::size_t size) {
  for (std::size_t i = 0; i < size; ++i) {
    const Walk walk = work.rounds.walks[i];
    const std::size_t word = walk & (walk_bit - 1);
    const PastSpikes& past = work.history.past[word / words_per_target];
    const std::size_t newer = word % words_per_target - first_step_word;
    work.add_chain(&work.rounds.weights[start + i], work.rounds.gains[start + i], walk >> 32, past,
                   past.steps.data() + past.steps.size() - newer);
  }
}

/// Takes all chains forwards together, one spike at a time.
HWY_NOINLINE void potentiate_chains(StdpWork& work) {
  std::vector<Chain>& chains = work.chains;
  const std::size_t stride = whole_vectors(chains.size());
  make_room(work.chain_columns, 3 * stride);
  double* weights = work.chain_columns.data();
  double* gains = weights + stride;
  double* ages = gains + stride;
  for (std::size_t i = 0; i < chains.size(); ++i) {
    weights[i] = *chains[i].weight;
    gains[i] = chains[i].gain;
  }
  const V mu = hn::Set(d, work.parameters.mu);
  const V source_exponent = hn::Set(d, work.source_exponent);
  for (std::size_t size = chains.size(); size > 0;) {
    for (std::size_t i = size; i-- > 0;) {
      if (Chain& chain = chains[i]; chain.next != chain.end) [[likely]] {
        ages[i] = static_cast<double>(*chain.next++ - chain.origin);
      } else {
        *chain.weight = weights[i];
        chain = chains[--size];
        weights[i] = weights[size];
        gains[i] = gains[size];
        ages[i] = ages[size];
      }
    }
    fill_vectors(weights, size, [=](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
      const V weight = hn::Load(d, weights + at);
      return potentiated(d, weight, hn::Load(d, gains + at), log_power(d, weight, mu),
                         hn::Load(d, ages + at) * source_exponent);
    });
  }
  chains.clear();
}

/// The next round starts at `end`, and is done. The logarithms have a loop of their own, since both
/// polynomials' coefficients would not fit the registers.
HWY_NOINLINE void potentiate_round(StdpWork& work, std::size_t start, std::size_t end) {
  const std::uint8_t* have_more = &work.rounds.have_more[start / lanes];
  const double* further = &work.rounds.weights[end];
  const V mu = hn::Set(d, work.parameters.mu);
  const V source_exponent = hn::Set(d, work.source_exponent);
  const V horizon = hn::Set(d, work.horizon);
  alignas(64) std::array<double, pairings_per_fetch> log_powers;
  for (; start < end; start += pairings_per_fetch) {
    work.prefetcher.fetch(lines_per_fetch);
    const std::size_t size = std::min(pairings_per_fetch, end - start);
    double* weights = &work.rounds.weights[start];
    const double* gains = &work.rounds.gains[start];
    const std::int64_t* ages = &work.rounds.ages[start];
    fill_vectors(log_powers.data(), size, [&](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
      const std::size_t more = *have_more++;
      const V weight = unpacked(d, further, more, hn::Load(d, weights + at));
      further += hwy::PopCount(more);
      hn::Store(weight, d, weights + at);
      return log_power(d, weight, mu);
    });
    fill_vectors(weights, size, [&](std::size_t at) SPIKEMUX_INLINE_LAMBDA {
      const V weight = hn::Load(d, weights + at);
      const V age = to_doubles(low_halves(hn::Load(d64, ages + at)));
      const V raised = potentiated(d, weight, hn::Load(d, gains + at), hn::Load(d, &log_powers[at]),
                                   age * source_exponent);
      return hn::IfThenElse(hn::Gt(age, horizon), weight, raised);
    });
  }
}

}  // namespace

void potentiate_all(StdpWork& work) {
  std::array<std::size_t, Rounds::most + 1> starts{};
  std::size_t rounds = 0;
  std::size_t size = work.looked_up.pairing;
  for (; size > 0 && rounds < Rounds::most; ++rounds) {
    starts[rounds + 1] = starts[rounds] + whole_vectors(size);
    size = make_next_round(work, rounds, starts[rounds], size);
  }
  leave_recent_spikes(work, starts[rounds], size);
  if (!work.chains.empty()) potentiate_chains(work);
  for (; rounds > 0; --rounds) potentiate_round(work, starts[rounds - 1], starts[rounds]);
}

}  // namespace spikemux::sim::HWY_NAMESPACE::stdp

namespace spikemux::sim::HWY_NAMESPACE {
using stdp::potentiate_all;
}
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(potentiate_all);

void StdpRule::potentiate() { HWY_DYNAMIC_DISPATCH(potentiate_all)(*work_); }

}  // namespace spikemux::sim
#endif
