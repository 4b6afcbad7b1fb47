"""Launchers of another command, list or run: they are no members, and get their way in nothing."""

import shutil
import signal
import time

import pytest
from cluster import Cluster, signal_all
from commands import stored_duration
from gates import Gates, needs_gates
from lab import send, until

EVICT = ("--evict-after", 2)


def replace(cluster, machine):
    """With a machine of another name, and an empty disk."""
    port = cluster.new_ports()
    cluster.ports_seen_by = {each: [*ports] for each, ports in cluster.ports_seen_by.items()}
    for ports in cluster.ports_seen_by.values():
        ports[machine] = port
    cluster.folders[machine] += "-successor"


def test_a_woken_machine_takes_no_extension_back(lab):
    cluster = Cluster(lab, 3)
    *runs, sleeper = cluster.start_endless(3, *EVICT)
    signal_all(sleeper, signal.SIGSTOP)
    runs[0].when_logged("going on without")
    cluster.stop(runs)
    replace(cluster, 2)
    runs = [cluster.resume(machine, "--duration", 200_000_000) for machine in cluster.all]
    runs[2].when_saved_again()
    cluster.stop(runs)

    signal_all(sleeper, signal.SIGCONT)
    runs = [cluster.resume(machine) for machine in (0, 1)]
    time.sleep(1)
    runs.append(cluster.resume(2))
    runs[2].when_saved_again()
    assert [stored_duration(lab, folder) for folder in cluster.folders] == ["200000000"] * 3
    assert sleeper.end() == 3
    cluster.stop(runs)
    cluster.finish()


def test_a_woken_launcher_in_the_same_list_takes_no_extension_back(lab):
    cluster = Cluster(lab, 2)
    first, sleeper = cluster.start_endless(2)
    signal_all(sleeper, signal.SIGSTOP)
    first.crash()
    longer = lab.start("resume", "run", "--hosts", "localhost", "--duration", 200_000_000)
    longer.when_logged("going on from")
    longer.stop()
    first = cluster.resume(0)
    send({sleeper.pid, *sleeper.children()} - {*sleeper.status()["pids"]}, signal.SIGCONT)  # but no rank
    until(lambda: sleeper.process.poll() or first.children(), "an outcome")
    assert stored_duration(lab, "run") == "200000000"
    assert sleeper.process.poll() == 3 and "a later command" in sleeper.log
    first.stop()
    runs = [cluster.resume(machine) for machine in cluster.all]
    runs[1].when_saved_again()
    assert [stored_duration(lab, folder) for folder in cluster.folders] == ["200000000"] * 2
    cluster.stop(runs)
    cluster.finish()


def test_a_woken_machine_of_an_earlier_list_throws_nobody_out(lab):
    cluster = Cluster(lab, 4)
    first, evicted, sleeper, last = cluster.start_endless(4, *EVICT)
    evicted.crash()
    sleeper.when_logged("going on without")
    sleeper.when_saved_again()
    signal_all(sleeper, signal.SIGSTOP)
    first.crash()
    last.crash()
    replace(cluster, 2)
    runs = [cluster.resume(machine) for machine in cluster.all]
    runs[2].when_saved_again()
    signal_all(sleeper, signal.SIGCONT)
    until(lambda: any(run.process.poll() for run in [sleeper, *runs]), "one of them to give way")
    assert sleeper.process.poll() == 3
    runs[1].when_saved_again()
    cluster.stop(runs)
    cluster.finish()


def test_a_launcher_of_another_run_is_no_member(lab):
    cluster = Cluster(lab, 2)
    assert [run.end() for run in [cluster.run(machine) for machine in cluster.all]] == [0, 0]
    shutil.rmtree(lab.path / "disk1")
    other = Cluster(lab, 2)
    other.folders[0], other.ports_seen_by[0][1] = "other", cluster.ports[1]
    stranger = other.run(0, "--seed", 1)
    second = cluster.resume(1)
    until(lambda: "turned away" in second.log or "getting the model" in second.log, "the two to meet")
    assert [cluster.resume(0, "--duration", 300).end(), second.end()] == [0, 0]
    lab.check()
    assert stranger.process.poll() is None


@needs_gates
def test_a_launcher_that_missed_the_end_gives_way_to_the_next_command(lab, monkeypatch):
    cluster = Cluster(lab, 3)
    gates = Gates(lab, monkeypatch)
    with gates.closed("sync", "disk1/report.json") as reached:
        runs = [cluster.run(machine) for machine in cluster.all]
        reached()
        until((lab.path / "disk2/report.json").exists, "the report")
        time.sleep(1)  # for its part in the barrier after the report
        send([runs[2].pid], signal.SIGSTOP)
        send(runs[2].status()["pids"], signal.SIGKILL)
    assert [run.end() for run in runs[:2]] == [0, 0]
    send([runs[2].pid], signal.SIGCONT)
    runs[2].when(lambda status: status["waiting_for"] == [0, 1], "its new rank to wait")
    following = [cluster.resume(machine, "--duration", 300) for machine in (0, 1)]
    assert runs[2].end() == 0
    following.append(cluster.resume(2, "--duration", 300))
    assert [run.end() for run in following] == [0, 0, 0]
    lab.check()


@pytest.mark.parametrize("order", [[0, 1, 2], [2, 0, 1]])
def test_a_backup_from_before_a_change_of_the_list_throws_nobody_out(lab, order):
    cluster = Cluster(lab, 3)
    cluster.stop(cluster.start_endless(3))
    folders, ports = cluster.folders, cluster.ports
    shutil.copytree(lab.path / folders[2], lab.path / "backup")
    cluster.folders = [folders[machine] for machine in order]
    hosts = ("--hosts", ",".join(f"localhost:{port}" for port in ports), "--secret-file", "secret")
    runs = [
        lab.start("resume", folder, *hosts, "--host-index", machine, folder=folder)
        for machine, folder in enumerate(cluster.folders)
    ]
    runs[2].when_saved_again()
    runs[2].crash()
    cluster.folders[2] = "backup"
    runs[2] = cluster.resume(2)
    until(lambda: runs[0].process.poll() or "going on from" in runs[2].log, "an outcome")
    assert runs[0].process.poll() is None
    cluster.stop(runs)


@needs_gates
def test_options_that_never_ran_give_way_to_later_ones(lab, monkeypatch):
    cluster = Cluster(lab, 3)
    cluster.folders[1:] = "disk1-late", "disk2-late"
    assert [run.end() for run in [cluster.run(machine, *EVICT) for machine in cluster.all]] == [0, 0, 0]
    with Gates(lab, monkeypatch).closed("read", "late/model/edges"):
        runs = [cluster.resume(machine, "--duration", 400) for machine in cluster.all]
        until(lambda: stored_duration(lab, "run") == "400", "the first machine to take the options")
        for run in runs:
            run.crash()
    cluster.only([1, 2]).resume_until(300)
    assert [run.end() for run in [cluster.resume(machine) for machine in cluster.all]] == [0, 0, 0]
    assert lab.report()["last_step"] == 3000
    lab.check()
