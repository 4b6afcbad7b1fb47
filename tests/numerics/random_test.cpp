#include <Random123/philox.h>

#include <set>

#include "numerics/every_target.hpp"
#include "numerics/kernels.hpp"
#include "simulator/numerics/distribution.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

constexpr RandomKey key = {0x7edcba9876543210, Purpose::connection, 0xfffffff1, 5};

TEST(Random, TheDefinitionIsPhilox) {
  for (std::uint64_t i = 0; i < 1000; ++i) {
    const auto word = [&](std::uint64_t which) { return static_cast<std::uint32_t>(mix(4 * i + which)); };
    const RandomKey drawn = {mix(~i), Purpose::connection, word(0), word(1) >> 8};
    const std::uint64_t seed = drawn.philox_key();
    const auto block = r123::Philox4x32_R<philox_rounds>()(
        {{word(2), word(3), drawn.index, drawn.tag()}},
        {{static_cast<std::uint32_t>(seed), static_cast<std::uint32_t>(seed >> 32)}});
    ASSERT_EQ(random_block(drawn, word(3), word(2)), (RandomBlock{block[0], block[1], block[2], block[3]}));
  }
}

TEST(Random, VectorsEqualTheDefinition) {
  Sites sites = {};
  sites.size = column_capacity;
  std::vector<std::uint64_t> neurons, counters;
  for (std::size_t i = 0; i < sites.size; ++i) {
    neurons.push_back(sites.neurons[i] = static_cast<std::uint32_t>(mix(i)));
    counters.push_back(sites.counters[i] = static_cast<std::uint32_t>(mix(~i)));
  }
  for_every_vector_target([&] {
    std::array<Column<std::uint32_t>, 4> words = {};
    random_words(key, sites, words);
    const VectorDraws draws = draw_with_vectors(key, neurons, counters);
    for (std::size_t i = 0; i < sites.size; ++i) {
      const RandomBlock block = random_block(key, sites.neurons[i], sites.counters[i]);
      ASSERT_EQ((RandomBlock{words[0][i], words[1][i], words[2][i], words[3][i]}), block);
      ASSERT_EQ(draws.first_halves[i], half_of(block, 0));
      ASSERT_EQ(draws.second_halves[i], half_of(block, 1));
      ASSERT_EQ(draws.units[i], unit_interval(half_of(block, 0)));
    }
  });
}

TEST(Random, EveryPartOfTheKeyCounts) {
  const std::set<RandomBlock> blocks = {random_block({}, 0, 0),
                                        random_block({.seed = 1}, 0, 0),
                                        random_block({.seed = 1ULL << 62}, 0, 0),
                                        random_block({.purpose = Purpose::stimulus_weight}, 0, 0),
                                        random_block({.index = 1}, 0, 0),
                                        random_block({.attempt = 1}, 0, 0),
                                        random_block({}, 1, 0),
                                        random_block({}, 0, 1)};
  EXPECT_EQ(blocks.size(), 8);
}

TEST(Random, TheUnitIntervalIsOpen) {
  EXPECT_GT(unit_interval(0), 0);
  EXPECT_LT(unit_interval(~0ULL), 1);
}

TEST(VectorTargets, EachCanBeChosen) {
  EXPECT_EQ(available_vector_targets().back(), "off");
  for (const std::string& target : available_vector_targets()) {
    use_vector_target(target);
    EXPECT_EQ(active_vector_target(), target);
  }
  use_vector_target("");
  EXPECT_EQ(active_vector_target(), available_vector_targets().front());
  EXPECT_THROW(use_vector_target("AVX9"), InputError);
}

#if defined(__x86_64__)
TEST(VectorTargets, TheDefaultIsAvx512WhereTheProcessorHasIt) {
  const bool has_it = __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512bw") &&
                      __builtin_cpu_supports("avx512dq");
  EXPECT_EQ(active_vector_target().starts_with("AVX3"), has_it);
}
#endif

}  // namespace
}  // namespace spikemux::sim
