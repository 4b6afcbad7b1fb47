"""A waiting machine goes on by itself with those that come back, unless it was replaced."""

import re
import shutil
import signal
import time

import pytest
from cluster import Cluster, kill_all, signal_all
from disk_faults import put_back, take_snapshot
from lab import until
from witnesses import begin, first_step_of, waiting_resume

NOTICED_PAUSE = 0.4
GONE_ON = "gone on without these processes|as its witness"


def users_of(cluster, folder):
    return [machine for machine in cluster.all if cluster.folders[machine] == folder]


def save_with_successors(lab, cluster):
    """The users of `run` work with new machines, out of the others' reach. Then all crash."""
    elsewhere = Cluster(lab, len(cluster.all))
    elsewhere.folders = ["run" if folder == "run" else f"new-{folder}" for folder in cluster.folders]
    if "c" in cluster.folders:  # two empty disks would be one too many
        shutil.copytree(lab.path / "c", lab.path / "new-c")
    runs = [elsewhere.resume(machine) for machine in elsewhere.all]
    runs[-1].when_saved_again()
    saved = runs[-1].when_saved_again()["last_saved_step"]
    kill_all(runs)
    return elsewhere, saved


@pytest.mark.parametrize(
    ("disks", "away", "fate"),
    [
        ("ab", "cut off", "lost"),
        ("ab", "cut off", "snapshot"),
        ("ab", "paused", "snapshot"),
        ("aab", "paused", "lost"),
        ("aab", "cut off", "backup"),
        ("abb", "paused", "lost"),
        ("ababb", "cut off", "lost"),
        ("abc", "paused", "lost"),
        ("ab", "paused in its start", "lost"),
        ("abb", "paused in its start", "snapshot"),
        ("abc", "paused in its start", "lost"),
    ],
)
def test_a_replaced_machine_takes_no_saved_step_back(lab, disks, away, fate):
    cluster, runs = begin(lab, disks)
    others = [machine for machine in cluster.all if cluster.folders[machine] != "run"]
    replaced = [runs[machine] for machine in others]
    if "start" in away:
        cluster.stop(runs)
        replaced = [waiting_resume(cluster, machine) for machine in others]
    for run in replaced * (away != "cut off"):
        signal_all(run, signal.SIGSTOP)
    time.sleep(NOTICED_PAUSE)
    kill_all([runs[machine] for machine in users_of(cluster, "run")])
    take_snapshot(lab, "run")
    shutil.copytree(lab.path / "run", lab.path / "backup")
    elsewhere, saved = save_with_successors(lab, cluster)
    put_back(lab, "run") if fate == "snapshot" else shutil.rmtree(lab.path / "run")
    if fate == "backup":
        (lab.path / "backup").rename(lab.path / "run")

    again = [cluster.resume(machine) for machine in users_of(cluster, "run")]
    for run in replaced:
        signal_all(run, signal.SIGCONT)
    until(lambda: any(run.process.poll() for run in replaced) or "going on" in again[0].log, "an outcome")
    assert not any("going on" in run.log for run in again)
    assert any(run.process.poll() and re.search(GONE_ON, run.log) for run in replaced)
    kill_all(again + replaced)
    elsewhere.finish(at_least=saved)


@pytest.mark.parametrize(
    ("disks", "paused", "lost"),
    [("ab", 0, ""), ("ab", 1, ""), ("aa", 0, ""), ("abc", 0, "c"), ("ab", 0, "b")],
)
def test_a_pause_in_the_start_needs_no_word(lab, disks, paused, lost):
    cluster, runs = begin(lab, disks)
    cluster.stop(runs)
    saved = lab.status()["last_saved_step"]
    if lost:
        shutil.rmtree(lab.path / lost)
    early = waiting_resume(cluster, paused)
    signal_all(early, signal.SIGSTOP)
    time.sleep(NOTICED_PAUSE)
    signal_all(early, signal.SIGCONT)
    runs = [early if machine == paused else cluster.resume(machine) for machine in cluster.all]
    assert first_step_of(runs[0]) >= saved
    cluster.stop(runs)
    cluster.finish()


def test_nor_does_a_pause_in_a_start_with_a_longer_list(lab):
    cluster = Cluster(lab, 4)
    cluster.only(range(3)).run_until(30)
    early = [cluster.resume(machine, "--duration", 60) for machine in range(3)]
    early[1].when_logged("waiting for")
    signal_all(early[1], signal.SIGSTOP)
    time.sleep(2 * NOTICED_PAUSE)
    signal_all(early[1], signal.SIGCONT)
    cluster.resume(3, "--duration", 60)
    assert [run.end() for run in early] == [0] * 3


@pytest.mark.parametrize(
    ("disks", "crashed", "is_lost"),
    [
        ("ab", [0], False),
        ("ab", [0], True),
        ("ab", [1], True),
        ("abcd", [0, 1], True),
        ("aa", [1], False),
        ("aab", [0, 1], False),
        ("aab", [2], False),
        ("abc", [0], True),
        ("abc", [2], True),
        ("aabbc", [0, 1], True),
        ("abcdef", [3], True),
    ],
)
def test_a_crash_and_lost_disks_need_no_word(lab, disks, crashed, is_lost):
    cluster, runs = begin(lab, disks)
    folder = cluster.folders[crashed[0]]
    saved = lab.status(folder)["last_saved_step"]
    kill_all([runs[machine] for machine in crashed])
    for each in {cluster.folders[machine] for machine in crashed} if is_lost else ():
        shutil.rmtree(lab.path / each)
    for machine in crashed:
        runs[machine] = cluster.resume(machine)
    assert first_step_of(runs[crashed[0]]) >= saved
    runs[crashed[0]].when_saved_again()
    cluster.stop(runs)
    cluster.finish()


def test_the_machines_of_one_disk_do_not_evict_the_only_other_disk_unasked(lab):
    cluster, (first, *replaced) = begin(lab, "abb", "--evict-after", 2, "--timeout", 12)
    for run in replaced:
        signal_all(run, signal.SIGSTOP)
    kill_all([first])
    elsewhere, saved = save_with_successors(lab, cluster)
    for run in replaced:
        signal_all(run, signal.SIGCONT)
    until(lambda: replaced[0].process.poll() or "going on" in replaced[0].log, "an outcome")
    assert "going on" not in replaced[0].log
    assert [run.end() for run in replaced] == [3, 3] and "to go on: " in replaced[0].log
    elsewhere.finish("--timeout", 300, at_least=saved)
