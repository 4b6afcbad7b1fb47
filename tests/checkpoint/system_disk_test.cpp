#include <gtest/gtest.h>

#include "checkpoint/scratch.hpp"

namespace spikemux::test {
namespace {

TEST(SystemDisk, TakesNoOlderFileForTheOneThatItWasToRename) {
  const Scratch scratch;
  const auto disk = make_system_disk();
  disk->create(scratch.path() / "older");
  EXPECT_THROW(disk->rename(scratch.path() / "missing", scratch.path() / "older"), DiskError);
}

}  // namespace
}  // namespace spikemux::test
