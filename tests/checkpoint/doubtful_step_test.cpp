// A crash between two disks' marks leaves open which step was the last to be reported as saved.
#include <thread>

#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class DoubtfulStep : public ToyRun {
 protected:
  /// All have stored step 60. The last machine has marked 40, and the others 60.
  void crash_before_the_last_mark(Machine machines) {
    before_disk = [&](std::string_view operation, const Path& path) {
      if (operation != "create" ||
          !path.string().starts_with((folder(machines - 1) / "record/saved60").string()))
        return;
      for (Machine other = 0; other + 1 < machines; ++other) {
        while (last_saved_step(disk, folder(other)) < 60)
          std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
      throw Error("killed");
    };
    ASSERT_EQ(run_all(2, machines, 200).back().status, 1);
    before_disk = [](std::string_view, const Path&) {};
  }

  void branch_from(Step step) {
    origin_on = [this, step](Machine machine) { return Origin{origins_folder(machine), step}; };
    folder_of = [step](Machine machine) { return 100 + step + machine; };
  }

  Path origins_folder(Machine machine) const { return scratch.path() / std::to_string(machine); }
};

TEST_F(DoubtfulStep, IsAskedForIfTheDiskThatHasMarkedItIsLost) {
  crash_before_the_last_mark(2);
  fs::remove_all(folder(0));
  const Origin seen = origin_in(disk, folder(1));
  EXPECT_EQ(std::pair(seen.step, seen.doubtful_step), std::pair(40U, 60U));
  branch_from(0);
  for (const Origin& given : {Origin{seen.folder}, seen}) {
    origin_on = [given](Machine) { return given; };
    for (const Outcome& outcome : run_all(2, 2, 100)) {
      EXPECT_EQ(outcome.status, 2);
      EXPECT_THAT(outcome.error, HasSubstr("may have reported step 60"));
    }
    EXPECT_FALSE(fs::exists(folder()));
  }
  for (const Step step : {40U, 60U}) {
    branch_from(step);
    model.kicked_from = step + 1;
    EXPECT_EQ(finish(2, 2, 100).result.first_step, step);
    origin_on = [seen](Machine) { return Origin{seen.folder}; };  // Once it has begun, it knows.
    EXPECT_EQ(finish(2, 2, 120).result.first_step, 100U);
  }
}

TEST_F(DoubtfulStep, IsAskedForIfThatDiskIsOld) {
  finish(2, 2, 40);
  fs::copy(folder(0), scratch.path() / "old", fs::copy_options::recursive);
  crash_before_the_last_mark(2);
  fs::remove_all(folder(0));
  fs::rename(scratch.path() / "old", folder(0));
  branch_from(0);
  EXPECT_THAT(run_all(2, 2, 100)[0].error, HasSubstr("may have reported step 60"));
}

TEST_F(DoubtfulStep, IsSureIfAnyDiskHasMarkedIt) {
  crash_before_the_last_mark(2);
  branch_from(0);
  EXPECT_EQ(finish(2, 2, 100).result.first_step, 60U);
}

TEST_F(DoubtfulStep, WasNeverReportedOnOneDisk) {
  folder_of = [](Machine) { return 0; };
  crash_before_the_last_mark(1);
  branch_from(0);
  EXPECT_EQ(finish(2, 1, 100).result.first_step, 40U);
}

}  // namespace
}  // namespace spikemux::test
