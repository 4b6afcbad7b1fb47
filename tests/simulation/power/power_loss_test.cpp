// Single steps of a recovery, on a disk that loses power.
#include <gtest/gtest.h>

#include "checkpoint/epoch/mark.hpp"
#include "checkpoint/files/sealed_file.hpp"
#include "simulation/volume.hpp"
#include "spikemux/record.hpp"

namespace spikemux::simulation {
namespace {

using namespace checkpoint;

TEST(PowerLoss, BringsBackNoEpochThatAJoinDidNotSee) {
  const auto volume = std::make_shared<Volume>();
  const auto disk = make_disk(volume, 0, nullptr);
  const Path probe = checkpoints_in("/run") / FolderProbe{77, 0}.name();
  disk->make_folder(probe.parent_path());
  disk->create(probe);
  for (const char* folder : {"/", "/run", "/run/checkpoints"}) disk->sync_folder(folder);
  disk->remove(probe);

  const Epoch seen = newest_epochs_in(*disk, "/run").named;
  volume->lose_power(nullptr);
  EXPECT_EQ(newest_epochs_in(*disk, "/run").named, seen);
}

TEST(PowerLoss, TakesBackNoSavedStepThatAReaderSaw) {
  const auto volume = std::make_shared<Volume>();
  const auto disk = make_disk(volume, 0, nullptr);
  make_durable_folder(*disk, record_in("/run"));
  make_durable_folder(*disk, checkpoints_in("/run") / CheckpointId{30, 1, 7}.name());
  ensure_mark(*disk, "/run", {});
  disk->create(record_in("/run") / Mark{.epoch = 7, .saved = 30}.name());

  EXPECT_EQ(last_saved_step(*disk, "/run"), 30U);
  volume->lose_power(nullptr);
  EXPECT_EQ(last_saved_step(*disk, "/run"), 30U);
}

}  // namespace
}  // namespace spikemux::simulation
