// Runs that begin with another run's state and record.

#include <set>

#include "checkpoint/toy_run.hpp"

namespace spikemux::test {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

class Branch : public ToyRun {
 protected:
  /// The origin keeps the folders 0, 1, ..., and the branch gets 10, 11, ...
  void branch_off() {
    const Origin origin = origin_in(disk, folder());
    origin_on = [this, origin](Machine machine) {
      return Origin{origins_folder(machine), origin.step, origin.model};
    };
    folder_of = [](Machine machine) { return 10 + machine; };
    model.kicked_from = origin.step + 1;
  }

  /// Between two starts of the branch.
  void extend_origin(Step last_step, When when = When::periodic) {
    const auto branch = std::tuple(folder_of, origin_on, model, policy);
    folder_of = [](Machine) { return 0; };
    origin_on = [](Machine) { return std::nullopt; };
    model = {};
    policy.when = when;
    finish(2, 1, last_step);
    std::tie(folder_of, origin_on, model, policy) = branch;
  }

  void ask_origin_in_each_start() {
    origin_on = [this](Machine) { return origin_in(disk, origins_folder(0)); };
  }

  Path origins_folder(Machine machine) const { return scratch.path() / std::to_string(machine); }
};

TEST_F(Branch, OutlastsOneDamagedFileAfterAnotherOfItsFirstCheckpointOnOneDisk) {
  finish(2, 1, 40);
  branch_off();
  finish(2, 1, 40);
  std::filesystem::remove_all(origins_folder(0));
  for (const Path& file : files_in(folder(), ".state")) {
    spoil(file);
    ASSERT_EQ(run_all(2, 1, 40)[0].error, "") << file;
  }
  EXPECT_EQ(finish(2, 1, 60).result.first_step, 40U);
}

TEST_F(Branch, EqualsARunFromTheStartOnAnyLayoutAndWithADiskOfTheOriginLost) {
  finish(6, 3, 53);
  branch_off();
  std::filesystem::remove_all(origins_folder(0));
  before_disk = [&](std::string_view, const Path& path) {
    EXPECT_THAT(path.string(), testing::Not(HasSubstr((origins_folder(1) / "").string())));
  };
  const Outcome outcome = finish(5, 4, 130);
  EXPECT_EQ(outcome.result.first_step, 53U);
  EXPECT_EQ(outcome.notices, "");
  EXPECT_THAT(checkpoints(), SizeIs(3));

  for (const Machine machine : {1, 2}) std::filesystem::remove_all(origins_folder(machine));
  std::filesystem::remove_all(folder(1));
  EXPECT_EQ(finish(4, 4, 190).result.first_step, 130U);
  EXPECT_THAT(checkpoints(), SizeIs(3));
}

TEST_F(Branch, FindsItsOriginOnAnyMachineIfOnlyItsFolderIsGiven) {
  finish(4, 2, 53);
  branch_off();
  origin_on = [this](Machine machine) { return Origin{origins_folder(machine)}; };
  std::filesystem::remove_all(origins_folder(0));
  EXPECT_EQ(finish(4, 2, 130).result.first_step, 53U);
  std::filesystem::remove_all(folder(0));
  EXPECT_EQ(finish(4, 2, 160).result.first_step, 130U);
}

TEST_F(Branch, GoesOnButNeverBeginsIfItsOriginHasLostItsMark) {
  finish(2, 1, 53);
  branch_off();
  origin_on = [this](Machine machine) { return Origin{origins_folder(machine)}; };
  finish(2, 1, 130);
  for (const Path& mark : files_in(origins_folder(0), ".ended")) std::filesystem::remove(mark);
  EXPECT_THROW(origin_in(disk, origins_folder(0)), InputError);
  EXPECT_EQ(finish(2, 1, 160).result.first_step, 130U);
  std::filesystem::remove_all(folder(0));
  const Outcome refused = run_all(1, 1, 160)[0];
  EXPECT_THAT(refused.error, HasSubstr("no intact saved"));
  EXPECT_EQ(refused.status, 2);
}

TEST_F(Branch, GoesOnIfItsOriginsOnlyDiskIsOlderThanItsFirstStep) {
  const Path backup = scratch.path() / "backup";
  finish(2, 1, 30);
  std::filesystem::copy(folder(), backup, std::filesystem::copy_options::recursive);
  finish(2, 1, 53);
  branch_off();
  origin_on = [this](Machine machine) { return Origin{origins_folder(machine)}; };
  finish(2, 2, 130);
  for (const Path& lost : {origins_folder(0), folder(0)}) std::filesystem::remove_all(lost);
  std::filesystem::rename(backup, origins_folder(0));
  EXPECT_EQ(finish(2, 2, 160).result.first_step, 130U);
}

TEST_F(Branch, GoesOnIfItsOriginsOnlyDiskIsLost) {
  finish(2, 1, 53);
  branch_off();

  origin_on = [this](Machine machine) { return Origin{origins_folder(machine)}; };
  finish(2, 2, 130);
  for (const Path& lost : {origins_folder(0), folder(0)}) std::filesystem::remove_all(lost);
  folder_of = [](Machine) { return 11; };
  ++model.kicked_from;
  EXPECT_EQ(run_all(1, 1, 160)[0].status, 2);
  --model.kicked_from;
  EXPECT_EQ(finish(1, 1, 160).result.first_step, 130U);
}

TEST_F(Branch, MayShareAFolderThoughItsOriginDoesNot) {
  finish(7, 4, 53);
  branch_off();
  for (const unsigned shared : {10, 11}) {
    folder_of = [shared](Machine) { return shared; };
    const Outcome outcome = finish(9, 4, 90);
    EXPECT_EQ(outcome.result.first_step, 53U);
    EXPECT_EQ(outcome.notices, "");
    std::filesystem::remove_all(origins_folder(0));
  }
}

TEST_F(Branch, TakesItsRecordFromAnOriginThatHasGoneOn) {
  finish(2, 1, 40);
  const Origin origin = origin_in(disk, folder());
  branch_off();
  finish(3, 1, 100);
  policy.period = 1;
  extend_origin(200);  // which merges its segments across the branch's first step
  for (const char* series : {".spikes", ".copy"}) std::ranges::for_each(files_in(folder(), series), spoil);
  EXPECT_EQ(finish(2, 1, 120).result.first_step, origin.step);
}

TEST_F(Branch, KeepsItsFirstStepIfTheHostAsksAnOriginThatHasGoneOn) {
  finish(2, 1, 40);
  branch_off();
  finish(4, 3, 100);
  extend_origin(200);  // beyond the branch's end
  ask_origin_in_each_start();
  std::filesystem::remove_all(folder(0));
  EXPECT_EQ(finish(4, 3, 150).result.first_step, 100U);
  ++model.kicked_from;
  EXPECT_THAT(run_all(4, 3, 300)[0].error, HasSubstr("another model"));
}

TEST_F(Branch, GoesOnIfOnlySomeProcessesHaveSeenTheOriginGoOn) {
  finish(2, 1, 40);
  branch_off();
  const Origin before = origin_in(disk, origins_folder(0));
  finish(4, 3, 100);
  origin_on = [before](Machine machine) {
    return Origin{before.folder, machine == 1 ? 80 : before.step, before.model};
  };
  std::filesystem::remove_all(folder(1));  // so only those that name the first step know it
  EXPECT_EQ(finish(4, 3, 150).result.first_step, 100U);

  for (const Machine machine : {0, 1, 2}) std::filesystem::remove_all(folder(machine));
  EXPECT_THAT(run_all(4, 3, 150)[0].error, HasSubstr("different origins"));
}

TEST_F(Branch, ThatDiedAtAnyPointOfItsStartGoesOnOnceTheOriginHasGoneOn) {
  finish(2, 1, 40);
  branch_off();
  ask_origin_in_each_start();
  std::vector<Machine> layouts;  // of the branches that died
  const auto use_folders_of = [&](std::size_t branch) {
    folder_of = [branch](Machine machine) { return 10 + 2 * branch + machine; };
  };
  for (const Machine machines : {1, 2}) {
    for (int last = 0, status = 1; status != 0; ++last) {
      use_folders_of(layouts.size());
      layouts.push_back(machines);
      std::atomic<int> renames = 0;
      before_disk = [&](std::string_view operation, const Path&) {
        if (operation == "rename" && ++renames > last) throw Error("killed");
      };
      status = run_all(2, machines, 40)[0].status;
      ASSERT_LE(status, 1);
    }
  }
  before_disk = [](std::string_view, const Path&) {};
  extend_origin(100);

  std::set<Step> first_steps;
  for (std::size_t branch = 0; branch < layouts.size(); ++branch) {
    SCOPED_TRACE(branch);
    use_folders_of(branch);
    const bool has_begun = last_saved_step(disk, folder(0)) + last_saved_step(disk, folder(1)) > 0;
    const Step first_step = has_begun ? 40 : 100;
    first_steps.insert(first_step);
    const Outcome outcome = run_all(2, layouts[branch], 110)[0];
    ASSERT_EQ(outcome.error, "");
    EXPECT_EQ(outcome.result.first_step, first_step);
    const Expected expected = simulate_plainly({.kicked_from = first_step + 1}, 110);
    EXPECT_TRUE(read_record(folder(layouts[branch] - 1)) == expected.record);
  }
  EXPECT_THAT(first_steps, SizeIs(2));
}

TEST_F(Branch, ThatHasLostItsRecordAndItsMarkKeepsItsFirstStep) {
  finish(2, 1, 40);
  branch_off();
  finish(2, 1, 80);
  extend_origin(100);
  ask_origin_in_each_start();
  std::filesystem::remove_all(folder() / "record");
  finish(2, 1, 110);
}

TEST_F(Branch, LeavesTheUnsavedStartOfAnotherAlone) {
  finish(2, 1, 40);
  branch_off();
  before_disk = [](std::string_view operation, const Path& path) {
    if (operation == "create" && path.string().find(".state") != std::string::npos) throw Error("killed");
  };
  run_all(2, 1, 60);
  before_disk = [](std::string_view, const Path&) {};
  const std::vector<Path> segments = files_in(folder(), ".spikes");
  extend_origin(100);
  ask_origin_in_each_start();
  ++model.kicked_from;
  EXPECT_THAT(run_all(2, 1, 110)[0].error, HasSubstr("another model"));
  EXPECT_EQ(files_in(folder(), ".spikes"), segments);
}

// A power loss may keep any of the removals that are not synced, and copies alone would tell no digest.
TEST_F(Branch, SyncsTheRemovalOfAnUnsavedStartsCopiesBeforeItRemovesTheOriginals) {
  finish(1, 1, 40);
  branch_off();
  before_disk = [](std::string_view operation, const Path& path) {
    if (operation == "create" && path.string().find(".state") != std::string::npos) throw Error("killed");
  };
  run_all(1, 1, 60);
  before_disk = [](std::string_view, const Path&) {};
  extend_origin(100);
  ask_origin_in_each_start();

  std::mutex mutex;
  std::string events;
  const auto note = [&](const std::string& event) {
    const std::lock_guard lock(mutex);
    if (!events.ends_with(event)) events += event;
  };
  before_disk = [&](std::string_view operation, const Path& path) {
    if (operation == "sync_folder" && path == folder() / "record") note("sync ");
  };
  disk.before_removal = [&](const Path& path) {
    if (path.extension() == ".copy" || path.extension() == ".spikes") note(path.extension().string() + " ");
  };
  EXPECT_EQ(run_all(1, 1, 100)[0].error, "");
  EXPECT_THAT(events, HasSubstr(".copy sync .spikes sync "));
}

TEST_F(Branch, DoesNotBeginBeforeTheEndOfAnOriginThatFinishedWithoutACheckpoint) {
  finish(2, 1, 40);
  branch_off();
  ask_origin_in_each_start();
  finish(2, 1, 60);
  extend_origin(100, When::never);
  EXPECT_EQ(finish(2, 1, 80).result.first_step, 60U);  // It had begun.

  folder_of = [](Machine) { return 20; };
  for (const Outcome& outcome : run_all(2, 1, 120)) {
    EXPECT_EQ(outcome.status, 2);
    EXPECT_THAT(outcome.error, HasSubstr("finished at step 100 without a checkpoint"));
  }
  EXPECT_FALSE(std::filesystem::exists(folder()));

  extend_origin(100);
  model.kicked_from = 101;
  EXPECT_EQ(finish(2, 1, 120).result.first_step, 100U);
}

TEST_F(Branch, NeverRecomputesFromTheStart) {
  finish(2, 1, 40);
  branch_off();
  finish(2, 1, 100);
  std::filesystem::rename(origins_folder(0), scratch.path() / "away");
  std::filesystem::remove_all(folder() / "checkpoints");
  for (const Outcome& outcome : run_all(2, 1, 120)) {
    EXPECT_EQ(outcome.status, 2);
    EXPECT_THAT(outcome.error, HasSubstr("cannot compute the steps up to 40"));
  }
  std::filesystem::rename(scratch.path() / "away", origins_folder(0));
  EXPECT_EQ(finish(2, 1, 120).result.first_step, 40U);
}

TEST_F(Branch, MayLoseItsEpochAtAnyDiskOperation) {
  finish(3, 2, 25);
  branch_off();
  std::atomic<Communicator*> some_rank = nullptr;
  before_run = [&](Communicator& communicator) { some_rank = &communicator; };
  for (int last = 1; last < 160; last += 5) {
    folder_of = [last](Machine machine) { return 10 * last + machine; };
    std::atomic<int> operations = 0;
    before_disk = [&](std::string_view, const Path&) {
      if (++operations == last) some_rank.load()->end_epoch();
    };
    EXPECT_GE(finish(2, 2, 45).starts.front(), 25U);
  }
}

}  // namespace
}  // namespace spikemux::test
