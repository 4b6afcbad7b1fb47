"""Ranks on an overloaded machine. In some tests, short pauses stand in for the lack of a core."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from cluster import Cluster, signal_all
from commands import happens_within
from gates import Gates, needs_gates
from known_bugs import demand, open_bug
from lab import ENDLESS, MODEL, send
from slurm import start_task


def starve(pids, seconds):
    send(pids, signal.SIGSTOP)
    time.sleep(seconds)
    send(pids, signal.SIGCONT)


# The scheduler weighs only the processes of one session against each other. The loops wait for a file.
LOOP = "(while [ ! -e go ] && kill -0 $$; do sleep 0.2; done; while [ -e go ] && kill -0 $$; do :; done) & "
WITH_LOOPS = ("sh", "-c", f'({24 * LOOP}) 2>/dev/null; exec "$@"', "sh")
LAYOUT = (*ENDLESS, "--workers", 1, "--checkpoint-every", 30)


@contextlib.contextmanager
def without_a_core(lab, command, rank, spared=()):
    """`command` was started WITH_LOOPS, and `rank` is a pid. The `spared` threads keep their cores."""

    def session_of(pid):
        with contextlib.suppress(OSError):
            return os.getsid(pid)

    core = {min(os.sched_getaffinity(0), key=lambda each: (each + rank) % 7)}
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        if session_of(pid) == command.pid and pid not in (command.pid, *command.children()):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(pid, core)
    for thread in set(map(int, os.listdir(f"/proc/{rank}/task"))) - set(spared):
        with contextlib.suppress(OSError):
            os.sched_setaffinity(thread, core)
            os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
    (lab.path / "go").touch()
    try:
        time.sleep(2)
        yield
    finally:
        (lab.path / "go").unlink()


def on_one_machine(lab):
    run = lab.start("run", MODEL, "--out", "run", "--processes", 2, *LAYOUT, through=WITH_LOOPS)
    return [run], run.when_running(2)["pids"][1]


def on_three_machines(lab):
    cluster = Cluster(lab, 3)
    runs = [
        lab.start(
            *("run", MODEL, "--out", folder, *LAYOUT, *cluster.host_options(machine)),
            folder=folder,
            through=WITH_LOOPS * (machine == 2),
        )
        for machine, folder in enumerate(cluster.folders)
    ]
    return [runs[1], runs[0], runs[2]], runs[2].when_running()["pids"][0]


def as_tasks(lab):
    words = ("run", MODEL, "--out", "run", *LAYOUT)
    runs = [start_task(lab, task, 2, *words, through=WITH_LOOPS * task) for task in range(2)]
    return runs, runs[0].when_running(2)["pids"][1]


@pytest.mark.parametrize("start", [on_one_machine, on_three_machines, as_tasks])
def test_a_stop_waits_for_a_rank_that_gets_no_core(lab, start):
    runs, rank = start(lab)
    runs[0].when_saved_again()
    with without_a_core(lab, runs[-1], rank):
        runs[0].process.send_signal(signal.SIGTERM)
        time.sleep(12)
    assert [run.end() for run in runs] == [3] * len(runs)
    assert lab.status()["state"] == "stopped"


def threads_in_poll(rank):
    """The one that gives the signs of life waits for signals there."""
    found = []
    for thread in Path(f"/proc/{rank}/task").iterdir():
        with contextlib.suppress(OSError):
            wait = (thread / "wchan").read_text()
            found += [int(thread.name)] * ("poll" in wait and "ep" not in wait)
    return found


def test_so_it_does_if_only_the_signs_of_life_have_a_core(lab):
    runs, rank = on_one_machine(lab)
    runs[0].when_saved_again()
    spared = set()
    if not happens_within(5, lambda: spared.update(threads_in_poll(rank)) or spared):
        pytest.skip("the kernel does not tell where threads wait")
    with without_a_core(lab, runs[0], rank, spared):
        runs[0].process.send_signal(signal.SIGTERM)
        time.sleep(12)
    assert runs[0].end() == 3 and lab.status()["state"] == "stopped"


@needs_gates
def test_the_silences_of_different_ranks_cost_no_save(lab, monkeypatch):
    """Each is paused before the other goes on, so that some rank is always missing."""
    gates = Gates(lab, monkeypatch)
    runs = Cluster(lab, 3).start_endless(3)
    ranks = [run.status()["pids"] for run in runs[1:]]
    with gates.closed("sync", "disk2/checkpoints") as reached:
        reached()
        time.sleep(1)
        send(ranks[0], signal.SIGSTOP)
        runs[0].process.send_signal(signal.SIGTERM)
        for turn in range(3):
            time.sleep(2)
            send(ranks[1 - turn % 2], signal.SIGSTOP)
            time.sleep(2)
            send(ranks[turn % 2], signal.SIGCONT)
        send(ranks[1], signal.SIGCONT)
    assert [run.end() for run in runs] == [3, 3, 3]
    assert lab.status()["state"] == "stopped"


@needs_gates
def test_a_rank_that_is_named_now_and_then_costs_no_save_and_no_machine(lab, monkeypatch):
    cluster = Cluster(lab, 3)
    gates = Gates(lab, monkeypatch)
    runs = cluster.start_endless(3, "--evict-after", 3)
    starved = runs[1].status()["pids"]
    with gates.closed("sync", "disk2/checkpoints") as reached:
        reached()
        runs[0].process.send_signal(signal.SIGTERM)
        for _ in range(4):
            starve(starved, 1.8)
            time.sleep(1.7)
    assert [run.end() for run in runs] == [3, 3, 3]
    assert lab.status()["state"] == "stopped" and "without" not in runs[0].log


def test_a_rank_that_keeps_losing_its_core_names_the_missing_one(lab):
    """It is never awake for the 0.8 s of an alarm, and the missing one is no neighbour."""
    runs = Cluster(lab, 12).start_endless(12, "--routing", "routed")
    rank = runs[0].status()["pids"]
    signal_all(runs[-1], signal.SIGSTOP)

    def names_it():
        starve(rank, 0.45)
        time.sleep(0.4)
        return 11 in runs[0].status()["waiting_for"]

    assert any(names_it() for _ in range(30))


@open_bug(147, "a starved rank is named, although its launcher runs and knows why")
def test_a_rank_that_gets_no_core_is_not_named_beside_a_paused_one(lab):
    (paused, first, starved), rank = on_three_machines(lab)
    first.when_saved_again()
    signal_all(paused, signal.SIGSTOP)
    first.when_waiting_for([1])
    with without_a_core(lab, starved, rank):
        demand(not happens_within(25, lambda: 2 in first.status()["waiting_for"]), first.log)


def test_a_stop_gives_up_a_paused_rank_that_has_the_same_pid_in_another_container(lab):
    contained = ("unshare", "--map-root-user", "--pid", "--mount-proc", "--kill-child")
    if subprocess.run([*contained, "true"], check=False).returncode != 0:
        pytest.skip("pid namespaces are not allowed")
    words = ("run", MODEL, "--out", "run", *LAYOUT)
    runs = [start_task(lab, task, 2, *words, through=contained) for task in range(2)]
    runs[0].when_saved_again()
    send(runs[1].children(), signal.SIGSTOP)
    runs[0].when_waiting_for([1])
    send(runs[0].children(), signal.SIGTERM)
    assert runs[0].end() == 3 and "for 300 s" not in runs[0].log
