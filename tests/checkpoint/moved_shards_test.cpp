// A recovery on a changed table of shards sends only what has moved.
#include <mutex>
#include <set>

#include "checkpoint/stored_runs.hpp"

namespace spikemux::test {
namespace {

class MovedShards : public StoredRuns {
 protected:
  void SetUp() override {
    before_disk = [this](std::string_view operation, const Path& path) {
      if (operation != "create" || !path.filename().native().starts_with("base")) return;
      const std::lock_guard lock(mutex_);
      scratch_files.insert(*std::filesystem::relative(path, scratch.path()).begin());
    };
  }

  void place(const std::vector<Rank>& owners) {
    placement_for = [this, owners](Rank processes) {
      return Placement::of_shards(model.sources, processes, 1, owners);
    };
  }

  std::multiset<std::string> scratch_files;  ///< By their disks.

 private:
  std::mutex mutex_;
};

INSTANTIATE_TEST_SUITE_P(Kinds, MovedShards, testing::Values("anchor", "slices"), name_of_kind);

TEST_P(MovedShards, GoOnlyToTheMachineThatGainsOne) {
  store(4, 4);
  place({0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 0});
  finish(4, 4, 80);
  EXPECT_EQ(std::set(scratch_files.begin(), scratch_files.end()), std::set<std::string>{"0"});
  finish(4, 4, 200);
}

TEST_P(MovedShards, AreReadInPlaceByAnAdopterThatHasTheirCopy) {
  store(4, 4);
  std::filesystem::remove_all(folder(0));
  left_out = {{0, "evicted"}};
  folder_of = [](Machine machine) { return machine + 1; };
  place({1, 0, 1, 2});  // The machine opposite takes all.
  EXPECT_EQ(finish(3, 3, 80).result.first_step, 80U);
  EXPECT_THAT(scratch_files, testing::IsEmpty());
  finish(3, 3, 200);
}

TEST_P(MovedShards, AreReadInPlaceFromASharedFolderThoughTheRanksHaveMovedUp) {
  folder_of = [](Machine) { return 0; };
  store(4, 4);
  left_out = {{0, "evicted"}};
  place({2, 0, 1, 2});
  EXPECT_EQ(finish(3, 3, 80).result.first_step, 80U);
  EXPECT_THAT(scratch_files, testing::IsEmpty());
  finish(3, 3, 200);
}

using MovedSlices = MovedShards;
INSTANTIATE_TEST_SUITE_P(Kinds, MovedSlices, testing::Values("slices"), name_of_kind);

TEST_P(MovedSlices, AreFetchedForManyLinksAtOnce) {
  store(4, 4);
  finish(4, 4, 500);
  ASSERT_GE(disk.list(folder() / "checkpoints/slices").size(), 16U);
  place({0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 0});
  finish(4, 4, 500);
  EXPECT_THAT(scratch_files, testing::ElementsAre("0"));  // One shard of each link takes the room of three.
}

}  // namespace
}  // namespace spikemux::test
