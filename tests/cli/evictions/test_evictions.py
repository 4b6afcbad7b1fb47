"""--evict-after, and resuming without a machine: the others go on from the copies."""

import re
import shutil
import signal

import pytest
from cluster import Cluster, signal_all
from lab import Command, Lab, send

EVICT = ("--evict-after", 2)


def pause(run: Command, number: int = signal.SIGSTOP) -> None:
    send([run.pid, *run.children()], number)


def go_on(runs: list[Command], times: int = 1) -> None:
    """Every look at the status also checks that the saved step never goes back."""
    for run in runs:
        run.when(lambda _, run=run: run.log.count("going on without") == times, "an eviction")
        run.when_saved_again()


def finish(lab: Lab, cluster: Cluster, machines: list[int]) -> None:
    _, duration = lab.soon(cluster.folders[machines[0]])
    cluster.only(machines).resume_until(duration)
    assert lab.report(cluster.folders[machines[0]])["layout"]["hosts"] == len(machines)
    for false_alarm in ("is lost", "is damaged", "another run"):
        assert not any(false_alarm in command.log for command in lab.commands)
    lab.check(cluster.folders[machines[0]])


def test_the_first_machine_and_then_the_next_are_lost_for_good(lab: Lab) -> None:
    cluster = Cluster(lab, 4)
    runs = cluster.start_endless(6, *EVICT, "--shares", "1,2,1,1,3,1")
    for lost in (0, 1):
        runs[lost].crash()
        shutil.rmtree(lab.path / cluster.folders[lost])
        go_on(runs[lost + 1 :], times=lost + 1)
    runs[2].crash()
    runs[2] = cluster.resume(2)
    runs[3].when_saved_again()
    cluster.stop(runs[2:])
    finish(lab, cluster, [2, 3])


@pytest.mark.parametrize("shared_folder", [False, True])
def test_an_evicted_machine_wakes_and_is_later_taken_back(lab: Lab, shared_folder: bool) -> None:
    cluster = Cluster(lab, 3, shared_folder)
    runs = cluster.start_endless(5, *EVICT)
    pause(runs[1])
    go_on([runs[0], runs[2]])
    pause(runs[1], signal.SIGCONT)
    assert runs[1].end() == 3 and "was evicted" in runs[1].log
    go_on([runs[0], runs[2]])
    cluster.stop([runs[0], runs[2]])
    assert lab.report()["recoveries"] == 1
    finish(lab, cluster, [0, 1, 2])


def test_a_machine_whose_ranks_hang_is_evicted(lab: Lab) -> None:
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3, *EVICT)
    send(runs[0].status()["pids"], signal.SIGSTOP)
    runs[1].when_waiting_for([0])
    runs[1].process.send_signal(signal.SIGUSR1)
    assert [run.end() for run in runs] == [3, 3, 3]
    assert "was evicted" in runs[0].log and lab.report("disk1")["state"] == "stopped"
    finish(lab, cluster, [1, 2])


@pytest.mark.parametrize("shared_folder", [False, True])
@pytest.mark.parametrize("lost", [(0, 1), (2, 3)])
def test_one_rack_goes_on_without_the_other_which_then_cannot(lab: Lab, lost, shared_folder: bool) -> None:
    cluster = Cluster(lab, 4, shared_folder)
    runs = cluster.start_endless(4, *EVICT, "--timeout", 20)
    staying = [each for each in cluster.all if each not in lost]
    saved = runs[staying[0]].status()["last_saved_step"]
    for each in lost:
        pause(runs[each])
    runs[staying[0]].when_logged("spikemux: going on without")
    runs[staying[0]].when_saved_again()
    assert int(re.findall(r"going on from step (\d+)", runs[staying[0]].log)[0]) >= saved
    cluster.stop([runs[each] for each in staying])
    for each in lost:
        signal_all(runs[each], signal.SIGCONT)
    for each in lost:
        assert runs[each].end() == 3 and "going on" not in runs[each].log
        assert "has gone on without these processes" in runs[each].log
    cluster.finish("--timeout", 300, at_least=lab.status(cluster.folders[staying[0]])["last_saved_step"])


def test_a_half_that_lacks_some_state_waits_for_the_other(lab: Lab) -> None:
    cluster = Cluster(lab, 6)
    runs = cluster.start_endless(6, *EVICT)
    holders = (1, 4, 5)  # of machine 1's part
    for lost in holders:
        pause(runs[lost])
    runs[0].when_logged("cannot give up on")
    assert "cannot be loaded without the machines" in runs[0].log
    for lost in holders:
        signal_all(runs[lost], signal.SIGCONT)
    runs[0].when_logged("going on from")
    runs[0].when_saved_again()
    cluster.stop(runs)
    assert not any("going on without" in run.log for run in runs)
    cluster.finish()


def test_no_saved_step_is_given_up_when_all_copies_are_missing(lab: Lab) -> None:
    cluster = Cluster(lab, 7)
    runs = cluster.start_endless(7, *EVICT)
    holders = (1, 4, 5)  # of machine 1's part
    for lost in holders:
        pause(runs[lost])
    for each in (0, 2, 3, 6):
        assert runs[each].end() == 3 and "cannot be loaded without the machines" in runs[each].log
    for lost in holders:
        runs[lost].crash()
    cluster.finish()


@pytest.mark.parametrize("machines, staying", [(4, [1, 3]), (6, [1, 2, 3, 4])])
def test_fewer_machines_resume_from_the_copies(lab: Lab, machines: int, staying: list[int]) -> None:
    cluster = Cluster(lab, machines)
    cluster.stop(cluster.start_endless(machines))
    saved = lab.report()["last_saved_step"]
    fewer = Cluster(lab, len(staying))
    fewer.folders = [cluster.folders[each] for each in staying]
    finish(lab, fewer, [*fewer.all])
    assert lab.report("disk1")["first_step"] == saved


def test_two_holders_of_a_part_may_leave_after_an_eviction(lab: Lab) -> None:
    cluster = Cluster(lab, 5)
    runs = cluster.start_endless(5, *EVICT)
    runs.pop(2).crash()
    go_on(runs)
    cluster.stop(runs)
    saved = lab.report()["last_saved_step"]
    copy = min(lab.path.glob(f"*/checkpoints/step{saved:010}-*/copy1.state"))
    holder = cluster.folders.index(copy.parents[2].name)
    finish(lab, cluster, [each for each in cluster.all if each not in (1, holder)])
    assert lab.report()["first_step"] == saved


@pytest.mark.parametrize("remedy", ["copy", "accept"])
def test_a_list_that_loses_the_last_save_is_refused_also_after_an_eviction(lab: Lab, remedy: str) -> None:
    cluster = Cluster(lab, 6)
    runs = cluster.start_endless(6, *EVICT)
    runs.pop(2).crash()
    go_on(runs)
    cluster.stop(runs)
    saved = lab.report()["last_saved_step"]
    copy, other = sorted(lab.path.glob(f"*/checkpoints/step{saved:010}-*/copy1.state"))
    holder, third = (cluster.folders.index(each.parents[2].name) for each in (copy, other))
    fewer = Cluster(lab, 3)
    fewer.folders = [folder for each, folder in enumerate(cluster.folders) if each not in (1, holder, third)]
    for _ in range(2):
        for run in [fewer.resume(each, *lab.soon("run")) for each in fewer.all]:
            assert run.end() == 2
        assert f"{cluster.ports[1]} or 127.0.0.1:{cluster.ports[holder]};" in lab.commands[-3].log
        assert lab.status()["last_saved_step"] == saved
    if remedy == "copy":
        lab.call("gather", fewer.folders[2], copy.parents[2])
        finish(lab, fewer, [0, 1, 2])
        assert lab.report()["first_step"] == saved
    else:
        end = lab.soon("run")
        for run in [fewer.resume(each, *end, "--accept-lost-steps") for each in fewer.all]:
            assert run.end() == 0
        assert lab.report()["first_step"] < saved
        lab.check()
