"""A disk that was put back from a snapshot, with its inodes and times, makes no majority."""

import json
import os
import shutil
import signal
import sys
import time
from pathlib import Path

import pytest
from cluster import Cluster, signal_all
from lab import send, until

EVICT = ("--evict-after", 2)


def take_snapshot(lab, folder):
    shutil.copytree(lab.path / folder, lab.path / "snapshot", copy_function=os.link)


def put_back(lab, folder):
    def link_anew(source, target):
        os.link(source, target)
        os.utime(target)  # a snapshot would not show that the file was replaced

    for entry in (lab.path / folder).iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    shutil.copytree(lab.path / "snapshot", lab.path / folder, copy_function=link_anew, dirs_exist_ok=True)


def notes_of(lab, cluster, machine):
    """What the machine has in memory of its newest history file."""
    history = lab.path / cluster.folders[machine] / f"generation-{machine}.json"
    identity = int(json.loads(history.read_text())["file"], 16).to_bytes(8, sys.byteorder)
    for witness in Path("/dev/shm").glob("spikemux-vote-*"):
        try:
            if identity in witness.read_bytes():
                yield witness
        except (FileNotFoundError, PermissionError):  # another run's
            continue


def noted_save(lab, cluster, machine):
    notes = notes_of(lab, cluster, machine)
    return max((int.from_bytes(note.read_bytes()[16:24], sys.byteorder) for note in notes), default=0)


def reboot(lab, cluster, machines):
    for machine in machines:
        for note in notes_of(lab, cluster, machine):
            note.unlink()


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_a_snapshot_from_before_an_eviction_makes_no_majority(lab, is_rebooted):
    cluster = Cluster(lab, 3)
    cluster.stop(cluster.start_endless(3, *EVICT))
    take_snapshot(lab, "disk1")
    runs = [cluster.resume(machine) for machine in (0, 1)]
    runs[1].when_saved_again()
    cluster.stop(runs)
    reboot(lab, cluster, [1] * is_rebooted)
    put_back(lab, "disk1")
    runs = [cluster.resume(machine, "--timeout", 1) for machine in (1, 2)]
    until(lambda: runs[0].process.poll() or "going on" in runs[0].log, "an outcome")
    assert runs[0].process.poll() == 3 and "may be an old one" in runs[0].log
    assert runs[1].end() == 3
    cluster.finish("--timeout", 300)


def test_a_majority_goes_on_after_a_reboot_if_no_old_disk_could_mislead_it(lab):
    cluster = Cluster(lab, 4)
    assert [run.end() for run in [cluster.run(machine, *EVICT) for machine in cluster.all]] == [0] * 4
    reboot(lab, cluster, cluster.all)
    runs = [cluster.resume(machine, "--duration", 300) for machine in cluster.all[:-1]]
    assert [run.end() for run in runs] == [0] * len(runs)
    lab.check()


def test_a_rebooted_machine_counts_in_full_once_it_has_joined(lab):
    cluster = Cluster(lab, 3)
    cluster.stop(cluster.start_endless(3, *EVICT))
    reboot(lab, cluster, cluster.all)
    runs = [cluster.resume(machine) for machine in cluster.all]
    runs[0].when_saved_again()
    runs[2].crash()
    runs[0].when_logged("going on without")


def test_a_snapshot_from_before_a_recovery_vouches_for_no_sleeper(lab):
    """That recovery may have been with the sleeper's successor."""
    cluster = Cluster(lab, 2)
    first, sleeper = cluster.start_endless(2)
    signal_all(first, signal.SIGSTOP)
    take_snapshot(lab, "run")
    signal_all(first, signal.SIGCONT)
    (rank,) = sleeper.status()["pids"]
    send([rank], signal.SIGKILL)
    sleeper.when(lambda status: status["pids"] not in ([], [rank]), "a new rank")
    for _ in range(2):
        sleeper.when_saved_again()
    first.crash()
    signal_all(sleeper, signal.SIGSTOP)
    put_back(lab, "run")
    time.sleep(1.5)
    signal_all(sleeper, signal.SIGCONT)
    first = cluster.resume(0)
    until(lambda: sleeper.process.poll() or "going on from" in first.log, "an outcome")
    assert sleeper.process.poll() == 3 and "cannot tell whether it was replaced" in sleeper.log


def test_an_old_disk_takes_shares_for_the_present_number_of_processes(lab):
    cluster = Cluster(lab, 2)
    assert [run.end() for run in [cluster.run(machine, "--processes", 2) for machine in cluster.all]] == [
        0,
        0,
    ]
    take_snapshot(lab, "disk1")
    cluster.finish("--processes", 3)
    put_back(lab, "disk1")
    cluster.finish("--shares", "1,2,1", "--timeout", 10)


def test_a_first_disk_from_an_earlier_try_is_the_one_that_leaves(lab):
    cluster = Cluster(lab, 3)
    assert [run.end() for run in [cluster.run(machine) for machine in cluster.all]] == [0] * 3
    (lab.path / "run").rename(lab.path / "old")
    for folder in cluster.folders[1:]:
        shutil.rmtree(lab.path / folder)
    assert [run.end() for run in [cluster.run(machine) for machine in cluster.all]] == [0] * 3
    cluster.folders[0] = "old"
    runs = [cluster.resume(machine, "--duration", 300, *EVICT, "--timeout", 20) for machine in cluster.all]
    assert [run.end() for run in runs[1:]] == [0, 0]
    assert runs[0].end() in (2, 3)  # or it came too late to hear anybody


def test_what_an_eviction_has_left_goes_on_after_a_reboot_and_the_loss_of_a_disk(lab):
    cluster = Cluster(lab, 3)
    assert [run.end() for run in [cluster.run(each, "--duration", 50) for each in cluster.all]] == [0] * 3
    runs = [cluster.resume(each, "--duration", 100, *EVICT) for each in (0, 1)]
    assert [run.end() for run in runs] == [0, 0]
    reboot(lab, cluster, [0, 1])
    shutil.rmtree(lab.path / "disk1")
    runs = [cluster.resume(each, "--duration", 150) for each in (0, 1)]
    assert [run.end() for run in runs] == [0, 0] and lab.report()["first_step"] == 1000
    lab.check()
