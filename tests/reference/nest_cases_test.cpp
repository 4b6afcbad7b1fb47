// The records in tests/data/nest-cases were made by NEST: see the README there.
#include <gtest/gtest.h>

#include <fstream>

#include "simulator/model/document/model_file.hpp"
#include "simulator/reference/reference.hpp"

namespace spikemux::sim {
namespace {

const std::filesystem::path cases = SPIKEMUX_SOURCE_DIR "/tests/data/nest-cases";

std::vector<std::string> case_names() {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(cases)) {
    if (entry.is_directory()) names.push_back(entry.path().filename());
  }
  std::sort(names.begin(), names.end());
  return names;
}

TEST(NestCases, AreAllThere) { EXPECT_GE(case_names().size(), 12U); }

class NestCase : public testing::TestWithParam<std::string> {};

TEST_P(NestCase, GivesTheSameRecord) {
  std::vector<Spike> expected;
  std::ifstream file(cases / GetParam() / "expected.txt");
  for (Spike spike; file >> spike.source >> spike.step;) expected.push_back({spike.step, spike.source - 1});
  ASSERT_FALSE(expected.empty());

  std::vector<Spike> record;
  run_reference(load_model(cases / GetParam() / "model.toml"), false,
                [&](Step, std::span<const Spike> spikes, std::span<const Sample>) {
                  record.insert(record.end(), spikes.begin(), spikes.end());
                });
  const auto difference = std::mismatch(record.begin(), record.end(), expected.begin(), expected.end());
  EXPECT_TRUE(record == expected) << "from line " << difference.first - record.begin() + 1 << " of "
                                  << expected.size();
}

INSTANTIATE_TEST_SUITE_P(Reference, NestCase, testing::ValuesIn(case_names()),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace spikemux::sim
