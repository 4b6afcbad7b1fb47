"""A machine is replaced, its successor saves and goes down, and the only other disk forgets that."""

import json
import shutil
import socket
import time

import pytest
from cluster import Cluster, kill_all
from disk_faults import put_back, take_snapshot
from gates import Gates, needs_gates
from lab import until
from witnesses import (
    LOST_STEPS,
    begin,
    crash_after_saves,
    expect_kept_steps,
    first_step_of,
    resume_all,
    waiting_resume,
)


@pytest.mark.parametrize(
    ("disks", "fate"), [("ab", "lost"), ("ab", "put back"), ("ab", "copied back"), ("abc", "lost")]
)
def test_resuming_it_takes_no_step_back(lab, disks, fate):
    cluster, runs = begin(lab, disks)
    cluster.stop(runs)
    take_snapshot(lab, "run")
    later = cluster.only(cluster.all)
    later.folders[1:] = [f"new-{folder}" for folder in cluster.folders[1:]]
    if "c" in disks:  # two empty disks would be one too many
        shutil.copytree(lab.path / "c", lab.path / "new-c")
    saved = crash_after_saves(resume_all(later), 3)
    put_back(lab, "run") if fate == "put back" else shutil.rmtree(lab.path / "run")
    if fate == "copied back":
        shutil.copytree(lab.path / "snapshot", lab.path / "run")
    expect_kept_steps(resume_all(cluster), saved)
    later.finish(at_least=saved)


def test_nor_do_machines_that_were_replaced_one_by_one(lab):
    cluster, runs = begin(lab, "abc")
    kill_all(runs)
    for machine in (1, 2):
        cluster.folders[machine] += "-successor"
        saved = crash_after_saves(resume_all(cluster), 3)
    cluster.folders = ["empty", "b", "c"]
    expect_kept_steps(resume_all(cluster), saved)


@pytest.mark.parametrize("later", [["run", "successor"], ["successor", "run"], ["run"]], ids="-".join)
def test_nor_does_an_old_machine_beside_one_that_has_gone_on_and_lost_its_folder(lab, later):
    old = Cluster(lab, 2).run_until(50)
    new = Cluster(lab, len(later))
    new.folders = later
    new.resume_until(70)
    shutil.rmtree(lab.path / "run")
    expect_kept_steps(resume_all(old, "--duration", 90), 700)


def test_an_old_machine_that_was_refused_takes_no_option_back(lab):
    cluster, (first, replaced) = begin(lab, "ab")
    kill_all([first])
    later = Cluster(lab, 2)
    later.folders = ["run", "successor"]
    saved = crash_after_saves(resume_all(later, "--routing", "routed"), 3)
    shutil.rmtree(lab.path / "run")
    assert [cluster.resume(0).end(), replaced.end()] == [3, 3]
    later.finish(at_least=saved)
    assert lab.report()["options"]["routing"] == "routed"


@pytest.mark.parametrize(
    ("disks", "lost"), [("ab", [0]), ("ab", [1]), ("aab", [0, 1]), ("abcd", [2, 3]), ("abcdef", [3, 4, 5])]
)
@pytest.mark.parametrize("end", ["stop", "crash"])
def test_a_lost_rack_needs_no_word(lab, disks, lost, end):
    cluster, runs = begin(lab, disks)
    cluster.stop(runs) if end == "stop" else kill_all(runs)
    saved = lab.status()["last_saved_step"]
    for folder in {cluster.folders[machine] for machine in lost}:
        shutil.rmtree(lab.path / folder)
    cluster.finish(at_least=saved)


def test_nor_does_a_run_that_was_copied_whole(lab):
    cluster = Cluster(lab, 2).run_until(50)
    copy_whole(lab, cluster)
    cluster.finish(at_least=500)


def copy_whole(lab, cluster):
    for folder in cluster.folders:
        shutil.copytree((lab.path / folder).rename(lab.path / f"old-{folder}"), lab.path / folder)


def crash_before_marks(cluster, gates, held, marked):
    with gates.closed("sync", f"{held}/record/saved") as reached:
        runs = [cluster.resume(each, "--duration", 70) for each in cluster.all]
        reached()
        glob = cluster.lab.path.glob
        until(lambda: all([*glob(f"{folder}/record/*.running")] for folder in marked), "the other marks")
        kill_all(runs)


@needs_gates
def test_nor_does_a_crash_between_marks_with_a_lost_disk(lab, monkeypatch):
    cluster = Cluster(lab, 3).run_until(50)
    crash_before_marks(cluster, Gates(lab, monkeypatch), "disk1", ["run", "disk2"])
    shutil.rmtree(lab.path / "run")
    cluster.finish(at_least=500)


@needs_gates
@pytest.mark.parametrize(("disks", "lost", "times"), [(2, [0], 2), (2, [1], 1), (4, [2, 3], 2)])
def test_nor_does_a_crash_while_a_lost_folder_is_refilled(lab, monkeypatch, disks, lost, times):
    cluster, gates = Cluster(lab, disks).run_until(50), Gates(lab, monkeypatch)
    for _ in range(times):
        for machine in lost:
            shutil.rmtree(lab.path / cluster.folders[machine])
        crash_before_marks(cluster, gates, "", [])
    cluster.finish(at_least=500)


@needs_gates
def test_one_that_has_lost_its_folder_after_broken_starts_dismisses_nobody(lab, monkeypatch):
    cluster, gates = Cluster(lab, 2).run_until(50), Gates(lab, monkeypatch)
    for _ in range(2):
        marks = {*lab.path.glob("disk1/record/*.running")}
        with gates.closed("sync", "run/record/saved") as reached:
            runs = [cluster.resume(each, "--duration", 70) for each in cluster.all]
            reached()
            until(lambda marks=marks: {*lab.path.glob("disk1/record/*.running")} - marks, "the other mark")
            kill_all(runs)
    shutil.rmtree(lab.path / "disk1")
    cluster.resume_until(70)
    assert lab.report()["first_step"] == 500


def test_a_backup_that_was_tried_by_a_branch_restores_a_disk_and_sets_no_option(lab):
    cluster = Cluster(lab, 2).run_until(50)
    shutil.copytree(lab.path / "disk1", lab.path / "backup")
    cluster.resume_until(80)
    own = ("--routing", "routed", "--timeout", 7, "--hosts", "localhost", "--duration", 60)
    lab.call("branch", "backup", "--out", "trial", *own, LOST_STEPS)
    shutil.rmtree(lab.path / "disk1")
    (lab.path / "backup").rename(lab.path / "disk1")
    cluster.resume_until(90)
    assert lab.report()["first_step"] == 800
    options = json.loads((lab.path / "disk1/run.json").read_text())["options"]
    assert (options["routing"], options["timeout"]) == ("auto", "300")
    lab.check()


def switch_off_for_a_while(cluster, machine):
    """Calls to its launcher's port get no answer, since that has a listener whose queue is full."""
    address = ("127.0.0.1", cluster.ports[machine])
    with socket.create_server(address, backlog=0), socket.socket() as filler:
        filler.setblocking(False)
        filler.connect_ex(address)
        time.sleep(6)


@pytest.mark.parametrize("disks", ["ab", "aab"])
def test_a_resume_waits_for_a_machine_that_is_switched_off(lab, disks):
    cluster, runs = begin(lab, disks)
    cluster.stop(runs)
    saved = lab.status()["last_saved_step"]
    early = [waiting_resume(cluster, machine) for machine in cluster.all[1:]]
    switch_off_for_a_while(cluster, 0)
    late = cluster.resume(0)
    until(lambda: any(run.process.poll() for run in early) or "going on from" in late.log, "an outcome")
    assert not any(run.process.poll() for run in early) and first_step_of(late) == saved


@pytest.mark.parametrize("third", ["evicted", "new"])
def test_two_disks_wait_for_a_third_machine_that_is_switched_off(lab, third):
    if third == "evicted":
        cluster, (first, *runs) = begin(lab, "abc", "--evict-after", 2)
        kill_all([first])
        until(lambda: all("going on without" in run.log for run in runs), "an eviction")
        first_step_of(runs[0])
        runs[0].when_saved_again()
    else:
        cluster = Cluster(lab, 3)
        runs = cluster.only([1, 2]).start_endless(3)
    cluster.stop(runs)
    saved = lab.status(cluster.folders[1])["last_saved_step"]
    early = [waiting_resume(cluster, machine) for machine in (1, 2)]
    switch_off_for_a_while(cluster, 0)
    late = cluster.resume(0)
    until(lambda: any(run.process.poll() for run in early) or "going on from" in late.log, "an outcome")
    assert not any(run.process.poll() for run in early)
    cluster.stop([late, *early])
    cluster.finish(at_least=saved)
