// Single steps of a recovery, on a disk that loses power.
#include <gtest/gtest.h>

#include "checkpoint/names.hpp"
#include "simulation/volume.hpp"

namespace spikemux::simulation {
namespace {

using namespace checkpoint;

TEST(PowerLoss, BringsBackNoEpochThatAJoinDidNotSee) {
  const auto volume = std::make_shared<Volume>();
  const auto disk = make_disk(volume, 0, nullptr);
  const Path probe = checkpoints_in("/run") / Probe{77, 0}.name();
  disk->make_folder(probe.parent_path());
  disk->create(probe);
  for (const char* folder : {"/", "/run", "/run/checkpoints"}) disk->sync_folder(folder);
  disk->remove(probe);

  const Epoch seen = newest_epochs_in(*disk, "/run").named;
  volume->lose_power(nullptr);
  EXPECT_EQ(newest_epochs_in(*disk, "/run").named, seen);
}

}  // namespace
}  // namespace spikemux::simulation
