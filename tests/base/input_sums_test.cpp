// A host's exact sums.
#include "spikemux/input_sums.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <random>

#include "spikemux/errors.hpp"

namespace spikemux {
namespace {

constexpr std::uint32_t neurons = 21;
constexpr Step longest_delay = 7;
constexpr Step interval_steps = 3;

/// One for each way of keeping the sums: 32-bit counts, one plane, and several for floats and for doubles.
constexpr std::array<WeightBounds, 4> all_bounds{{{.small = 8, .large = 200},
                                                  {.small = 0.1, .large = 200},
                                                  {.small = 1e-9, .large = 1e5},
                                                  {.small = 0.1, .large = 200, .doubles = true}}};

struct Delivery {
  std::uint32_t neuron;
  Step delay;
  double weight;
};

std::vector<Delivery> draw(std::mt19937& random, double smallest, double largest, std::size_t count) {
  std::uniform_real_distribution exponent(std::log(smallest), std::log(largest));
  std::vector<Delivery> deliveries(count);
  for (Delivery& each : deliveries) {
    each.neuron = random() % neurons;
    each.delay = 1 + random() % longest_delay;
    each.weight = std::exp(exponent(random)) * (random() % 4 == 0 ? -1 : 1);
  }
  return deliveries;
}

/// By step, neuron and sign.
std::vector<double> take(InputSums& sums, Interval steps) {
  std::vector<double> result;
  sums.take(steps, [&](std::span<const InputSums::Arrived> arrived) {
    for (const InputSums::Arrived& step : arrived) {
      for (std::uint32_t neuron = 0; neuron < neurons; ++neuron)
        result.insert(result.end(), {step.excitatory(neuron), step.inhibitory(neuron)});
    }
  });
  return result;
}

TEST(InputSums, AreTheTrueSumsRoundedOnce) {
  // In units of 2^-80, an integer holds every sum of these weights exactly.
  __extension__ using Exact = __int128;
  for (const WeightBounds& bounds : all_bounds) {
    std::mt19937 random(1);
    InputSums sums(neurons, longest_delay, bounds);
    std::vector<Exact> expected(std::size_t{2} * neurons * 40);
    for (Step now = 0; now < 30; now += interval_steps) {
      // Enough in some intervals to make the counts carry.
      for (const Delivery& each : draw(random, bounds.small, bounds.large, now % 2 == 0 ? 40 : 30'000)) {
        sums.add({each.neuron, now + each.delay, each.weight});
        expected[((now + each.delay - 1) * neurons + each.neuron) * 2 + (each.weight < 0 ? 1 : 0)] +=
            static_cast<Exact>(
                std::ldexp(bounds.doubles ? each.weight : static_cast<float>(each.weight), 80));
      }
      std::size_t cell = std::size_t{2} * neurons * now;
      for (const double sum : take(sums, {now + 1, now + interval_steps}))
        ASSERT_EQ(sum, std::ldexp(static_cast<double>(expected[cell++]), -80)) << bounds.small << " " << now;
    }
  }
}

TEST(InputSums, NeitherTheOrderNorAResumeOnAnotherLayoutChangesABit) {
  for (const WeightBounds& bounds : all_bounds) {
    std::mt19937 random(2);
    InputSums plain(neurons, longest_delay, bounds);
    InputSums shuffled(neurons, longest_delay, bounds);
    for (Step now = 0; now < 30; now += interval_steps) {
      std::vector<Delivery> deliveries = now % 2 == 0
                                             ? draw(random, bounds.small, bounds.large, 20)
                                             : draw(random, bounds.small * 1e-12, bounds.large * 100, 5000);
      plain.add(std::span(deliveries), [&](const Delivery& each) {
        return InputSums::Input{each.neuron, now + each.delay, each.weight};
      });
      std::ranges::shuffle(deliveries, random);
      InputSums elsewhere(3 * neurons, longest_delay, bounds);
      elsewhere.restart_after(now);
      const auto move_all = [](InputSums& from, std::uint32_t from_stride, InputSums& to,
                               std::uint32_t to_stride) {
        for (std::uint32_t neuron = 0; neuron < neurons; ++neuron) {
          Bytes bytes;
          ByteWriter out(bytes);
          from.save(neuron * from_stride, out);
          ByteReader in(bytes);
          to.load(neuron * to_stride, in);
        }
      };
      move_all(shuffled, 1, elsewhere, 3);
      for (const Delivery& each : deliveries) elsewhere.add({3 * each.neuron, now + each.delay, each.weight});
      shuffled.add({0, now + 1, 1});
      shuffled.restart_after(now);
      move_all(elsewhere, 3, shuffled, 1);

      const Interval steps{now + 1, now + interval_steps};
      ASSERT_TRUE(std::ranges::equal(take(plain, steps), take(shuffled, steps),
                                     [](double a, double b) {
                                       return std::bit_cast<std::uint64_t>(a) ==
                                              std::bit_cast<std::uint64_t>(b);
                                     }))
          << bounds.small << " " << now;
    }
  }
}

TEST(InputSums, ASumThatIsNotExactIsNeverGivenOut) {
  for (const WeightBounds& bounds : all_bounds) {
    for (const double weight : {bounds.large * 0x1p40, -bounds.large * 0x1p40, std::nan("")}) {
      InputSums sums(neurons, longest_delay, bounds);
      sums.add({5, 2, weight});
      take(sums, {1, 1});
      EXPECT_THROW(take(sums, {2, 2}), Error) << bounds.small << " " << weight;
    }
    InputSums sums(neurons, longest_delay, bounds);
    for (int i = 0; i < 65'536; ++i) sums.add({0, 1, bounds.large});
    for (int i = 0; i < 65'536; ++i) sums.add({0, 2, 4096 * bounds.large});
    EXPECT_EQ(take(sums, {1, 1})[0], 65'536 * bounds.large);
    EXPECT_THROW(take(sums, {2, 2}), Error);
  }
}

TEST(InputSums, RefuseMisuse) {
  const auto add_one = [](std::uint32_t neuron, Step arrival) {
    InputSums sums(neurons, longest_delay, all_bounds[0]);
    take(sums, {1, 3});
    sums.add({neuron, arrival, 1});
    take(sums, {4, 4});
  };
  add_one(neurons - 1, 3 + longest_delay);
  EXPECT_THROW(add_one(neurons, 4), UsageError);
  EXPECT_THROW(add_one(0, 3), UsageError);
  EXPECT_THROW(add_one(0, 4 + longest_delay), UsageError);

  InputSums sums(neurons, longest_delay, all_bounds[0]);
  EXPECT_THROW(take(sums, {2, 2}), UsageError);
  EXPECT_THROW(take(sums, {1, longest_delay + 1}), UsageError);
  Bytes bytes;
  ByteWriter(bytes).varint(2 * longest_delay + 1);
  ByteWriter(bytes).put(1.0);
  ByteReader in(bytes);
  EXPECT_THROW(sums.load(0, in), FormatError);

  EXPECT_THROW(InputSums(1, 0, all_bounds[0]), UsageError);
  EXPECT_THROW(InputSums(1U << 30, 100, all_bounds[0]), UsageError);
  for (const WeightBounds bounds : {WeightBounds{}, WeightBounds{2, 1}, WeightBounds{1, 1e40}})
    EXPECT_THROW(InputSums(1, 1, bounds), UsageError);
}

TEST(InputSums, AreVoidAfterAnExceptionUntilTheyRestart) {
  for (const WeightBounds& bounds : all_bounds) {
    for (const bool in_update : {true, false}) {
      InputSums sums(neurons, longest_delay, bounds);
      sums.add({0, 1, 100});
      sums.add({in_update ? 1 : neurons, 1, 0.01});
      EXPECT_THROW(sums.take({1, 1}, [](auto) { throw Error("the update failed"); }), Error);
      Bytes bytes;
      ByteWriter out(bytes);
      EXPECT_THROW(sums.save(0, out), UsageError);
      EXPECT_THROW(take(sums, {1, 1}), UsageError);

      sums.restart_after(0);
      sums.add({0, 1, 100});
      sums.take({1, 1}, [](auto steps) { EXPECT_EQ(steps[0].excitatory(0), 100); });
    }
  }
}

TEST(InputSums, KeepTheDigitsOfTinyWeightsThroughASave) {
  for (const bool doubles : {false, true}) {
    for (const double small : {1e-25, 1e-30, 1e-37, 1e-50, 1e-250}) {
      const WeightBounds bounds{.small = small, .large = 10 * small, .doubles = doubles};
      const double weight = small * 1.2345678901234567;
      InputSums saved(neurons, longest_delay, bounds);
      saved.add({0, 1, -weight});
      Bytes bytes;
      ByteWriter out(bytes);
      saved.save(0, out);

      InputSums sums(neurons, longest_delay, bounds);
      ByteReader in(bytes);
      sums.load(0, in);
      sums.take({1, 1}, [&](auto steps) {
        EXPECT_NEAR(steps[0].inhibitory(0), -weight, doubles ? 0 : weight * 0x1p-24) << small;
      });
    }
  }
}

TEST(InputSums, RefuseTinyWeightsThatWereSavedWithoutTheirDigits) {
  Bytes bytes;  // as 0.4.0 wrote them
  ByteWriter(bytes).varint(1);
  ByteWriter(bytes).put(0x1p-100);
  ByteWriter(bytes).varint(0);
  ByteReader in(bytes);
  EXPECT_THROW(InputSums(1, 1, {.small = 1e-30, .large = 1e-30, .doubles = true}).load(0, in), FormatError);
}

}  // namespace
}  // namespace spikemux
