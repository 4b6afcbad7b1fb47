"""What an evicted machine does afterwards is nothing to the run."""

import json
import shutil
import signal
import time

import pytest
from cluster import Cluster, signal_all
from gates import Gates, needs_gates
from lab import ENDLESS, until

EVICT = ("--evict-after", 2)


def test_one_that_hangs_does_not_show_in_a_shared_folder_after_the_end(lab):
    cluster = Cluster(lab, 3, shared_folder=True)
    runs = cluster.start_endless(3, *EVICT)
    signal_all(runs[2], signal.SIGSTOP)
    runs[0].when_logged("going on without")
    runs[0].when_saved_again()
    cluster.stop(runs[:2])
    assert lab.status()["state"] == "stopped"
    runs = [cluster.resume(machine, *lab.soon()) for machine in (0, 1)]
    assert [run.end() for run in runs] == [0, 0]
    lab.check()


@pytest.mark.parametrize("is_copy", [False, True])
def test_one_that_serves_another_run_at_its_old_address_displaces_nobody(lab, is_copy):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 5)
    runs[2].crash()
    runs[0].when_logged("going on without")
    runs[0].when_saved_again()

    other = Cluster(lab, 3)
    other.folders = ["other0", "other1", "other2"]
    for ports in other.ports_seen_by.values():
        ports[2] = cluster.ports[2]
    if is_copy:
        shutil.copytree(lab.path / "disk2", lab.path / "other2")
    for each in other.all:
        other.resume(each) if is_copy else other.run(each, *ENDLESS)
    until(lambda: (lab.status("other2") or {}).get("state") == "running", "the other run")

    signal_all(runs[1], signal.SIGSTOP)
    runs[0].when_waiting_for([1])
    time.sleep(4)
    signal_all(runs[1], signal.SIGCONT)
    runs[0].when_saved_again()
    cluster.stop(runs[:2])


def test_a_lost_one_that_serves_another_run_is_evicted_at_a_resume(lab):
    cluster = Cluster(lab, 3)
    assert [run.end() for run in [cluster.run(each) for each in cluster.all]] == [0, 0, 0]
    other = Cluster(lab, 3)
    other.folders = ["other0", "other1", "other2"]
    for ports in other.ports_seen_by.values():
        ports[2] = cluster.ports[2]
    other.start_endless(3)
    runs = [cluster.resume(each, "--duration", 300, "--evict-after", 5) for each in (0, 1)]
    assert [run.end() for run in runs] == [0, 0]
    lab.check()


@pytest.mark.parametrize("has_a_folder", [True, False])
def test_one_that_froze_in_its_start_imposes_no_old_options(lab, has_a_folder):
    cluster = Cluster(lab, 3)
    assert [run.end() for run in [cluster.run(each, *EVICT) for each in cluster.all]] == [0, 0, 0]
    if not has_a_folder:
        shutil.rmtree(lab.path / "run")
    sleeper = cluster.run(0, "--resume", "--duration", 400)
    sleeper.when_logged("waiting for")
    signal_all(sleeper, signal.SIGSTOP)
    assert [run.end() for run in [cluster.resume(each, "--duration", 300) for each in (1, 2)]] == [0, 0]
    signal_all(sleeper, signal.SIGCONT)
    runs = [cluster.resume(each) for each in (1, 2)]
    assert sleeper.end() == 3 and "later command" in sleeper.log
    assert [run.end() for run in runs] == [0, 0] and lab.report("disk1")["last_step"] == 3000


def test_one_that_serves_a_copy_of_the_run_displaces_nobody_at_a_resume(lab):
    cluster = Cluster(lab, 3)
    assert [run.end() for run in [cluster.run(each, "--duration", 50) for each in cluster.all]] == [0] * 3
    assert [run.end() for run in [cluster.resume(each, "--duration", 100, *EVICT) for each in (0, 1)]] == [
        0,
        0,
    ]
    other = Cluster(lab, 3)
    other.folders = ["other0", "other1", "other2"]
    for each, ports in other.ports_seen_by.items():
        ports[2] = cluster.ports[2]
        shutil.copytree(lab.path / cluster.folders[each], lab.path / other.folders[each])
    [other.resume(each, *ENDLESS, "--evict-after", "never") for each in other.all][2].when_running()
    assert [run.end() for run in [cluster.resume(each, "--duration", 150) for each in (0, 1)]] == [0, 0]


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
    assert [run.end() for run in [cluster.run(each, "--duration", 50) for each in cluster.all]] == [0] * 3
    gates = Gates(lab, monkeypatch)
    sleeper = cluster.resume(2, "--duration", 100, *EVICT, "--timeout", 10)
    monkeypatch.delenv("LD_PRELOAD")
    sleeper.when_logged("waiting for")
    with gates.closed("read", "model/edges") as reached:
        runs = [cluster.resume(each, "--duration", 100, *EVICT) for each in (0, 1)]
        reached()
        signal_all(sleeper, signal.SIGSTOP)
    assert [run.end() for run in runs] == [0, 0]
    assert [run.end() for run in [cluster.resume(each, "--duration", 150) for each in (0, 1)]] == [0, 0]
    before = files_of(lab)
    signal_all(sleeper, signal.SIGCONT)
    assert sleeper.end() == 3 and files_of(lab) == before
    lab.check()


@needs_gates
def test_one_that_froze_in_its_report_replaces_no_later_one(lab, monkeypatch):
    cluster = Cluster(lab, 3, shared_folder=True)
    options = (*ENDLESS, "--checkpoint-every", 30, "--workers", 1)
    runs = [cluster.run(each, *options) for each in (0, 1)]
    gates = Gates(lab, monkeypatch)
    sleeper = cluster.run(2, *options, "--timeout", 10)
    monkeypatch.delenv("LD_PRELOAD")
    runs[0].when_saved_again()
    with gates.closed("sync", "report.json") as reached:
        runs[0].process.send_signal(signal.SIGUSR1)
        reached()
        signal_all(sleeper, signal.SIGSTOP)
    for run in runs:
        signal_all(run, signal.SIGKILL)
        run.end()
    duration = lab.soon()
    assert [run.end() for run in [cluster.resume(each, *duration, *EVICT) for each in (0, 1)]] == [0, 0]
    before = files_of(lab)
    signal_all(sleeper, signal.SIGCONT)
    assert sleeper.end() in (0, 3) and files_of(lab) == before  # 0 for the end that its folder has
    lab.check()


@needs_gates
def test_one_that_froze_at_its_start_leaves_the_report_of_a_run_without_saves(lab, monkeypatch):
    cluster = Cluster(lab, 3, shared_folder=True)
    options = ("--duration", 50, "--checkpoint-every", "never", *EVICT)
    runs = [cluster.run(each, *options) for each in (0, 1)]
    history = lab.path / "run/generation-0.json"
    gates = Gates(lab, monkeypatch)
    with gates.closed("sync", "generation-2.json", passes=1):  # for which its rank waits
        sleeper = cluster.run(2, *options, "--timeout", 10)
        monkeypatch.delenv("LD_PRELOAD")
        until(lambda: history.exists() and json.loads(history.read_text())["epoch"], "the start")
        signal_all(sleeper, signal.SIGSTOP)
    assert [run.end() for run in runs] == [0, 0]
    before = files_of(lab)
    signal_all(sleeper, signal.SIGCONT)
    sleeper.end()
    assert files_of(lab) == before
    lab.check()
