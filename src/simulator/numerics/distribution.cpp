#include "simulator/numerics/distribution.hpp"

#include <fmt/format.h>

#include "simulator/numerics/expression.hpp"
#include "spikemux/errors.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/numerics/distribution.cpp"
#include <hwy/foreach_target.h>

#include "simulator/numerics/math-inl.hpp"
#include "simulator/numerics/random-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {
namespace {

constexpr hn::CappedTag<float, max_lanes> df;
constexpr hn::CappedTag<std::uint32_t, max_lanes> du;
constexpr hn::CappedTag<std::int32_t, max_lanes> di;
constexpr hn::CappedTag<double, max_lanes> dd;
using Floats = hn::Vec<decltype(df)>;

/// For positive, normal floats. The method is that of the double version.
HWY_INLINE Floats log_of_floats(Floats x) {
  constexpr std::int32_t root_half = 0x3f3504f3;
  const auto bits = hn::Sub(hn::BitCast(di, x), hn::Set(di, root_half));
  const auto e = hn::ConvertTo(df, hn::ShiftRight<23>(bits));
  const auto m = hn::BitCast(df, hn::Add(hn::And(bits, hn::Set(di, 0x7fffff)), hn::Set(di, root_half)));
  const auto s = hn::Div(hn::Sub(m, hn::Set(df, 1)), hn::Add(m, hn::Set(df, 1)));
  const auto series = polynomial(df, hn::Mul(s, s), std::array{2.F, 2.F / 3, 2.F / 5, 2.F / 7});
  return hn::Add(hn::Mul(e, hn::Set(df, 0.693147181F)), hn::Mul(s, series));
}

/// The probability of both tails beyond a word's deviate. The word's top bit is the deviate's sign.
HWY_INLINE Floats tail_probability(const std::uint32_t* words) {
  const auto rank = hn::BitCast(di, hn::And(hn::Load(du, words), hn::Set(du, 0x7fffffff)));
  return hn::Mul(hn::Add(hn::ConvertTo(df, rank), hn::Set(df, 0.5F)), hn::Set(df, 0x1p-31F));
}

/// Normal quantiles z of tail probabilities q. As Giles (2010) found, z / (1 - q) is smooth in
/// w = -ln(q (2 - q)), and further out in its root. The polynomials interpolate it at Chebyshev nodes, within
/// 2e-7. Two short loops overlap their iterations better than one long one.
void normal_deviates(std::size_t size, const Column<std::uint32_t>& words, Column<float>& deviates) {
  constexpr std::array centre = {2.12331347F,      0.348802717F,    -0.0059076601F,
                                 -0.00177308282F,  0.000308741177F, -6.1947458e-06F,
                                 -4.88579598e-06F, 4.83978832e-07F, 3.19696743e-08F};
  constexpr std::array tail = {4.71708878F,    1.42463625F,      0.00464596674F,  -0.00293822199F,
                               0.00148342502F, -0.000891231751F, 0.000727167904F, -0.000414656765F,
                               2.2612006e-05F, 4.97612632e-05F};
  for (std::size_t i = 0; i < size; i += hn::Lanes(df)) {
    const auto q = tail_probability(&words[i]);
    hn::Store(hn::Abs(log_of_floats(hn::Mul(q, hn::Sub(hn::Set(df, 2), q)))), df, &deviates[i]);
  }
  for (std::size_t i = 0; i < size; i += hn::Lanes(df)) {
    const auto w = hn::Load(df, &deviates[i]);
    auto ratio = polynomial(df, hn::Sub(w, hn::Set(df, 2.5F)), centre);
    const auto far = hn::Gt(w, hn::Set(df, 5));
    if (HWY_UNLIKELY(!hn::AllFalse(df, far))) {
      ratio = hn::IfThenElse(far, polynomial(df, hn::Sub(hn::Sqrt(w), hn::Set(df, 3.5F)), tail), ratio);
    }
    const auto z = hn::Mul(ratio, hn::Sub(hn::Set(df, 1), tail_probability(&words[i])));
    hn::Store(hn::CopySign(z, hn::BitCast(df, hn::Load(du, &words[i]))), df, &deviates[i]);
  }
}

void fill_words(const RandomKey& shared_key, const Sites& sites,
                std::array<Column<std::uint32_t>, 4>& words) {
  const RandomKey key = shared_key;  // A copy cannot alias the stores, so the round keys stay in registers.
  for (std::size_t i = 0, size = sites.size; i < size; i += hn::Lanes(du)) {
    hn::Vec<decltype(du)> w0, w1, w2, w3;
    random_words(du, key, hn::Load(du, &sites.neurons[i]), hn::Load(du, &sites.counters[i]), w0, w1, w2, w3);
    hn::Store(w0, du, &words[0][i]);
    hn::Store(w1, du, &words[1][i]);
    hn::Store(w2, du, &words[2][i]);
    hn::Store(w3, du, &words[3][i]);
  }
}

void fill_uniform(double min, double max, std::size_t size, const Column<std::uint32_t>& words,
                  Column<double>& values) {
  const hn::Rebind<std::uint32_t, decltype(dd)> d32;
  const auto middle = hn::Set(dd, min / 2 + max / 2);
  const auto pitch = hn::Set(dd, max * 0x1p-32 - min * 0x1p-32);
  for (std::size_t i = 0; i < size; i += hn::Lanes(dd)) {
    const auto word =
        hn::PromoteTo(dd, hn::BitCast(hn::RebindToSigned<decltype(d32)>(), hn::Load(d32, &words[i])));
    hn::Store(hn::Add(middle, hn::Mul(hn::Add(word, hn::Set(dd, 0.5)), pitch)), dd, &values[i]);
  }
}

void fill_normal(double mean, double std, std::size_t size, const Column<std::uint32_t>& words,
                 Column<double>& values) {
  Column<float> deviates;
  normal_deviates(size, words, deviates);
  for (std::size_t i = 0; i < size; i += hn::Lanes(dd)) {
    const auto z = hn::PromoteTo(dd, hn::Load(hn::Rebind<float, decltype(dd)>(), &deviates[i]));
    hn::Store(hn::Add(hn::Set(dd, mean), hn::Mul(z, hn::Set(dd, std))), dd, &values[i]);
  }
}

std::size_t list_outside(double min, double max, std::size_t size, const Column<double>& values,
                         Column<std::uint64_t>& positions) {
  const hn::RebindToUnsigned<decltype(dd)> d64;
  const auto outside = [&](std::size_t i) HWY_ATTR {
    const auto value = hn::Load(dd, &values[i]);
    return hn::Or(hn::Lt(value, hn::Set(dd, min)), hn::Gt(value, hn::Set(dd, max)));
  };
  std::size_t i = 0;
  while (i < size && hn::AllFalse(dd, outside(i))) i += hn::Lanes(dd);
  // Where one lies outside, more will, at places that no branch predictor knows.
  std::size_t count = 0;
  for (; i < size; i += hn::Lanes(dd)) {
    const auto here = hn::Add(hn::Iota(d64, 0), hn::Set(d64, i));
    count += hn::CompressStore(here, hn::RebindMask(d64, outside(i)), d64, &positions[count]);
  }
  while (count > 0 && positions[count - 1] >= size) --count;
  return count;
}

/// One try for each word. Lists the positions whose value lies outside min ... max, and returns their number.
std::size_t try_words(const Distribution& distribution, std::size_t size, const Column<std::uint32_t>& words,
                      Column<double>& values, Column<std::uint64_t>& missed) {
  using Kind = Distribution::Kind;
  if (distribution.kind == Kind::constant) {
    const auto value = hn::Set(dd, distribution.mean * distribution.scale);
    for (std::size_t i = 0; i < size; i += hn::Lanes(dd)) hn::Store(value, dd, &values[i]);
    return 0;
  }
  std::size_t misses = 0;
  if (distribution.kind == Kind::uniform) {
    fill_uniform(distribution.min, distribution.max, size, words, values);
  } else {
    fill_normal(distribution.mean, distribution.std, size, words, values);
    if (distribution.kind == Kind::lognormal) {
      for (std::size_t i = 0; i < size; i += hn::Lanes(dd))
        hn::Store(exp(dd, hn::Load(dd, &values[i])), dd, &values[i]);
    }
    if (distribution.clips) {
      for (std::size_t i = 0; i < size; ++i)
        values[i] = std::clamp(values[i], distribution.min, distribution.max);
    } else {
      misses = list_outside(distribution.min, distribution.max, size, values, missed);
    }
  }
  if (const double scale = distribution.scale; scale != 1) {
    for (std::size_t i = 0; i < size; ++i) values[i] *= scale;
  }
  return misses;
}

}  // namespace
}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {
namespace {

HWY_EXPORT(fill_words);
HWY_EXPORT(fill_normal);
HWY_EXPORT(try_words);

/// Tries again, all together, at the positions that missed.
void redraw(const Distribution& distribution, const RandomKey& key, const Sites& sites, std::size_t misses,
            Column<std::uint64_t>& positions, Column<double>& values) {
  Sites open;
  std::array<Column<std::uint32_t>, 4> words;
  Column<double> tried;
  Column<std::uint64_t> missed;
  for (std::uint32_t attempt = 1; misses > 0; ++attempt) {
    if (attempt == max_tries) {
      throw InputError(fmt::format("hardly any draw with mean {} and std {} lies between min {} and max {}",
                                   distribution.mean, distribution.std, distribution.min, distribution.max));
    }
    open.size = misses;
    for (std::size_t i = 0; i < open.size; ++i) {
      open.neurons[i] = sites.neurons[positions[i]];
      open.counters[i] = sites.counters[positions[i]];
    }
    open.pad();
    random_words(key.with_attempt(attempt), open, words);
    misses = HWY_DYNAMIC_DISPATCH(try_words)(distribution, open.size, words[0], tried, missed);
    for (std::size_t i = 0; i < open.size; ++i) values[positions[i]] = tried[i];
    for (std::size_t i = 0; i < misses; ++i) positions[i] = positions[missed[i]];
  }
}

void draw_from(const Distribution& distribution, const RandomKey& key, const Sites& sites,
               const Column<std::uint32_t>& words, Column<double>& values) {
  Column<std::uint64_t> missed;
  const std::size_t misses = HWY_DYNAMIC_DISPATCH(try_words)(distribution, sites.size, words, values, missed);
  if (misses > 0) redraw(distribution, key, sites, misses, missed, values);
}

}  // namespace

void random_words(const RandomKey& key, const Sites& sites, std::array<Column<std::uint32_t>, 4>& words) {
  HWY_DYNAMIC_DISPATCH(fill_words)(key, sites, words);
}

void draw(const Distribution& distribution, const RandomKey& key, const Sites& sites,
          const Column<std::uint32_t>& words, Column<double>& values,
          std::span<const Column<double>> inputs) {
  const RandomKey own = RandomKey{key.seed, Purpose::own_value}.with_draws(distribution.draws);
  if (distribution.expression) {
    distribution.expression->evaluate(distribution.draws ? own : key, sites, inputs, values);
    if (distribution.scale != 1) operate(Operation::multiply, sites.size, values, distribution.scale);
    return;
  }
  if (!distribution.draws) return draw_from(distribution, key, sites, words, values);
  std::array<Column<std::uint32_t>, 4> own_words;
  random_words(own, sites, own_words);
  draw_from(distribution, own, sites, own_words[0], values);
}

void draw(const Distribution& distribution, const RandomKey& key, std::span<const SourceId> neurons,
          std::span<double> values) {
  if (distribution.kind == Distribution::Kind::constant) {
    std::fill_n(values.begin(), neurons.size(), distribution.mean * distribution.scale);
    return;
  }
  Sites sites;
  std::array<Column<std::uint32_t>, 4> words;
  Column<double> drawn;
  for (std::size_t first = 0; first < neurons.size(); first += column_capacity) {
    sites.size = std::min(column_capacity, neurons.size() - first);
    std::copy_n(&neurons[first], sites.size, sites.neurons.begin());
    std::fill_n(sites.counters.begin(), sites.size, 0);
    sites.pad();
    random_words(key, sites, words);
    draw(distribution, key, sites, words[0], drawn);
    std::copy_n(drawn.begin(), sites.size, &values[first]);
  }
}

void draw_normal(const RandomKey& key, const Sites& sites, Column<double>& values) {
  std::array<Column<std::uint32_t>, 4> words;
  random_words(key, sites, words);
  HWY_DYNAMIC_DISPATCH(fill_normal)(0, 1, sites.size, words[0], values);
}

double draw(const Distribution& distribution, const RandomKey& key, SourceId neuron) {
  double value = 0;
  draw(distribution, key, {&neuron, 1}, {&value, 1});
  return value;
}

}  // namespace spikemux::sim
#endif
