// A run simulates while its recovery reads and copies files, and saves nothing until that has ended.
#include <future>
#include <mutex>
#include <set>
#include <thread>

#include "checkpoint/files/sealed_file.hpp"
#include "checkpoint/stored_runs.hpp"
#include "spikemux/kept_checkpoints.hpp"

namespace spikemux::test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;

bool is_in(const Path& path, std::string_view folder) {
  return path.native().find(folder) != std::string::npos;
}

class GoingAhead : public StoredRuns {
 protected:
  /// From now on, hold() waits until the run has reached that step.
  void open_gate_at(Step last) {
    policy.longest_wait_for_copies = Duration();
    after_interval = [this, last](Communicator&, Step step) {
      if (step >= last) std::call_once(once_, [&] { gate_.set_value(); });
    };
  }

  void hold() const { EXPECT_EQ(std::shared_future(opened_).wait_for(30s), std::future_status::ready); }

  void hold_new_copies_of_slices() {
    before_disk = [this](std::string_view operation, const Path& path) {
      if (operation == "sync" && is_in(path, "/slices/") && path.extension() == ".tmp") hold();
    };
  }

  /// Of a list in which any further ones are spares.
  void evict(Machine lost) {
    fs::remove_all(folder(lost));
    left_out = {{lost, "evicted"}};
    folder_of = [lost](Machine machine) { return machine + (machine >= lost ? 1 : 0); };
  }

 private:
  std::promise<void> gate_;
  std::shared_future<void> opened_ = gate_.get_future();
  std::once_flag once_;
};

INSTANTIATE_TEST_SUITE_P(Kinds, GoingAhead, testing::Values("slices"), name_of_kind);

// Bug 614.
TEST_P(GoingAhead, PassesOverTheSavesUntilAnEvictionHasItsCopies) {
  store(8, 8);
  evict(2);
  open_gate_at(150);
  hold_new_copies_of_slices();
  const Outcome outcome = finish(7, 7, 300);
  EXPECT_EQ(outcome.starts, std::vector<Step>{80});
  EXPECT_EQ(outcome.saved.at(0), 80U);
  EXPECT_GT(outcome.saved.at(1), 150U);
}

TEST_P(GoingAhead, MayReachTheEndBeforeTheRecoveryDoes) {
  store(4, 4);
  fs::remove_all(folder(1));
  open_gate_at(150);
  before_disk = [this](std::string_view operation, const Path& path) {
    if (operation == "sync" && is_in(path, "/slices/") && is_in(path.filename(), "copy") &&
        path.extension() == ".tmp")
      hold();
  };
  EXPECT_EQ(finish(4, 4, 150).saved, (std::vector<Step>{80, 150}));
}

TEST_P(GoingAhead, SavesAStopOnceTheRecoveryHasEnded) {
  store(4, 4);
  evict(1);
  open_gate_at(130);
  hold_new_copies_of_slices();
  wants_stop = [](Rank, Step step) { return step >= 130; };
  const RunResult stopped = run_all(3, 3, 1000)[0].result;
  EXPECT_EQ(stopped.last_saved_step, stopped.last_step);
  EXPECT_THAT(stopped.last_step,
              testing::AllOf(testing::Gt(130U), testing::Le(130 + 2 * model.interval_steps)));
  wants_stop = [](Rank, Step) { return false; };
  EXPECT_EQ(finish(3, 3, 200).result.first_step, stopped.last_step);
}

TEST_P(GoingAhead, WaitsBeforeAStepThatIsKept) {
  store(4, 4);
  evict(1);
  policy.keep_period = 140;
  open_gate_at(130);
  hold_new_copies_of_slices();
  EXPECT_EQ(finish(3, 3, 200).saved.at(1), 140U);
  EXPECT_EQ(kept_steps(disk, folder()), std::vector<Step>{140});
}

TEST_P(GoingAhead, DoesNotWaitForTheCopiesOfKeptSteps) {
  policy.keep_period = 60;
  store(4, 4);
  policy.keep_period = 0;
  evict(1);
  open_gate_at(150);
  before_disk = [this](std::string_view operation, const Path& path) {
    if (operation == "create" && is_in(path, "/kept/")) hold();
  };
  EXPECT_GT(finish(3, 3, 300).saved.at(1), 150U);
  EXPECT_EQ(kept_steps(disk, folder()), std::vector<Step>{60});
  EXPECT_THAT(kept_steps(disk, folder(), KeptCondition::lacks_copies), testing::IsEmpty());
}

TEST_P(GoingAhead, FindsOldDamageInTheRecordBeforeTheRecoveryEnds) {
  record_policy = {.newest_bytes = 0, .head_bytes = 1, .stripe_bytes = 1};
  store(2, 2);
  const Path stripe = files_in(folder(1), ".spikes").back();
  flip_bit(stripe, checkpoint::body_offset + 30);
  open_gate_at(150);
  static thread_local bool is_a_ranks_thread = false;  // which looks at the file's size
  before_run = [](Communicator&) { is_a_ranks_thread = true; };
  disk.before_read = [&](const Path& path) {
    if (path == stripe && !is_a_ranks_thread) hold();
  };
  const std::vector<Outcome> outcomes = run_all(2, 2, 200);
  EXPECT_THAT(outcomes[1].notices, HasSubstr(stripe.string()));
  EXPECT_EQ(outcomes[1].starts, std::vector<Step>{80});
  EXPECT_EQ(std::ranges::count(outcomes[1].intervals, 81U, &Interval::first), 2);
  fs::remove_all(folder(0));
  EXPECT_EQ(finish(2, 2, 200).result.first_step, 200U);
}

using LoneSlices = GoingAhead;
INSTANTIATE_TEST_SUITE_P(Kinds, LoneSlices, testing::Values("slices"), name_of_kind);

TEST_P(LoneSlices, GoStraightToTheirLastPlaces) {
  store(8, 8);
  finish(8, 8, 500);
  const std::size_t lone = files_in(folder(2) / "checkpoints/slices", ".state").size();
  evict(2);
  std::atomic<std::size_t> copies = 0;
  before_disk = [&](std::string_view operation, const Path& path) {
    copies += operation == "create" && is_in(path, "/slices/") ? 1 : 0;
  };
  finish(7, 7, 500);
  EXPECT_GE(copies, 32U * 2);
  EXPECT_LE(copies, lone * 2);
}

TEST_P(LoneSlices, ReachASpareBesideItsReplayAndInThePlannedRoom) {
  left_out = {{4, "spare"}};
  store(4, 4);
  finish(4, 4, 500);
  evict(1);
  placement_for = [this](Rank processes) {
    return Placement::of_shards(model.sources, processes, 1, std::vector<Rank>{0, 3, 1, 2});
  };
  std::mutex mutex;
  std::set<Path> held;
  std::size_t most_held = 0;
  std::set<std::thread::id> threads;
  const auto is_scratch = [&](const Path& path) {
    return is_in(path, "/4/checkpoints/bases/") && path.extension() == ".tmp";
  };
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation != "create" || !is_scratch(path)) return;
    const std::lock_guard lock(mutex);
    held.insert(path);
    most_held = std::max(most_held, held.size());
    threads.insert(std::this_thread::get_id());
  };
  disk.before_removal = [&](const Path& path) {
    const std::lock_guard lock(mutex);
    held.erase(path);
  };
  finish(4, 4, 500);
  EXPECT_THAT(most_held, testing::AllOf(testing::Ge(2U), testing::Le(3U)));
  EXPECT_EQ(threads.size(), 1U);  // The replay's own thread fetches none.
}

}  // namespace
}  // namespace spikemux::test
