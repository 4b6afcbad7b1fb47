#include "simulator/dynamics/drive/modulated_counts.hpp"

#include <cmath>

#include "simulator/dynamics/drive/stimulus_draws.hpp"
#include "simulator/dynamics/vectors/subgroup_values.hpp"
#include "simulator/numerics/distribution.hpp"
#include "simulator/numerics/math.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/dynamics/drive/modulated_counts.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

/// counts += what the words give at one mean. `zero` is the probability of no spike. Each tail becomes the
/// greatest word that it exceeds, as far as the least word needs them.
void add_counts(const std::uint32_t* unsigned_words, double mean, double zero, std::size_t size,
                std::uint32_t* HWY_RESTRICT unsigned_counts) {
  constexpr hn::CappedTag<std::int32_t, max_lanes> d;
  const auto* words = reinterpret_cast<const std::int32_t*>(unsigned_words);
  auto* counts = reinterpret_cast<std::int32_t*>(unsigned_counts);
  auto least = hn::Load(d, words);
  for (std::size_t i = 0; i < size; i += hn::Lanes(d)) least = hn::Min(least, hn::Load(d, words + i));
  const double least_uniform = hn::GetLane(hn::MinOfLanes(d, least)) * 0x1p-32 + (0.5 + 0x1p-33);
  double term = zero, tail = 1 - term;
  for (std::uint32_t count = 1; least_uniform < tail; ++count) {
    const auto bound = hn::Set(d, static_cast<std::int32_t>(std::ceil(tail * 0x1p32 - 0.5) - (0x1p31 + 1)));
    for (std::size_t i = 0; i < size; i += hn::Lanes(d)) {
      const auto before = hn::Load(d, counts + i);
      hn::Store(hn::IfThenElse(hn::Gt(hn::Load(d, words + i), bound), before, before + hn::Set(d, 1)), d,
                counts + i);
    }
    term *= mean * (1.0 / count);
    tail -= term;
  }
}

/// The same with a mean for each word. It works on several vectors at once, since their loop's end cannot be
/// predicted.
void add_own_counts(const std::uint32_t* words, const double* means, const double* zeros, std::size_t size,
                    std::uint32_t* HWY_RESTRICT counts) {
  constexpr hn::CappedTag<double, max_doubles> d;
  const hn::Rebind<std::int32_t, decltype(d)> ints;
  constexpr std::size_t lanes = hn::MaxLanes(d), vectors = std::min<std::size_t>(max_lanes / lanes, 4);
  for (std::size_t first = 0; first < size; first += vectors * lanes) {
    hn::Vec<decltype(d)> uniform[vectors], term[vectors], tail[vectors], count[vectors];
    for (std::size_t v = 0; v < vectors; ++v) {
      const auto* word = reinterpret_cast<const std::int32_t*>(words + first + v * lanes);
      uniform[v] = hn::PromoteTo(d, hn::Load(ints, word)) * hn::Set(d, 0x1p-32) + hn::Set(d, 0.5 + 0x1p-33);
      term[v] = hn::Load(d, zeros + first + v * lanes);
      tail[v] = hn::Set(d, 1) - term[v];
      count[v] = hn::Zero(d);
    }
    for (double next = 1;; ++next) {
      auto any = hn::FirstN(d, 0);
      const auto inverse = hn::Set(d, 1 / next);
      for (std::size_t v = 0; v < vectors; ++v) {
        const auto exceeds = hn::Lt(uniform[v], tail[v]);
        any = hn::Or(any, exceeds);
        count[v] = hn::IfThenElse(exceeds, hn::Set(d, next), count[v]);
        term[v] = term[v] * (hn::Load(d, means + first + v * lanes) * inverse);
        tail[v] = tail[v] - term[v];
      }
      if (hn::AllFalse(d, any)) break;
    }
    for (std::size_t v = 0; v < vectors; ++v) {
      auto* sum = reinterpret_cast<std::int32_t*>(counts + first + v * lanes);
      hn::Store(hn::Load(ints, sum) + hn::DemoteTo(ints, count[v]), ints, sum);
    }
  }
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {
namespace {

HWY_EXPORT(add_counts);
HWY_EXPORT(add_own_counts);

/// Its counts fit a byte.
constexpr double largest_part = 128;

/// The tails' rounding errors stay far below the least `uniform`, so the loop ends.
std::uint32_t count_from(std::uint32_t word, double mean) {
  const double uniform = static_cast<std::int32_t>(word) * 0x1p-32 + (0.5 + 0x1p-33);
  double term = math::exp(-mean), tail = 1 - term;
  std::uint32_t count = 0;
  while (uniform < tail) {
    term *= mean * (1.0 / ++count);
    tail -= term;
  }
  return count;
}

}  // namespace

ModulatedCounts::ModulatedCounts(const Model& model, const Stimulus& stimulus)
    : spikes_(&std::get<ModulatedSpikes>(stimulus.signal)),
      key_(stimulus_key(model, stimulus, Purpose::stimulus_spikes)),
      zero_step_(stimulus.draws.value_or(Draws()).first_step),
      mean_per_hz_(model.step_ms / 1000) {
  for (const Stretch& rate : rates()) {
    const double highest = (rate.value + std::abs(spikes_->wave.amplitude)) * mean_per_hz_;
    parts_ = std::max(parts_, static_cast<std::uint32_t>(std::ceil(highest / largest_part)));
  }
  mean_per_hz_ /= parts_;
}

double ModulatedCounts::mean_at(std::int64_t sent, double sine) const {
  const Stretch* rate = stretch_at(rates(), sent);
  return rate == nullptr ? 0 : std::max(rate->value + spikes_->wave.amplitude * sine, 0.0) * mean_per_hz_;
}

// A train of a target's own goes by counted_step(), with four steps to a random block. A shared one goes
// by the step of sending, so that a delay shifts it, and takes each block's first word.

std::uint32_t ModulatedCounts::draw(SourceId neuron, std::int64_t step, Step delay,
                                    std::optional<Step> twins_delay) const {
  const std::int64_t sent = step - delay;
  const double mean = mean_at(sent, math::sin_turns(spikes_->wave.turns_at(sent)));
  const auto own_step = static_cast<std::uint32_t>(
      (spikes_->is_shared ? sent : counted_step(step, delay, twins_delay)) - zero_step_);
  std::uint32_t count = 0;
  for (std::uint32_t part = 0; part < parts_ && mean > 0; ++part) {
    const RandomKey key = key_.with_attempt(part);
    count += count_from(spikes_->is_shared
                            ? random_block(key, key.first_neuron, own_step)[0]
                            : random_block(key, neuron, own_step / block_steps)[own_step % block_steps],
                        mean);
  }
  return count;
}

template <class Count>
void ModulatedCounts::draw_block(std::span<const SourceId> neurons, std::span<const Step> delays,
                                 std::uint32_t block, Count* counts, std::size_t stride,
                                 const TwinsDelays& twins) const {
  const std::int64_t first_step = std::int64_t{block} * block_steps;
  const bool is_shared = spikes_->is_shared;
  if (is_shared && delays.size() == 1) {
    for (Step row = 0; row < block_steps; ++row)
      std::fill_n(counts + row * stride, padded(neurons.size()), draw(0, first_step + row, delays[0]));
    return;
  }

  if (twins.differ() ||
      (!twins.empty() && delays.size() > 1)) {  // No two neurons need be at the same place in their trains.
    for (Step row = 0; row < block_steps; ++row) {
      std::fill_n(counts + row * stride, padded(neurons.size()), 0);
      for (std::size_t i = 0; i < neurons.size(); ++i)
        counts[row * stride + i] =
            draw(neurons[i], first_step + row, delays[delays.size() > 1 ? i : 0], twins[i]);
    }
    return;
  }

  // Each row has a mean for each delay, and several are filled up to whole vectors.
  const std::size_t width = delays.size() == 1 ? 1 : (delays.size() + max_lanes - 1) / max_lanes * max_lanes;
  static_assert(block_steps * max_subgroup_size <= column_capacity);
  Column<double> means, zeros;
  const auto sent_of = [&](Step row, std::size_t i) {
    return first_step + row - delays[std::min(i, delays.size() - 1)];
  };
  for (Step row = 0; row < block_steps; ++row) {
    for (std::size_t i = 0; i < width; ++i) means[row * width + i] = spikes_->wave.turns_at(sent_of(row, i));
  }
  math::sin_turns({means.data(), block_steps * width});
  for (Step row = 0; row < block_steps; ++row) {
    for (std::size_t i = 0, at = row * width; i < width; ++i, ++at) {
      means[at] = mean_at(sent_of(row, i), means[at]);
      zeros[at] = -means[at];
    }
  }
  math::exp({zeros.data(), block_steps * width});

  Sites sites;
  sites.size = neurons.size();
  std::ranges::copy(neurons, sites.neurons.begin());
  if (is_shared) std::fill_n(sites.neurons.begin(), sites.size, key_.first_neuron);
  sites.pad();
  std::array<Column<std::uint32_t>, block_steps> words;
  Column<std::uint32_t> sums;
  for (Step row = 0; row < block_steps; ++row) {
    const auto own_step =
        static_cast<std::uint32_t>(counted_step(first_step + row, delays[0], twins[0]) - zero_step_);
    const bool has_words = !is_shared && parts_ == 1 && row > 0 && own_step % block_steps > 0;
    if (!has_words) std::fill_n(sites.counters.begin(), sites.size, own_step / block_steps);
    for (std::size_t i = 0; is_shared && i < sites.size; ++i) sites.counters[i] = own_step - delays[i];
    std::fill_n(sums.begin(), sites.size + max_lanes, 0);
    for (std::uint32_t part = 0; part < parts_; ++part) {
      if (!has_words) random_words(key_.with_attempt(part), sites, words);
      Column<std::uint32_t>& own = words[is_shared ? 0 : own_step % block_steps];
      std::fill_n(&own[sites.size], max_lanes, 0);
      if (width == 1) {
        HWY_DYNAMIC_DISPATCH(add_counts)(own.data(), means[row], zeros[row], sites.size, sums.data());
      } else {
        HWY_DYNAMIC_DISPATCH(add_own_counts)
        (own.data(), &means[row * width], &zeros[row * width], sites.size, sums.data());
      }
    }
    std::copy_n(sums.begin(), padded(sites.size), counts + row * stride);
  }
}

void ModulatedCounts::draw(std::span<const SourceId> neurons, std::span<const Step> delays,
                           std::uint32_t block, std::uint32_t* counts, std::size_t stride,
                           const TwinsDelays& twins) const {
  draw_block(neurons, delays, block, counts, stride, twins);
}

void ModulatedCounts::draw(std::span<const SourceId> neurons, std::span<const Step> delays,
                           std::uint32_t block, std::uint8_t* counts, std::size_t stride,
                           const TwinsDelays& twins) const {
  draw_block(neurons, delays, block, counts, stride, twins);
}

}  // namespace spikemux::sim
#endif
