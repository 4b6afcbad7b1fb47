"""Machines that may have been evicted take no saved step back."""

import contextlib
import functools
import shutil
import signal

import pytest
from cluster import Cable, Cluster, kill_all, signal_all, with_shorter_list
from commands import ends
from disk_faults import put_back, take_snapshot
from evicting import EVICT, evict
from lab import ENDLESS, send, until
from trees import snapshot
from witnesses import crash_after_saves, expect_kept_steps, resume_all

BEHIND = "has gone on without the folders that are here"


def begin(lab, disks, *options):
    """Each letter is a machine's disk. Nothing is saved before the stop, so no side lacks a part."""
    cluster = Cluster(lab, len(disks))
    cluster.folders = ["run" if disk == disks[0] else disk for disk in disks]
    layout = ("--threads", 1, "--shares", "equal", "--checkpoint-every", ENDLESS[1])
    runs = [cluster.run(machine, *ENDLESS, *layout, *options) for machine in cluster.all]
    for run in runs:
        run.when(lambda status: status["state"] == "running" and status["done_step"] > 100, "the simulation")
    return cluster, runs


def test_the_list_that_evicted_machines_print_takes_no_saved_step_back(lab):
    cluster, runs = begin(lab, "abcde", *EVICT)
    evict(runs, [0, 1])
    cluster.stop(runs[2:])
    saved = lab.status("e")["last_saved_step"]
    waiting = [cluster.resume(machine, "--timeout", 8 + 3 * machine) for machine in (0, 1)]
    assert ends(waiting) == [3, 3]
    before = snapshot(lab.path / "run", leave_out=["status"])
    shorter = [with_shorter_list(run, "--duration", 1, "--timeout", 300) for run in waiting]
    assert ends(shorter) == [2, 2]
    assert all("saved up to step" in run.log and "--accept-lost-steps" in run.log for run in shorter)
    assert snapshot(lab.path / "run", leave_out=["status"]) == before
    cluster.finish(at_least=saved)


def test_a_majority_of_the_list_may_be_a_minority_of_the_last_generation(lab):
    cluster, runs = begin(lab, "abcde", *EVICT)
    evict(runs, [0, 1])
    evict(runs, [2])
    cluster.stop(runs[3:])
    evicted = cluster.only([0, 1, 2])
    assert ends([evicted.resume(machine, "--duration", 20) for machine in evicted.all]) == [2] * 3
    evicted.resume_until(20, "--accept-lost-steps")
    lab.check()


@pytest.mark.parametrize(
    ("disks", "options", "staying"),
    [
        ("abc", (), [0]),
        ("aaa", EVICT, [0]),
        ("abb", EVICT, [0]),
        ("abcd", EVICT, [0, 1]),
        ("abccc", EVICT, [0, 1]),
    ],
)
def test_no_word_is_needed_if_the_others_have_saved_nothing(lab, disks, options, staying):
    cluster, runs = begin(lab, disks, *options)
    kill_all(runs)
    cluster.only(staying).resume_until(20)
    lab.check()


def test_one_lost_disk_of_three_needs_no_word_even_if_it_had_a_majority(lab):
    cluster, runs = begin(lab, "abccc", "--evict-after", 100)
    kill_all(runs[2:])
    shutil.rmtree(lab.path / "c")
    runs[2:] = [cluster.resume(machine) for machine in (2, 3, 4)]
    runs[-1].when(lambda status: status["state"] == "running" and status["done_step"] > 100, "the simulation")
    cluster.stop(runs)
    cluster.finish()


def expect_refusal(cluster, words="--accept-lost-steps"):
    runs = [cluster.resume(machine) for machine in cluster.all]
    until(
        lambda: runs[0].process.poll() or "going on from" in runs[0].log or is_simulating(runs[0]),
        "an outcome",
    )
    assert runs[0].process.poll() and ends(runs) == [2] * len(runs) and words in runs[0].log


def is_simulating(run):
    status = run.lab.status(run.folder)
    return status and status["state"] == "running" and status["done_step"] > 100


@pytest.mark.parametrize("first_disks", ["abcd", "abc"])
def test_an_old_folder_does_not_stand_for_a_replaced_machine(lab, first_disks):
    """It is that of a machine that has left the list, or a backup."""
    cluster, runs = begin(lab, first_disks, "--evict-after", 100)
    cluster.stop(runs)
    shutil.copytree(lab.path / first_disks[-1], lab.path / "old")
    three = cluster.only([0, 1, 2])
    runs = [three.resume(machine, "--processes", 3, "--checkpoint-every", 30) for machine in three.all]
    for run in runs * 2:
        run.when_saved_again()
    kill_all(runs)
    three.folders = ["run", "empty", "old"]
    expect_refusal(three)


@pytest.mark.parametrize("options", [("--evict-after", 100), ()])
def test_a_successor_that_has_not_joined_does_not_go_on_alone(lab, options):
    cluster, runs = begin(lab, "abc", *options)
    for folder in cluster.folders[:2]:
        send(lab.status(folder)["pids"], signal.SIGSTOP)
    kill_all(runs[2:])
    shutil.rmtree(lab.path / "c")
    successor = cluster.resume(2)
    when_ranks_start([successor])
    kill_all([successor])
    expect_refusal(cluster.only([2]), BEHIND)


def when_ranks_start(runs):
    for run in runs:
        run.when(lambda status: status["pids"], "its rank")


def test_a_resume_that_fails_does_not_forget_an_eviction(lab):
    cluster, runs = begin(lab, "abcd", *EVICT)
    for victim in (3, 2):
        evict([runs[victim], runs[0]], [0])
    cluster.stop(runs[:2])
    Cable(cluster, lambda offset, position, data: data if offset == 0 else b"")
    runs = [cluster.resume(machine) for machine in cluster.all]
    when_ranks_start(runs)
    kill_all(runs)
    expect_refusal(cluster.only([2, 3]))


def test_images_of_two_disks_take_no_step_back_once_the_third_is_lost(lab):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3)
    for run in runs:
        signal_all(run, signal.SIGSTOP)
    for folder in cluster.folders[1:]:
        until(functools.partial(take_image, lab, folder), "a still folder")
    for run in runs:
        signal_all(run, signal.SIGCONT)
    saved = crash_after_saves(runs, 3)
    for folder in cluster.folders[1:]:
        put_back(lab, folder, f"image-{folder}")
    cluster.folders[0] = "empty"
    expect_kept_steps(resume_all(cluster), saved)


def take_image(lab, folder):
    """False if a call that was under way has changed the folder meanwhile."""
    shutil.rmtree(lab.path / f"image-{folder}", ignore_errors=True)
    with contextlib.suppress(shutil.Error):
        take_snapshot(lab, folder, f"image-{folder}")
        return True
    return False


def test_an_evicted_machine_that_has_lost_its_list_does_not_go_on_alone(lab):
    cluster, runs = begin(lab, "abc", *EVICT)
    evict(runs, [0])
    cluster.stop(runs[1:])
    (lab.path / "run/machine-0.json").unlink()
    expect_refusal(cluster.only([0]))
