// A refused write stops the run and costs no saved step, and a run keeps within its budget.
#include "checkpoint/stored_runs.hpp"

namespace spikemux::test {
namespace {

using testing::HasSubstr;

/// The last of three disks is lost, and its successor fails the calls of the mending from some point on.
class FailingSuccessor : public StoredRuns {
 protected:
  template <class Failure>
  void store_and_fail_with() {
    store(3, 3);
    std::filesystem::remove_all(folder(2));
    back_up();
    before_disk = [this](std::string_view, const Path& path) {
      const bool is_of_mending = path.filename().native().find(".state.epoch") != std::string::npos;
      if (is_of_mending && path.native().starts_with(folder(2).native()) && --allowed < 0)
        throw Failure("refused");
    };
  }

  static constexpr int all = 1 << 30;
  std::atomic<int> allowed = 0;
};

INSTANTIATE_TEST_SUITE_P(Kinds, FailingSuccessor, testing::Values("slices"), name_of_kind);

TEST_P(FailingSuccessor, LeavesTwoCopiesWhicheverCallMeetsABrokenFile) {
  store_and_fail_with<BrokenFile>();
  int calls = 0;
  for (; !HasFailure(); ++calls) {
    SCOPED_TRACE(calls);
    put_back();
    allowed = calls;
    EXPECT_EQ(finish(3, 3, 80).result.first_step, 80U);
    if (allowed.exchange(all) >= 0) break;
    std::filesystem::remove_all(folder(calls % 2));
    EXPECT_EQ(finish(3, 3, 100).result.first_step, 80U);
  }
  EXPECT_GT(calls, 20);
}

TEST_P(FailingSuccessor, StopsTheRunAndLosesNothingWhicheverCallItsQuotaRefuses) {
  store_and_fail_with<OverQuota>();
  int calls = 0;
  for (; !HasFailure(); ++calls) {
    SCOPED_TRACE(calls);
    put_back();
    allowed = calls;
    const std::vector<Outcome> outcomes = run_all(3, 3, 80);
    if (allowed.exchange(all) >= 0) break;
    for (const Outcome& outcome : outcomes) EXPECT_EQ(outcome.status, 3) << outcome.error;
    EXPECT_EQ(finish(3, 3, 100).result.first_step, 80U);
  }
  EXPECT_GT(calls, 20);
}

class Budget : public ToyRun, public testing::WithParamInterface<std::tuple<Rank, Machine, bool>> {};

INSTANTIATE_TEST_SUITE_P(Layouts, Budget,
                         testing::Values(std::tuple(1, 1, true), std::tuple(3, 1, true),
                                         std::tuple(4, 2, true), std::tuple(4, 4, false)));

TEST_P(Budget, StopsARunBeforeItsFolderOutgrowsItAndALargerOneLetsItGoOn) {
  const auto [processes, machines, shares_folder] = GetParam();
  if (shares_folder) folder_of = [](Machine) { return 0U; };
  model.sources = 600;
  disk_budget = 400'000;
  before_disk = [&](std::string_view operation, const Path&) {
    if (operation == "rename") {
      EXPECT_LE(disk.used_bytes(folder()), disk_budget.value());
    }
  };
  Step saved = 0;
  for (const Outcome& outcome : run_all(processes, machines, 20'000)) {
    ASSERT_EQ(outcome.status, 3) << outcome.error;
    EXPECT_THAT(outcome.error, HasSubstr("budget of 0.4 MB"));
    ASSERT_FALSE(outcome.saved.empty());
    saved = std::max(saved, outcome.saved.back());
  }
  disk_budget = 4'000'000;
  EXPECT_GE(finish(processes, machines, saved + 40).result.first_step, saved);
}

}  // namespace
}  // namespace spikemux::test
