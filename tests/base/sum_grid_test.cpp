// Far more terms than a lower plane holds.
#include "spikemux/sum_grid.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "spikemux/input_sums.hpp"

namespace spikemux {
namespace {

std::vector<double> planes_of(const SumGrid& grid, const std::vector<double>& terms) {
  std::vector<double> planes(grid.planes());
  for (const double term : terms) grid.add(term, planes.data(), 1);
  return planes;
}

TEST(SumGrid, CarriesExactlyAndAlikeInAnyOrder) {
  std::mt19937_64 random(1);
  for (const int quantum : {-70, -110}) {
    for (const double sign : {1.0, -1.0}) {
      const SumGrid grid(0x1p20, 4, quantum);
      ASSERT_GT(grid.planes(), 1U);
      std::vector<double> terms;
      __extension__ unsigned __int128 quanta = 0;
      for (int i = 0; i < 20'000; ++i) {
        const std::uint64_t digits = random() >> 11;
        const int shift = static_cast<int>(random() % (-quantum - 55));
        terms.push_back(sign * std::ldexp(static_cast<double>(digits), quantum + shift));
        quanta += static_cast<decltype(quanta)>(digits) << shift;
      }
      std::vector<double> planes = planes_of(grid, terms);
      std::ranges::shuffle(terms, random);
      EXPECT_EQ(planes_of(grid, terms), planes);
      grid.add_up(planes.data(), 1, 1);
      EXPECT_EQ(planes[0], sign * std::ldexp(static_cast<double>(quanta), quantum));
    }
  }
}

TEST(SumGrid, OnlyDigitsWithinTwoDoublesDecideATieHoweverThePlanesHoldThem) {
  const SumGrid grid(0x1p20, 0x1p16, -126);
  for (const double sign : {1.0, -1.0}) {
    for (const double tiny : {0.0, 0x1p-120, 0x1p-100}) {
      std::vector<double> dealt = planes_of(grid, {sign, sign * 0x1p-53, sign * tiny});
      std::vector<double> whole =
          planes_of(grid, {sign * 0x1p-53, sign * tiny, sign * 0x1p-10 * (1 + 0x1p-40)});
      whole[0] += sign * (1 - 0x1p-10 * (1 + 0x1p-40));
      for (std::vector<double> planes : {dealt, whole}) {
        grid.add_up(planes.data(), 1, 1);
        EXPECT_EQ(planes[0], sign * (tiny == 0x1p-100 ? 1 + 0x1p-52 : 1));
        EXPECT_EQ(std::ranges::count(planes, 0.0), grid.planes() - 1);
      }
    }
  }
}

TEST(SumGrid, NormalisingForgetsHowTheTermsWereGrouped) {
  const SumGrid grid(0x1p20, 0x1p16, -126);
  const double term = 0x1.fffffep-20;
  std::vector<double> apart = planes_of(grid, std::vector(1000, term)), together(grid.planes());
  together[0] = 1000 * term;
  ASSERT_NE(apart, together);
  for (auto* planes : {&apart, &together}) grid.normalise(planes->data(), 1);
  EXPECT_EQ(apart, together);
  grid.add_up(apart.data(), 1, 1);
  EXPECT_EQ(apart[0], 1000 * term);
}

TEST(SumGrid, APlaneThatWasSavedPastItsLimitStaysInexact) {
  const SumGrid grid(0x1p20, 4, -70);
  std::vector<double> planes(grid.planes());
  grid.add_part(1, grid.quanta()[1] * 0x1p53, &planes[1], 1);
  grid.add(grid.quanta()[1], planes.data(), 1);
  grid.add_up(planes.data(), 1, 1);
  EXPECT_TRUE(std::isnan(planes[0]));
}

TEST(SumGrid, AHostsSumsTakeAnyNumberOfSmallWeightsAlsoAcrossASave) {
  InputSums sums(1, 1, {.small = 1e-9, .large = 1, .doubles = true});
  constexpr double weight = 1.2345e-7;
  const auto add_half = [&] {
    for (int i = 0; i < 1 << 20; ++i) sums.add({0, 1, weight});
  };
  add_half();
  Bytes saved;
  ByteWriter out(saved);
  sums.save(0, out);
  sums.restart_after(0);
  add_half();
  ByteReader in(saved);
  sums.load(0, in);
  double total = 0;
  sums.take({1, 1}, [&](std::span<const InputSums::Arrived> arrived) { total = arrived[0].excitatory(0); });
  EXPECT_EQ(total, weight * 0x1p21);
}

}  // namespace
}  // namespace spikemux
