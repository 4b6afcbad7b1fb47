#include "checkpoint/files/sample_sort.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace spikemux::checkpoint {
namespace {

TEST(SampleSort, SortsDenseSparseAndShuffledSamples) {
  for (const SourceId pitch : {1U, 100'000'000U}) {
    std::vector<Sample> samples;
    for (SourceId worker = 0; worker < 4; ++worker) {
      for (std::uint32_t frame = 0; frame < 6; ++frame) {
        for (SourceId source = worker + frame; source < 40; source += 4) {
          for (std::uint32_t index = 0; index < 2; ++index)
            samples.push_back(
                {9 - frame / 2, frame % 2 * ~0U, source * pitch, index, static_cast<double>(samples.size())});
        }
      }
    }
    std::vector<Sample> expected = samples, shuffled = samples;
    std::sort(expected.begin(), expected.end());
    std::shuffle(shuffled.begin(), shuffled.end(), std::mt19937(1));
    sort_samples(samples);
    sort_samples(shuffled);
    EXPECT_TRUE(samples == expected);
    EXPECT_TRUE(shuffled == expected);
  }
}

}  // namespace
}  // namespace spikemux::checkpoint
