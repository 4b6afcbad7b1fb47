#include "simulator/numerics/ou_paths.hpp"

#include "numerics/every_target.hpp"
#include "numerics/statistics.hpp"

namespace spikemux::sim {
namespace {

constexpr RandomKey key = {3, Purpose::stimulus_noise, 5};

OuPaths paths_of(double pitch, std::uint32_t first, std::uint32_t size) {
  std::vector<std::uint32_t> neurons(size);
  std::iota(neurons.begin(), neurons.end(), first);
  return {key, pitch, neurons, std::array{OuPaths::Run{0, size}}};
}

/// The points of 8,000 paths, for each index.
std::vector<std::vector<double>> sample(double pitch, const std::vector<std::uint32_t>& indices) {
  std::vector<std::vector<double>> points(indices.size());
  for (std::uint32_t first = 0; first < 8000; first += 1000) {
    OuPaths paths = paths_of(pitch, first, 1000);
    for (std::size_t i = 0; i < indices.size(); ++i)
      std::ranges::copy(paths.at({&indices[i], 1}), std::back_inserter(points[i]));
  }
  return points;
}

// That is the whole law: each step's innovation is standard normal, and independent of all before it.
TEST(OuPaths, HaveIndependentNormalInnovationsAcrossTheBordersOfEveryLevel) {
  for (const std::uint32_t border : {16U, 256U, 0x31000U, 0x5000000U, 1U << 31, 0xf0000000U, 0xffffffe7U}) {
    for (const double pitch : {1e-12, 1e-9, 1e-4, 0.03, 2.0, 1e4}) {
      SCOPED_TRACE(testing::Message() << border << " " << pitch);
      const std::vector<std::uint32_t> at = {0,      border - 9, border - 2, border - 1,
                                             border, border + 1, border + 20};
      const auto points = sample(pitch, at);
      expect_distributed_as(points[0], normal_cdf);
      std::vector<double> before = points[0];
      for (std::size_t i = 1; i < at.size(); ++i) {
        const double distance = pitch * (at[i] - at[i - 1]);
        std::vector<double> fresh(points[i].size());
        for (std::size_t n = 0; n < fresh.size(); ++n)
          fresh[n] =
              (points[i][n] - std::exp(-distance) * points[i - 1][n]) / std::sqrt(-std::expm1(-2 * distance));
        expect_distributed_as(fresh, normal_cdf);
        expect_uncorrelated(fresh, points[i - 1]);
        expect_uncorrelated(fresh, before);
        before = fresh;
      }
    }
  }
}

TEST(OuPaths, GiveTheSameBitsHoweverAPointIsReached) {
  constexpr std::uint32_t size = 21, from = 0x7ffffe00, count = 700;
  OuPaths stepping = paths_of(0.01, 100, size);
  std::vector<std::vector<double>> expected;
  for (std::uint32_t index = from; index < from + count; ++index) {
    const std::span<const double> points = stepping.at({&index, 1});
    expected.emplace_back(points.begin(), points.end());
  }
  std::vector<std::uint32_t> neurons(size);
  std::iota(neurons.begin(), neurons.end(), 100);
  const std::array<OuPaths::Run, 3> runs = {{{0, 1}, {1, 17}, {18, 3}}};
  for_every_vector_target([&] {
    OuPaths jumping(key, 0.01, neurons, runs);
    for (std::uint32_t round = 0; round < 300; ++round) {
      std::array<std::uint32_t, 3> at;
      for (std::uint32_t run = 0; run < at.size(); ++run) at[run] = from + (round * (3 + 20 * run)) % count;
      const std::span<const double> points = jumping.at(at);
      for (std::size_t run = 0; run < runs.size(); ++run) {
        for (std::size_t i = runs[run].first; i < runs[run].first + runs[run].size; ++i)
          ASSERT_EQ(points[i], expected[at[run] - from][i]) << round;
      }
    }
  });
}

}  // namespace
}  // namespace spikemux::sim
