// A recovery on a changed table of shards sends only what has moved.
#include <future>
#include <mutex>
#include <set>

#include "checkpoint/stored_runs.hpp"

namespace spikemux::test {
namespace {

bool is_scratch(const Path& path) {
  return path.filename().native().starts_with("base") && path.extension() == ".tmp";
}

class MovedShards : public StoredRuns {
 protected:
  void SetUp() override {
    before_disk = [this](std::string_view operation, const Path& path) {
      if (operation != "create" || !is_scratch(path)) return;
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

TEST_P(MovedSlices, AreFetchedForManyLinksAtOnceAndBesideTheReplay) {
  using namespace std::chrono_literals;
  store(4, 4);
  finish(4, 4, 500);
  ASSERT_GE(disk.list(folder() / "checkpoints/slices").size(), 16U);
  place({0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 0});
  // The fifth link comes only once the replay is through with the first, and then the replay stands still.
  std::promise<void> first_replayed;
  std::promise<void> all_fetched;
  std::atomic<int> created = 0;
  std::atomic<int> removed = 0;
  const auto await = [](std::promise<void>& news) {
    EXPECT_EQ(news.get_future().wait_for(20s), std::future_status::ready);
  };
  before_disk = [&, note = before_disk](std::string_view operation, const Path& path) {
    note(operation, path);
    if (operation != "create" || !is_scratch(path)) return;
    if (++created == 5) await(first_replayed);
    if (created == 16) all_fetched.set_value();
  };
  disk.before_removal = [&](const Path& path) {
    if (!is_scratch(path) || ++removed > 1) return;
    first_replayed.set_value();
    await(all_fetched);
  };
  finish(4, 4, 500);
  EXPECT_EQ(removed, 16);
  EXPECT_THAT(scratch_files, testing::Each("0"));
}

}  // namespace
}  // namespace spikemux::test
