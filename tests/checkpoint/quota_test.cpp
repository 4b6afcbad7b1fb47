// A quota that shows only when it refuses a write costs no saved step, and stops no run that can go on.
#include "checkpoint/stored_runs.hpp"

namespace spikemux::test {
namespace {

/// The last of three disks is lost, and its successor has the quota.
class SuccessorUnderAQuota : public StoredRuns {
 protected:
  void SetUp() override {
    store(3, 3);
    std::filesystem::remove_all(folder(2));
    back_up();
    before_disk = [this](std::string_view, const Path& path) {
      const std::string name = path.filename();
      const bool is_of_mending = name.find(".state.epoch") != std::string::npos || name.starts_with("room");
      if (is_of_mending && path.native().starts_with(folder(2).native()) && --allowed < 0)
        throw OverQuota("over quota");
    };
  }

  std::atomic<int> allowed = 0;
};

INSTANTIATE_TEST_SUITE_P(Kinds, SuccessorUnderAQuota, testing::Values("slices"), name_of_kind);

TEST_P(SuccessorUnderAQuota, LeavesTwoCopiesWhicheverCallIsRefused) {
  int calls = 0;
  for (; !HasFailure(); ++calls) {
    SCOPED_TRACE(calls);
    put_back();
    allowed = calls;
    EXPECT_EQ(finish(3, 3, 80).result.first_step, 80U);
    if (allowed.exchange(1 << 30) >= 0) break;
    std::filesystem::remove_all(folder(calls % 2));
    EXPECT_EQ(finish(3, 3, 100).result.first_step, 80U);
  }
  EXPECT_GT(calls, 20);
}

}  // namespace
}  // namespace spikemux::test
