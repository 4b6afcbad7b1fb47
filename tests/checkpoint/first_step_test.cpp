// A host names its origin as that is by now. The branch keeps its first step, whichever file is lost.
#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;

class FirstStep : public ToyRun {
 protected:
  /// Runs a branch from step 40 to 100, and then its origin on to 80.
  void branch_and_extend_origin(When when) {
    finish(1, 1, 40);
    const Path origin = folder();
    const auto in_branch = [&, origin] {
      folder_of = [](Machine) { return 1; };
      origin_on = [this, origin](Machine) { return origin_in(disk, origin); };
    };
    in_branch();
    policy.when = when;
    finish(1, 1, 100);
    folder_of = [](Machine) { return 0; };
    origin_on = [](Machine) { return std::nullopt; };
    policy.when = When::periodic;
    finish(1, 1, 80);
    in_branch();
  }
};

TEST_F(FirstStep, IsKnownFromTheOnlyCheckpointIfTheRecordIsLost) {
  branch_and_extend_origin(When::never);
  fs::remove_all(folder() / "record");
  EXPECT_EQ(finish(1, 1, 120).result.first_step, 40U);
}

TEST_F(FirstStep, IsKnownFromLaterCheckpointsIfItsOwnIsLost) {
  branch_and_extend_origin(When::periodic);
  fs::remove_all(checkpoints().front());
  EXPECT_EQ(finish(1, 1, 120).result.first_step, 100U);
}

}  // namespace
}  // namespace spikemux::test
