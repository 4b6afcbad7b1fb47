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

void restart_all(Scene& scene, std::initializer_list<Machine> emptied = {}) {
  switch_all_off(scene);
  for (const Machine machine : emptied) Scene::empty_disk(scene[machine]);
  for (Machine machine = 0; machine < scene.machines().count(); ++machine) scene.launch(scene[machine]);
}

TEST(Replacement, OfARackNeedsNoWord) {
  Scene::play(4, 1, [](Scene& scene) {
    scene.advance();
    const Step saved = scene.advance();
    restart_all(scene, {0, 1});
    EXPECT_GE(scene.await_start(scene[0]), saved);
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
