#include <gtest/gtest.h>

#include "simulator/model/document/model_file.hpp"

namespace spikemux::sim {
namespace {

TEST(Examples, EveryModelInTheRepositoryLoads) {
  int models = 0;
  for (const char* folder : {SPIKEMUX_SOURCE_DIR "/models", SPIKEMUX_SOURCE_DIR "/tests/data/nest-cases"}) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
      if (entry.path().extension() != ".toml") continue;
      EXPECT_GT(load_model(entry.path()).last_step, 0U) << entry.path();
      ++models;
    }
  }
  EXPECT_GE(models, 17);
}

}  // namespace
}  // namespace spikemux::sim
