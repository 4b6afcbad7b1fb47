"""What an evicted machine does afterwards is nothing to the run."""

import shutil
import signal
import time

import pytest
from cluster import Cluster, kill_all, signal_all, with_shorter_list
from gates import Gates, needs_gates
from lab import ENDLESS, send, until
from witnesses import WITNESS_ONLY_HERE, resume_elsewhere

EVICT = ("--evict-after", 2)


def test_one_that_hangs_does_not_show_in_a_shared_folder_after_the_end(lab):
    cluster = Cluster(lab, 3, shared_folder=True)
    runs = cluster.start_endless(3, *EVICT)
    signal_all(runs[2], signal.SIGSTOP)
    runs[0].when_logged("going on without")
    runs[0].when_saved_again()
    cluster.stop(runs[:2])
    assert lab.status()["state"] == "stopped"
    refused = with_shorter_list(runs[0])
    assert (
        refused.end() == 2 and "in use" in refused.log
    )  # so it can never write into a later command's files
    kill_all(runs[2:])
    cluster.only([0, 1]).finish()


def test_the_other_rack_may_still_be_lost(lab):
    cluster = Cluster(lab, 4)
    runs = cluster.start_endless(4, *EVICT)
    runs[3].crash()
    runs[0].when_logged("going on without")
    runs[0].when_saved_again()
    cluster.stop(runs[:3])
    for folder in cluster.folders[:2]:
        shutil.rmtree(lab.path / folder)
    cluster.finish()


@pytest.mark.parametrize("is_copy", [False, True])
def test_one_that_serves_another_run_at_its_old_address_displaces_nobody(lab, is_copy):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 5, *WITNESS_ONLY_HERE)
    runs[2].crash()
    runs[0].when_logged("going on without")
    runs[0].when_saved_again()

    other = Cluster(lab, 3)
    other.folders = ["other0", "other1", "other2"]
    for ports in other.ports_seen_by.values():
        ports[2] = cluster.ports[2]
    if is_copy:
        shutil.copytree(lab.path / "disk2", lab.path / "other2")
        resume_elsewhere(other, "--accept-lost-steps")
    else:
        for each in other.all:
            other.run(each, *ENDLESS)
    until(lambda: (lab.status("other2") or {}).get("state") == "running", "the other run")

    signal_all(runs[1], signal.SIGSTOP)
    runs[0].when_waiting_for([1])
    time.sleep(4)
    signal_all(runs[1], signal.SIGCONT)
    runs[0].when_saved_again()
    cluster.stop(runs[:2])


def test_a_lost_one_that_serves_another_run_is_missing_at_a_resume(lab):
    cluster = Cluster(lab, 3)
    assert [run.end() for run in [cluster.run(each) for each in cluster.all]] == [0, 0, 0]
    other = Cluster(lab, 3)
    other.folders = ["other0", "other1", "other2"]
    for ports in other.ports_seen_by.values():
        ports[2] = cluster.ports[2]
    other.start_endless(3)
    runs = [cluster.resume(each, "--duration", 300, "--timeout", 10) for each in (0, 1)]
    assert [run.end() for run in runs] == [3, 3]
    assert [run.end() for run in [*map(with_shorter_list, runs)]] == [0, 0]
    lab.check()


@needs_gates
def test_one_that_hangs_in_its_start_does_not_show_in_a_shared_folder_after_the_end(lab, monkeypatch):
    cluster = Cluster(lab, 3, shared_folder=True)
    runs = cluster.start_endless(3, *EVICT)
    runs[2].crash()
    runs[0].when_logged("going on without")
    with Gates(lab, monkeypatch).closed("pread", "model.toml") as reached:
        cluster.resume(2)
        monkeypatch.delenv("LD_PRELOAD")
        reached()
        runs[0].when_saved_again()
        cluster.stop(runs[:2])
        assert lab.status()["state"] == "stopped"


def files_of(lab):
    return [(lab.path / "run" / name).read_text() for name in ("run.json", "report.json")]


@needs_gates
def test_one_that_froze_in_loading_changes_no_file_of_a_shared_folder(lab, monkeypatch):
    cluster = Cluster(lab, 3, shared_folder=True)
    *runs, sleeper = cluster.start_endless(3, *EVICT)
    answerers = {pid for run in runs for pid in run.children()} - {*lab.status()["pids"]}
    send(answerers, signal.SIGSTOP)  # until the sleeper is past its first look at the model
    kill_all([sleeper])
    gates = Gates(lab, monkeypatch)
    sleeper = cluster.resume(2, "--timeout", 10)
    monkeypatch.delenv("LD_PRELOAD")
    sleeper.when_logged("waiting for")
    with gates.closed("read", "model/edges") as reached:
        send(answerers, signal.SIGCONT)
        reached()
        signal_all(sleeper, signal.SIGSTOP)
    runs[0].when_logged("going on without")
    cluster.stop(runs)
    before = files_of(lab)
    signal_all(sleeper, signal.SIGCONT)
    assert sleeper.end() == 3 and files_of(lab) == before
    cluster.finish()


@needs_gates
def test_one_that_froze_at_its_start_leaves_the_report_of_a_run_without_saves(lab, monkeypatch):
    cluster = Cluster(lab, 3, shared_folder=True)
    options = ("--duration", 50, "--checkpoint-every", "never", *EVICT)
    runs = [cluster.run(each, *options) for each in (0, 1)]
    gates = Gates(lab, monkeypatch)
    with gates.closed("pread", "run/record/saved") as reached:  # as its rank begins to simulate
        sleeper = cluster.run(2, *options, "--timeout", 10)
        monkeypatch.delenv("LD_PRELOAD")
        reached()
        runs[0].when_waiting_for([2])
        signal_all(sleeper, signal.SIGSTOP)
    assert [run.end() for run in runs] == [0, 0]
    before = files_of(lab)
    signal_all(sleeper, signal.SIGCONT)
    sleeper.end()
    assert files_of(lab) == before
    lab.check()
