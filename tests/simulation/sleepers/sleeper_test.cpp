// A replaced machine, the sleeper, wakes while its successor is down.
#include <gmock/gmock.h>

#include "exchange/group/plan.hpp"
#include "simulation/sleepers/scene.hpp"
#include "support/known_bugs.hpp"

// Killed processes run no destructors.
extern "C" int __lsan_is_turned_off() { return 1; }  // NOLINT(bugprone-reserved-identifier)

namespace spikemux::simulation {
namespace {

using testing::HasSubstr;

struct Past {
  Box& sleeper;
  Step saved;  ///< With the successor.
};

Past replace_and_go_on(Scene& scene, Machine machine) {
  scene.advance();
  Box& sleeper = scene.replace(machine);
  scene.advance();
  return {sleeper, scene.advance()};
}

/// The other machines that the leader of `machine` talks to.
std::vector<Machine> neighbours_of(const Machines& machines, Machine machine) {
  std::vector<Machine> found;
  for (const Rank rank : group::Layout(machines).neighbours(machines.ranks_on(machine).front())) {
    if (machines.of(rank) != machine) found.push_back(machines.of(rank));
  }
  return found;
}

/// No neighbour knows the sleeper afterwards, and the first one's disk is empty.
void reboot_neighbours(Scene& scene, Machine machine) {
  const std::vector<Machine> neighbours = neighbours_of(scene.machines(), machine);
  for (const Machine other : neighbours) scene.switch_off(scene[other]);
  Scene::empty_disk(scene[neighbours.front()]);
  scene.wait(100ms);
  for (const Machine other : neighbours) scene.launch(scene[other]);
}

void expect_turned_away(Scene& scene, const Box& sleeper) {
  const Epoch last = sleeper.leader().epoch;
  scene.wake(sleeper);
  scene.wait(peer_timeout * 3 / 4);
  for (const Process* process : sleeper.processes) {
    EXPECT_EQ(process->epoch, last);
    EXPECT_THAT(process->failure, HasSubstr("taken over rank"));
  }
}

/// Without any healthy process stopping.
void expect_successor_restores(Scene& scene, Machine machine, Step saved) {
  scene.launch(scene[machine]);
  EXPECT_GE(scene.await_start(scene[machine]), saved);
  scene.advance();
}

TEST(Sleeper, IsTurnedAwayByAThirdMachinesDisk) {
  Scene::play(3, 1, [](Scene& scene) {
    const Past past = replace_and_go_on(scene, 1);
    scene.switch_off(scene[1]);
    reboot_neighbours(scene, 1);
    expect_turned_away(scene, past.sleeper);
    expect_successor_restores(scene, 1, past.saved);
  });
}

TEST(Sleeper, IsTurnedAwayByAMachineThatIsNotItsNeighbour) {
  for (const Machine machine : {0, 5}) {
    Scene::play(8, 1, [machine](Scene& scene) {
      const Past past = replace_and_go_on(scene, machine);
      scene.switch_off(scene[machine]);
      reboot_neighbours(scene, machine);
      expect_turned_away(scene, past.sleeper);
      expect_successor_restores(scene, machine, past.saved);
    });
  }
}

TEST(Sleeper, IsTurnedAwayByAProcessThatOutlivedItsLeaderAndItsDisk) {
  Scene::play(2, 2, [](Scene& scene) {
    const Past past = replace_and_go_on(scene, 1);
    scene.switch_off(scene[1]);
    scene.wait(100ms);
    Scene::empty_disk(scene[0]);
    scene.restart(scene[0], 0);
    expect_turned_away(scene, past.sleeper);
    expect_successor_restores(scene, 1, past.saved);
  });
}

TEST(Sleeper, DoesNotOutwaitItsSuccessorAtANeighbourThatNeverKnewIt) {
  Scene::play(2, 1, [](Scene& scene) {
    const Past past = replace_and_go_on(scene, 1);
    scene.reboot(scene[0]);
    const Step saved = scene.advance();
    scene.switch_off(scene[1]);
    expect_turned_away(scene, past.sleeper);
    expect_successor_restores(scene, 1, saved);
  });
}

TEST(Sleeper, DoesNotTakePartThoughAnotherWakesWithIt) {
  Scene::play(8, 1, [](Scene& scene) {
    const Past first = replace_and_go_on(scene, 0);
    const Past second = replace_and_go_on(scene, 5);
    for (Machine machine = 0; machine < 8; ++machine) scene.switch_off(scene[machine]);
    scene.wait(100ms);
    for (const Machine machine : {1, 2, 3, 4, 6, 7}) scene.launch(scene[machine]);
    const Epoch last = second.sleeper.leader().epoch;
    scene.wake(first.sleeper);
    scene.wake(second.sleeper);
    scene.wait(3s);
    EXPECT_LT(first.sleeper.leader().epoch, last);
    EXPECT_EQ(second.sleeper.leader().epoch, last);
    // The first to give way may leave the other waiting.
    EXPECT_THAT(first.sleeper.leader().failure + second.sleeper.leader().failure,
                HasSubstr("taken over rank"));
    scene.launch(scene[0]);
    expect_successor_restores(scene, 5, second.saved);
  });
}

void switch_all_off(Scene& scene) {
  for (Machine machine = 0; machine < scene.machines().count(); ++machine) scene.switch_off(scene[machine]);
  scene.wait(100ms);
}

void restart_with(Scene& scene, Digest secret, std::initializer_list<Machine> emptied = {}) {
  switch_all_off(scene);
  for (const Machine machine : emptied) Scene::empty_disk(scene[machine]);
  scene.set_secret(secret);
  for (Machine machine = 0; machine < scene.machines().count(); ++machine) scene.launch(scene[machine]);
}

void expect_demand_for_secret(Scene& scene) {
  scene.wait(peer_timeout * 3 / 4);
  EXPECT_EQ(scene[0].leader().started_in, 0);
  EXPECT_THAT(scene[0].leader().failure, HasSubstr("needs a new secret"));
}

TEST(Sleeper, TakesNoStepBackBesideAnEmptyDiskThoughTheSecretIsTheSame) {
  Scene::play_without_witness(2, 1, [](Scene& scene) {
    restart_with(scene, 1);
    scene.advance();
    const Box& sleeper = scene.replace(1);
    restart_with(scene, 1);
    expect_demand_for_secret(scene);
    restart_with(scene, 2);
    const Step saved = scene.advance();
    scene.switch_off(scene[1]);
    scene.set_secret(1);
    reboot_neighbours(scene, 1);
    scene.wake(sleeper);
    expect_demand_for_secret(scene);
    restart_with(scene, 3);
    EXPECT_GE(scene.await_start(scene[0]), saved);
  });
}

TEST(NewSecret, IsDemandedUnlessMostDisksStayAndNoEarlierOneWillDo) {
  Scene::play_without_witness(4, 2, [](Scene& scene) {
    restart_with(scene, 1);
    scene.advance();
    restart_with(scene, 1, {0});
    scene.advance();
    restart_with(scene, 2);
    const Step saved = scene.advance();
    for (const Digest secret : {2, 1}) {
      restart_with(scene, secret, {0, 2});
      expect_demand_for_secret(scene);
    }
    restart_with(scene, 3);
    EXPECT_GT(scene.advance(), saved);
  });
}

TEST(NewSecret, IsDemandedOfAListThatLeavesOutMostDisks) {
  Scene::play_without_witness(5, 1, [](Scene& scene) {
    restart_with(scene, 1);
    scene.advance();
    switch_all_off(scene);
    scene.shorten_list(2);
    for (const Machine machine : {0, 1}) scene.launch(scene[machine]);
    expect_demand_for_secret(scene);
  });
}

TEST(NewSecret, IsDemandedForACopyUnlessAllAreCopies) {
  Scene::play_without_witness(2, 1, [](Scene& scene) {
    for (const unsigned identity : {1, 2}) {
      switch_all_off(scene);
      scene[0].volume->identity = scene[1].volume->identity = identity;
      restart_with(scene, 1);
      scene.advance();
    }
    switch_all_off(scene);
    scene[1].volume->identity = 3;
    restart_with(scene, 1);
    expect_demand_for_secret(scene);
  });
}

TEST(NewSecret, IsDemandedForAnOldImageOfTheSameEpoch) {
  Scene::play_without_witness(2, 1, [](Scene& scene) {
    restart_with(scene, 1);
    scene.advance();
    const Volume image = scene[1].volume->clone();
    scene.advance();
    switch_all_off(scene);
    *scene[1].volume = image;
    restart_with(scene, 1);
    expect_demand_for_secret(scene);
  });
}

TEST(NewSecret, IsNotDemandedForOneDiskOfThreeFromABackupThatWasTried) {
  std::string failure;
  Scene::play_without_witness(3, 1, [&](Scene& scene) {
    const auto launch_as_of = [&](Duration time) {
      for (const Machine machine : {0, 1, 2}) {
        scene[machine].launchers[machine] = launcher_number(time);
        scene.restart(scene[machine], 0);
      }
    };
    restart_with(scene, 1);
    scene.advance();
    switch_all_off(scene);
    std::vector<Volume> originals;
    for (const Machine machine : {0, 1, 2}) {
      originals.push_back(scene[machine].volume->clone());
      scene[machine].volume->identity = 1;
    }
    // The trial saves nothing. Its launchers' numbers give it a later epoch than the run will have.
    scene.on_stage = [](Process& process, Stage) { process.pauses += process.started_in != 0 ? 1 : 0; };
    launch_as_of(24h);
    scene.await_start(scene[2]);
    scene.on_stage = [](Process&, Stage) {};
    switch_all_off(scene);
    const Volume tried = scene[2].volume->clone();
    for (const Machine machine : {0, 1, 2}) *scene[machine].volume = originals[machine];
    restart_with(scene, 1);
    scene.advance();
    switch_all_off(scene);
    *scene[2].volume = tried;
    scene[2].volume->identity = 2;
    launch_as_of(48h);
    scene.wait(peer_timeout * 3 / 4);
    failure = scene[0].leader().failure;
  });
  SKIP_AS_OPEN_BUG(1056, failure, HasSubstr("kept only 0 of its 3 disks"));
}

bool has_mark(Scene& scene, Machine machine) {
  const std::string end = fmt::format("epoch{}.running", scene[machine].leader().epoch);
  const Inode::Pointer record = scene[machine].volume->find(Path(run_folder) / "record");
  return record && std::ranges::any_of(record->durable_entries,
                                       [&](const auto& entry) { return entry.first.ends_with(end); });
}

TEST(NewSecret, IsNotDemandedAfterAPowerLossBetweenTheFirstMarks) {
  int splits = 0;
  Scene::play_without_witness(2, 1, [&](Scene& scene) {
    scene.advance();
    restart_with(scene, 1);
    while (!has_mark(scene, 0) && !has_mark(scene, 1)) scene.wait(10us);
    splits += has_mark(scene, 0) != has_mark(scene, 1) ? 1 : 0;
    restart_with(scene, 1);
    scene.advance();
  });
  EXPECT_GT(splits, 0);
}

/// Starts two machines, and cuts their power at the first mark. Returns the one that has none, if any.
std::optional<Machine> cut_between_marks(Scene& scene) {
  restart_with(scene, 1);
  while (!has_mark(scene, 0) && !has_mark(scene, 1)) scene.wait(10us);
  const Machine last = has_mark(scene, 0) ? 1 : 0;
  const bool is_split = !has_mark(scene, last);
  switch_all_off(scene);
  return is_split ? std::optional(last) : std::nullopt;
}

void advance_on_disks_that_show_copies(Scene& scene) {
  switch_all_off(scene);
  scene[0].volume->identity = scene[1].volume->identity = 1;
  restart_with(scene, 1);
  scene.advance();
  switch_all_off(scene);
}

TEST(NewSecret, IsDemandedForACopyThatHasOnlyTheProbeOfTheLastEpoch) {
  int splits = 0;
  Scene::play_without_witness(2, 1, [&](Scene& scene) {
    advance_on_disks_that_show_copies(scene);
    const std::optional<Machine> unmarked = cut_between_marks(scene);
    if (!unmarked) return;
    ++splits;
    scene[*unmarked].volume->identity = 2;
    restart_with(scene, 1);
    expect_demand_for_secret(scene);
  });
  EXPECT_GT(splits, 0);
}

TEST(NewSecret, IsNotDemandedOfAWholeCopyAfterAPowerLossBetweenItsFirstMarks) {
  int demands = 0;
  Scene::play_without_witness(2, 1, [&](Scene& scene) {
    advance_on_disks_that_show_copies(scene);
    scene[0].volume->identity = scene[1].volume->identity = 2;
    if (!cut_between_marks(scene)) return;
    restart_with(scene, 1);
    while (scene[0].leader().failure.empty() && scene[0].leader().started_in == 0) scene.wait(1ms);
    if (scene[0].leader().failure.empty()) return;
    expect_demand_for_secret(scene);
    ++demands;
  });
  EXPECT_EQ(demands, 0);
}

TEST(NewSecret, IsDemandedOfOneThatDiedInTheRecoveryOfAnothersSuccessor) {
  int splits = 0, starts = 0;
  Scene::play_without_witness(3, 1, [&](Scene& scene) {
    restart_with(scene, 1);
    scene.advance();
    switch_all_off(scene);
    const Volume replaced = scene[2].volume->clone();
    restart_with(scene, 1, {2});
    while (!has_mark(scene, 0) && !has_mark(scene, 2)) scene.wait(10us);
    if (has_mark(scene, 1)) return;
    ++splits;
    switch_all_off(scene);
    const Volume unmarked = scene[1].volume->clone();
    restart_with(scene, 1, {1});
    scene.advance();
    switch_all_off(scene);
    *scene[1].volume = unmarked;
    *scene[2].volume = replaced;
    restart_with(scene, 1, {0});
    while (scene[0].leader().failure.empty() &&
           scene[0].volume->files_in(Path(run_folder) / "record").empty())
      scene.wait(10us);
    if (scene[0].leader().failure.empty()) {
      ++starts;  // It takes in the old record.
    } else {
      expect_demand_for_secret(scene);
    }
  });
  ASSERT_GT(splits, 0);
  EXPECT_EQ(starts, 0);
}

Inode& record_of(Scene& scene, Machine machine) {
  return *scene[machine].volume->find(Path(run_folder) / "record");
}

/// The durable marks and notes of meetings of the machines' epochs.
std::vector<std::string> traces_of_start(Scene& scene) {
  std::vector<std::string> names;
  for (Machine machine = 0; machine < scene.machines().count(); ++machine) {
    const Epoch epoch = scene[machine].leader().epoch;
    if (epoch == 0 || !scene[machine].volume->find(Path(run_folder) / "record")) continue;
    for (const auto& [name, inode] : record_of(scene, machine).durable_entries) {
      const auto note = checkpoint::MeetingNote::parse(name);
      const auto mark = checkpoint::Mark::parse(name);
      if ((note && note->epoch == epoch) || (mark && mark->epoch == epoch)) names.push_back(name);
    }
  }
  return names;
}

/// Cuts the power of a start once its traces have changed so often. Each machine changes them three times.
void cut_after(Scene& scene, unsigned changes) {
  for (; changes > 0; --changes) {
    const std::vector<std::string> before = traces_of_start(scene);
    while (traces_of_start(scene) == before) scene.wait(10us);
  }
  switch_all_off(scene);
}

/// Whether the start that is under way gets through its recovery.
bool is_admitted(Scene& scene) {
  const Process& leader = scene[0].leader();
  while (leader.failure.empty() && leader.started_in == 0) scene.wait(1ms);
  if (leader.started_in == 0) {
    EXPECT_THAT(leader.failure, HasSubstr("needs a new secret"));
  }
  return leader.started_in != 0;
}

TEST(NewSecret, IsNotDemandedAfterPowerLossesAnywhereInTheStartsOfAWholeCopy) {
  for (unsigned changes = 1; changes < 6; ++changes) {
    Scene::play_without_witness(2, 1, [changes](Scene& scene) {
      advance_on_disks_that_show_copies(scene);
      scene[0].volume->identity = scene[1].volume->identity = 2;
      for (const unsigned each : {changes, 5U, changes}) {
        restart_with(scene, 1);
        cut_after(scene, each);
      }
      restart_with(scene, 1);
      EXPECT_TRUE(is_admitted(scene));
      for (const Machine machine : {0, 1}) {
        const auto is_note = [](const auto& entry) { return entry.first.starts_with("meeting"); };
        EXPECT_EQ(std::ranges::count_if(record_of(scene, machine).entries, is_note), 1);
      }
    });
  }
}

TEST(NewSecret, IsNotDemandedForALostDiskOfThreeAfterAPowerLossAnywhereInAStart) {
  for (unsigned changes = 1; changes < 9; ++changes) {
    Scene::play_without_witness(3, 1, [changes](Scene& scene) {
      for (const Machine lost : {0, 1, 2}) {
        restart_with(scene, 1);
        cut_after(scene, changes);
        restart_with(scene, 1, {lost});
        ASSERT_TRUE(is_admitted(scene));
      }
    });
  }
}

TEST(NewSecret, IsDemandedOfSuccessorsOrElseOfTheReplacedWhereverAStartBrokeOff) {
  int successions = 0;
  for (unsigned changes = 1; changes < 9; ++changes) {
    Scene::play_without_witness(3, 1, [&](Scene& scene) {
      restart_with(scene, 1);
      scene.advance();
      switch_all_off(scene);
      const Volume first = scene[2].volume->clone();
      restart_with(scene, 1, {2});
      cut_after(scene, changes);
      const Volume second = scene[1].volume->clone();
      restart_with(scene, 1, {1});
      if (!is_admitted(scene)) return;
      ++successions;
      switch_all_off(scene);
      *scene[1].volume = second;
      *scene[2].volume = first;
      restart_with(scene, 1, {0});
      EXPECT_FALSE(is_admitted(scene));
    });
  }
  EXPECT_GT(successions, 0);
}

TEST(NewSecret, IsUsedUpBySuccessorsThoughTheDiskThatStaysHasNoMarkWithIt) {
  int splits = 0;
  Scene::play_without_witness(3, 1, [&](Scene& scene) {
    restart_with(scene, 1);
    scene.advance();
    restart_with(scene, 2, {1, 2});
    while (!has_mark(scene, 1) && !has_mark(scene, 2)) scene.wait(10us);
    if (has_mark(scene, 0)) return;
    ++splits;
    restart_with(scene, 2, {1, 2});
    ASSERT_FALSE(is_admitted(scene));
    restart_with(scene, 3);
    EXPECT_TRUE(is_admitted(scene));
  });
  EXPECT_GT(splits, 0);
}

TEST(NewSecret, IsDemandedBesideADiskWhoseMarkIsLost) {
  Scene::play_without_witness(2, 1, [](Scene& scene) {
    restart_with(scene, 1);
    scene.advance();
    switch_all_off(scene);
    for (const Path& file : scene[0].volume->files_in(Path(run_folder) / "record")) {
      if (checkpoint::Mark::parse(file.filename().native())) scene[0].volume->remove(file);
    }
    restart_with(scene, 1, {1});
    expect_demand_for_secret(scene);
  });
}

TEST(NewSecret, IsNotDemandedAfterAPowerLossBetweenTheMarksOfAReleaseThatNotedNoMeetings) {
  Scene::play_without_witness(2, 1, [](Scene& scene) {
    restart_with(scene, 1);
    scene.advance();
    restart_with(scene, 1);
    while (!has_mark(scene, 0) && !has_mark(scene, 1)) scene.wait(10us);
    for (const Machine machine : {0, 1})
      scene[machine].volume->find(Path(run_folder) / "checkpoints")->sync();  // as that did for its probe
    switch_all_off(scene);
    for (const Machine machine : {0, 1}) {
      for (const Path& file : scene[machine].volume->files_in(Path(run_folder) / "record")) {
        if (file.extension() == ".joined") scene[machine].volume->remove(file);
      }
    }
    restart_with(scene, 1);
    EXPECT_TRUE(is_admitted(scene));
  });
}

/// Of two machines, one comes back empty. No disk shows that the other was replaced, so it joins.
void expect_stopped_by_the_witness(Scene& scene, const Past& past) {
  const Machine machine = past.sleeper.machine;
  reboot_neighbours(scene, machine);
  const Epoch last = past.sleeper.leader().started_in;
  scene.wake(past.sleeper);
  scene.wait(peer_timeout * 3 / 4);
  EXPECT_EQ(past.sleeper.leader().started_in, last);
  for (const Process* process : {&past.sleeper.leader(), &scene[1 - machine].leader()}) {
    EXPECT_EQ(process->exit_status, 3);
    EXPECT_THAT(process->failure, HasSubstr("has gone on without these processes"));
  }
  scene.launch(scene[1 - machine]);
}

TEST(Sleeper, ThatNoDiskBetraysIsStoppedByTheWitness) {
  for (const Machine machine : {0, 1}) {
    Scene::play(2, 2, [machine](Scene& scene) {
      const Past past = replace_and_go_on(scene, machine);
      scene.switch_off(scene[machine]);
      expect_stopped_by_the_witness(scene, past);
      expect_successor_restores(scene, machine, past.saved);
    });
  }
}

TEST(Sleeper, ThatHadReturnedFromItsRunIsStoppedToo) {
  Scene::play(2, 1, [](Scene& scene) {
    scene.advance();
    Box& sleeper = scene[1];
    scene.on_stage = [](Process& process, Stage stage) { process.pauses += stage == Stage::leave ? 1 : 0; };
    scene[0].leader().is_asked_to_stop = true;
    while (sleeper.leader().is_running() || scene[0].leader().is_running()) scene.wait(1ms);
    scene.reboot(scene[0]);
    scene.replace(1);
    scene.wake(sleeper);  // from one of its two pauses
    scene.advance();
    const Step saved = scene.advance();
    scene.switch_off(scene[1]);
    expect_stopped_by_the_witness(scene, {sleeper, saved});
    expect_successor_restores(scene, 1, saved);
  });
}

TEST(Sleeper, ThatWasStoppedDoesNotMakeItsLivingSuccessorGiveWay) {
  for (const Machine machine : {0, 1}) {
    Scene::play(2, 2, [=](Scene& scene) {
      const Past past = replace_and_go_on(scene, machine);
      scene.pause(scene[machine]);
      expect_stopped_by_the_witness(scene, past);
      scene.wake(scene[machine]);
      EXPECT_GE(scene.await_start(scene[machine]), past.saved);
      scene.advance();
    });
  }
}

TEST(Sleeper, IsTurnedAwayThoughItsProcessesAreNew) {
  Scene::play(3, 1, [](Scene& scene) {
    const Past past = replace_and_go_on(scene, 1);
    scene.switch_off(scene[1]);
    reboot_neighbours(scene, 1);
    scene.restart(past.sleeper, 0);
    scene.wait(3s);
    EXPECT_THAT(past.sleeper.leader().failure, HasSubstr("taken over rank"));
    expect_successor_restores(scene, 1, past.saved);
  });
}

TEST(Sleeper, DoesNotPassAnOldFailureToALaterJob) {
  for (const Duration pause : {0ms, 2500ms}) {
    Scene::play(3, 1, [pause](Scene& scene) {
      const Step saved = scene.advance();
      for (const Machine machine : {1, 2}) scene.switch_off(scene[machine]);
      scene.wait(300ms);
      scene.on_stage = [&survivor = scene[0].leader()](Process& process, Stage stage) {
        if (&process == &survivor && stage == Stage::rollback) process.fails_next_write = true;
      };
      scene.launch(scene[1]);
      scene.wait(1s);
      ASSERT_THAT(scene[0].leader().failure, HasSubstr("a simulated failure"));
      ASSERT_EQ(scene[1].leader().failure, "");  // it has heard, and ignores it
      Box& sleeper = scene.replace(1);
      for (const Machine machine : {0, 1}) scene.switch_off(scene[machine]);
      scene.wait(pause);
      scene.launch(scene[2]);
      scene.wait(2500ms - pause);
      scene.wake(sleeper);
      scene.wait(2s);
      scene.launch(scene[0]);
      expect_successor_restores(scene, 1, saved);
    });
  }
}

TEST(Sleeper, DoesNotPassAnOldFailureToALaterJobHoweverLateItsSuccessorIs) {
  for (const Duration late : {0s, 3s, 7s}) {
    Scene::play(3, 1, [late](Scene& scene) {
      const Step saved = scene.advance();
      scene.pause(scene[1]);
      scene.wait(peer_timeout + 4s);
      ASSERT_THAT(scene[0].leader().failure, HasSubstr("no answer"));
      Box& sleeper = scene[1];
      for (const Machine machine : {0, 2}) scene.launch(scene[machine]);
      scene.wait(300ms);
      scene.wake(sleeper);
      scene.wait(late + 100ms);
      ASSERT_THAT(sleeper.leader().failure, HasSubstr("no answer"));
      scene.replace(1);
      EXPECT_GE(scene.await_start(scene[1]), saved);
      scene.advance();
    });
  }
}

TEST(Sleeper, DoesNotPassAFailureAtTheStartToAJobThatFollowsAtOnce) {
  Scene::play(3, 1, [](Scene& scene) {
    const Step saved = scene.advance();
    for (const Machine machine : {0, 1, 2}) scene.switch_off(scene[machine]);
    scene.wait(100ms);
    for (const Machine machine : {0, 1}) scene.launch(scene[machine]);
    scene[0].leader().fails_next_write = true;
    scene.wait(200ms);
    ASSERT_THAT(scene[0].leader().failure, HasSubstr("a simulated failure"));
    Box& sleeper = scene.replace(1);
    for (const Machine machine : {0, 1}) scene.switch_off(scene[machine]);
    scene.launch(scene[2]);
    scene.wake(sleeper);
    scene.wait(1500ms);
    scene.launch(scene[0]);
    expect_successor_restores(scene, 1, saved);
  });
}

TEST(Survivor, GoesOnBesideAnEmptyDisk) {
  for (const Machine machines : {2, 3}) {
    Scene::play(machines, 2, [](Scene& scene) {
      const Step saved = scene.advance();
      reboot_neighbours(scene, 0);
      EXPECT_GE(scene.await_start(scene[1]), saved);
      scene.reboot(scene[1]);
      scene.await_start(scene[1]);
      EXPECT_EQ(scene[1].leader().notices, "");
    });
  }
}

TEST(Survivor, GoesOnBesideAnEmptyDiskAndDoubtsOnlyIfNoOtherDiskAgrees) {
  for (const Machine machines : {2, 3}) {
    Scene::play_without_witness(machines, 2, [machines](Scene& scene) {
      const Step saved = scene.advance();
      reboot_neighbours(scene, 0);
      EXPECT_GE(scene.await_start(scene[1]), saved);
      const auto doubts = testing::Matches(HasSubstr("only the disk of m0 knows how far the run was saved"));
      EXPECT_EQ(doubts(scene[1].leader().notices), machines == 2);
      scene.reboot(scene[1]);
      scene.await_start(scene[1]);
      EXPECT_FALSE(doubts(scene[1].leader().notices));
    });
  }
}

TEST(Survivor, SaysWhatIsLostThoughNoDiskDoes) {
  Scene::play(1, 2, [](Scene& scene) {
    scene.advance();
    scene[0].leader().kill(false);
    scene.wait(100ms);
    Scene::empty_disk(scene[0]);
    scene.restart(scene[0], 0);
    EXPECT_EQ(scene.await_start(scene[0]), 0U);
    EXPECT_THAT(scene[0].leader().notices,
                HasSubstr(fmt::format("step {} is lost", scene[0].processes[1]->saved_step)));
  });
}

TEST(Survivor, ThatHadReturnedFromItsRunRemembersItsSaveThroughABrokenRecovery) {
  Scene::play(1, 2, [](Scene& scene) {
    scene.advance();
    Process& leader = scene[0].leader();
    const auto hold_at = [&](Stage wanted) {
      scene.on_stage = [wanted](Process& process, Stage stage) { process.pauses += stage == wanted ? 1 : 0; };
      scene.wait(1s);
      scene.on_stage = [](Process&, Stage) {};
      scene[0].processes[1]->kill(false);
    };
    const auto go_on = [&] {
      scene.wake(scene[0]);
      scene.restart(scene[0], 1);
    };
    leader.is_asked_to_stop = true;
    hold_at(Stage::leave);
    const Step saved = leader.saved_step;
    go_on();
    hold_at(Stage::connect);
    Scene::empty_disk(scene[0]);
    go_on();
    scene.wait(1s);
    EXPECT_THAT(leader.notices, HasSubstr(fmt::format("step {} is lost", saved)));
  });
}

}  // namespace
}  // namespace spikemux::simulation
