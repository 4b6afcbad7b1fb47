"""A disk that was put back from a snapshot, with its inodes and times, vouches for nobody."""

import contextlib
import json
import os
import shutil
import signal
import time
from pathlib import Path

from cluster import Cluster, signal_all
from lab import send, until

EVICT = ("--evict-after", 2)


def take_snapshot(lab, folder, name="snapshot"):
    shutil.copytree(lab.path / folder, lab.path / name, copy_function=os.link)


def put_back(lab, folder, name="snapshot"):
    """The folder, its `record` and all files keep their inodes."""
    record = lab.path / folder / "record"
    for entry in {*record.parent.iterdir(), *record.iterdir()} - {record}:
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    shutil.copytree(lab.path / name, lab.path / folder, copy_function=os.link, dirs_exist_ok=True)


def note_of_place(lab, cluster, machine):
    run = json.loads((lab.path / cluster.folders[machine] / "run.json").read_text())["run"]
    notes = Path("/dev/shm").glob(f"spikemux-vote-{run}-{machine}-*")
    return max(notes, key=lambda note: note.stat().st_mtime_ns)


def notes_of(lab, cluster, machine):
    """The note of its folder has the same content, which includes the time."""
    content = note_of_place(lab, cluster, machine).read_bytes()
    for note in Path("/dev/shm").glob("spikemux-vote-*"):
        with contextlib.suppress(FileNotFoundError, PermissionError):  # another run's
            if note.read_bytes() == content:
                yield note


def forget_barred_secrets(lab, folder):
    """On all machines, since a note's name does not show its folder."""
    run = json.loads((lab.path / folder / "run.json").read_text())["run"]
    for note in Path("/dev/shm").glob(f"spikemux-vote-{run}-barred-*"):
        note.unlink()


def forget_last_save(lab, cluster, machine):
    """That note is named after the meeting's. The fourth number there is the folder's identity."""
    identity = note_of_place(lab, cluster, machine).read_bytes()[24:32]
    for note in Path("/dev/shm").glob("spikemux-vote-*-saved-*"):
        with contextlib.suppress(FileNotFoundError, PermissionError):  # another run's
            if note.with_name(note.name.replace("saved-", "")).read_bytes()[24:32] == identity:
                note.unlink()


def reboot(lab, cluster, machines):
    for machine in machines:
        forget_barred_secrets(lab, cluster.folders[machine])
        forget_last_save(lab, cluster, machine)
        for note in notes_of(lab, cluster, machine):
            note.unlink()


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
    cluster.renew_secret()
    cluster.finish("--shares", "1,2,1", "--timeout", 10)


def test_a_first_disk_from_an_earlier_try_is_the_one_that_leaves(lab):
    cluster = Cluster(lab, 3)
    assert [run.end() for run in [cluster.run(machine) for machine in cluster.all]] == [0] * 3
    (lab.path / "run").rename(lab.path / "old")
    for folder in cluster.folders[1:]:
        shutil.rmtree(lab.path / folder)
    assert [run.end() for run in [cluster.run(machine) for machine in cluster.all]] == [0] * 3
    cluster.folders[0] = "old"
    runs = [cluster.resume(machine, "--duration", 300) for machine in cluster.all]
    assert runs[0].end() == 2
    cluster.folders[0] = "run"
    runs[0] = cluster.resume(0, "--duration", 300)
    assert [run.end() for run in runs] == [0] * 3


def test_a_shorter_list_goes_on_after_a_reboot_and_the_loss_of_a_disk(lab):
    pair = Cluster(lab, 3).run_until(50).only([0, 1])
    pair.resume_until(100)
    reboot(lab, pair, pair.all)
    shutil.rmtree(lab.path / "disk1")
    pair.renew_secret()
    pair.resume_until(150)
    assert lab.report()["first_step"] == 1000
    lab.check()
