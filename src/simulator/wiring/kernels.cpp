#include "simulator/wiring/kernels.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/wiring/kernels.cpp"
#include <hwy/foreach_target.h>

#include "simulator/numerics/math-inl.hpp"
#include "simulator/numerics/random-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

constexpr hn::CappedTag<std::uint32_t, max_lanes> d32;
constexpr hn::CappedTag<std::uint64_t, max_lanes> d64;
constexpr hn::RebindToFloat<decltype(d64)> dd;
constexpr hn::Rebind<std::uint32_t, decltype(d64)> half32;

HWY_INLINE hn::Vec<decltype(d64)> load_widened(const std::uint32_t* from) {
  return hn::PromoteTo(d64, hn::Load(half32, from));
}

void expand_runs(std::span<const TargetRun> runs, std::uint32_t slope, Sites& sites,
                 Column<std::uint32_t>& ranks, std::uint32_t* positions) {
  std::size_t size = 0;
  for (const TargetRun run : runs) {
    auto counters = hn::Add(hn::Iota(d32, 0), hn::Set(d32, run.first_counter));
    for (std::size_t i = size; i < size + run.count; i += hn::Lanes(d32)) {
      hn::StoreU(hn::Set(d32, run.neuron), d32, &sites.neurons[i]);
      hn::StoreU(counters, d32, &sites.counters[i]);
      hn::StoreU(hn::Add(hn::Set(d32, run.base), hn::Mul(hn::Set(d32, slope), counters)), d32, &ranks[i]);
      hn::StoreU(hn::Set(d32, run.position), d32, positions + i);
      counters = hn::Add(counters, hn::Set(d32, static_cast<std::uint32_t>(hn::Lanes(d32))));
    }
    size += run.count;
  }
  sites.size = size;
  hn::StoreU(hn::Zero(d32), d32, &sites.neurons[size]);
  hn::StoreU(hn::Zero(d32), d32, &sites.counters[size]);
  hn::StoreU(hn::Zero(d32), d32, &ranks[size]);
}

void pick_ranks(std::size_t size, const Words& words, Column<std::uint32_t>& ranks) {
  for (std::size_t i = 0; i < size; i += hn::Lanes(d64)) {
    const auto limit = load_widened(&ranks[i]);
    const auto upper = wide_product(d64, load_widened(&words[0][i]), limit);
    const auto lower = wide_product(d64, load_widened(&words[3][i]), limit);
    const auto rank = hn::ShiftRight<32>(hn::Add(upper, hn::ShiftRight<32>(lower)));
    hn::Store(hn::TruncateTo(half32, rank), half32, &ranks[i]);
  }
}

void ranks_to_sources(const Sites& sites, const Column<std::uint32_t>& ranks, SourceId first_source,
                      bool skip_self, SourceId* sources) {
  const auto first = hn::Set(d32, first_source);
  const auto skip = hn::Set(d32, skip_self ? 1 : 0);
  for (std::size_t i = 0, size = sites.size; i < size; i += hn::Lanes(d32)) {
    const auto rank = hn::Load(d32, &ranks[i]);
    // For a target that is no source, this lies above every rank.
    const auto own_rank = hn::Sub(hn::Load(d32, &sites.neurons[i]), first);
    hn::StoreU(hn::Add(hn::Add(first, rank), hn::IfThenZeroElse(hn::Lt(rank, own_rank), skip)), d32,
               sources + i);
  }
}

void draw_gaps(const RandomKey& shared_key, const Sites& sites, double log_failure, Column<double>& gaps) {
  const RandomKey key = shared_key;
  const auto factor = hn::Set(dd, 1 / log_failure);
  const std::size_t size = sites.size;
  for (std::size_t i = 0; i < size; i += hn::Lanes(dd)) {
    hn::Vec<decltype(d64)> bits, unused;
    random_halves(d64, key, load_widened(&sites.neurons[i]), load_widened(&sites.counters[i]), bits, unused);
    hn::Store(unit_interval(dd, bits), dd, &gaps[i]);
  }
  for (std::size_t i = 0; i < size; i += hn::Lanes(dd)) {
    const auto gap = hn::Mul(log_of_normal(dd, hn::Load(dd, &gaps[i])), factor);
    hn::Store(hn::Min(gap, hn::Set(dd, 0x1p32)), dd, &gaps[i]);
  }
}

// Highway's DemoteTo treats overflow differently from target to target; the compiler's vectors do not.
void to_weights(std::size_t size, const Column<double>& values, float* weights) {
  for (std::size_t i = 0; i < size; ++i) weights[i] = static_cast<float>(values[i]);
}

bool to_delays(std::size_t size, const Column<double>& delays_ms, double step_ms, Step* delays) {
  const hn::RebindToSigned<decltype(half32)> signed32;
  const auto steps_per_ms = hn::Set(dd, 1 / step_ms);
  const auto too_long = hn::Set(dd, max_delay_steps + 1);
  for (std::size_t i = 0; i < size; i += hn::Lanes(dd)) {
    const auto steps = hn::Add(hn::Mul(hn::Load(dd, &delays_ms[i]), steps_per_ms), hn::Set(dd, 0.5));
    hn::StoreU(hn::BitCast(half32, hn::DemoteTo(signed32, hn::Min(steps, too_long))), half32, delays + i);
  }
  Step longest_less_one = 0;  // 0 and negative numbers wrap to large ones.
  for (std::size_t i = 0; i < size; ++i) longest_less_one = std::max(longest_less_one, delays[i] - 1);
  return longest_less_one < max_delay_steps;
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {

HWY_EXPORT(expand_runs);
HWY_EXPORT(pick_ranks);
HWY_EXPORT(ranks_to_sources);
HWY_EXPORT(draw_gaps);
HWY_EXPORT(to_weights);
HWY_EXPORT(to_delays);

void expand_runs(std::span<const TargetRun> runs, std::uint32_t slope, Sites& sites,
                 Column<std::uint32_t>& ranks, std::uint32_t* positions) {
  HWY_DYNAMIC_DISPATCH(expand_runs)(runs, slope, sites, ranks, positions);
}

void pick_ranks(std::size_t size, const Words& words, Column<std::uint32_t>& ranks) {
  HWY_DYNAMIC_DISPATCH(pick_ranks)(size, words, ranks);
}

void ranks_to_sources(const Sites& sites, const Column<std::uint32_t>& ranks, SourceId first_source,
                      bool skip_self, SourceId* sources) {
  HWY_DYNAMIC_DISPATCH(ranks_to_sources)(sites, ranks, first_source, skip_self, sources);
}

void draw_gaps(const RandomKey& key, const Sites& sites, double log_failure, Column<double>& gaps) {
  HWY_DYNAMIC_DISPATCH(draw_gaps)(key, sites, log_failure, gaps);
}

void to_weights(std::size_t size, const Column<double>& values, float* weights) {
  HWY_DYNAMIC_DISPATCH(to_weights)(size, values, weights);
}

bool to_delays(std::size_t size, const Column<double>& delays_ms, double step_ms, Step* delays) {
  return HWY_DYNAMIC_DISPATCH(to_delays)(size, delays_ms, step_ms, delays);
}

}  // namespace spikemux::sim
#endif
