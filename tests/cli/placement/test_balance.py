"""--shares auto: a run moves neurons away from a slow machine, and its record does not change."""

import json
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from cluster import Cluster
from gates import needs_gates
from lab import ENDLESS, MOCKS, MODEL, SANITIZED, Command, Lab, send

UNEVEN = MODEL.with_name("uneven.toml")


def first_shares(lab: Lab, runs: list[Command]) -> list[float]:
    runs[0].when_running()
    runs[0].stop()
    assert runs[1].end() == 3
    return [float(share) for share in lab.report()["shares"].split(",")]


def test_a_disturbed_start_gives_equal_machines_equal_shares(lab: Lab) -> None:
    cluster = Cluster(lab, 2)
    cores = [("taskset", "-c", str(core)) for core in sorted(os.sched_getaffinity(0))]
    for _ in range(4):
        thief = lab.enter_context(subprocess.Popen([*cores[-1], "sh", "-c", "while :; do :; done"]))
        lab.callback(thief.kill)
    # A run that never saves keeps its first shares.
    words = ("run", UNEVEN, *ENDLESS, "--checkpoint-every", "never")
    runs = [
        lab.start(*words, "--out", folder, *cluster.host_options(each), folder=folder, through=cores[-each])
        for each, folder in enumerate(cluster.folders)
    ]
    assert first_shares(lab, runs) == [1, 1]


def test_a_machine_with_fewer_workers_begins_with_less(lab: Lab) -> None:
    cluster = Cluster(lab, 2)
    options = (*ENDLESS, "--threads", 2, "--checkpoint-every", "never")
    runs = [cluster.run(each, *options, "--workers", 2 - each, model=UNEVEN) for each in cluster.all]
    more, less = first_shares(lab, runs)
    assert more > 1.2 and less < 0.8


def test_a_slow_machine_gets_less_and_a_restarted_rank_takes_over_its_share(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    model = lab.path / UNEVEN.name
    model.write_text(UNEVEN.read_text().replace("8000", "800" if SANITIZED else "8000"))
    cluster = Cluster(lab, 2)
    options = (*ENDLESS, "--threads", 1, "--checkpoint-every", 150)
    with monkeypatch.context() as environment:
        environment.setenv("SPIKEMUX_VECTORS", "off")
        slow = cluster.run(1, *options, model=model)
    fast = cluster.run(0, *options, model=model)
    slow.slow_down(lambda: "moving neurons" in fast.log)
    send(slow.when_saved_again()["pids"], signal.SIGKILL)
    slow.when_logged("starting it again")
    slow.when_saved_again()
    cluster.stop([fast, slow])
    report = lab.report()
    shares = [float(share) for share in report["shares"].split(",")]
    assert shares[0] > 1.1 and report["rebalancings"] >= 1
    assert (report["first_step"], report["recoveries"]) == (0, 1)
    duration = lab.soon()
    assert [run.end() for run in [cluster.resume(machine, *duration) for machine in cluster.all]] == [0, 0]
    lab.check(model=model)


@needs_gates
def test_a_replacement_with_less_memory_makes_no_other_rank_grow(lab, monkeypatch):
    model = lab.path / UNEVEN.name
    text = UNEVEN.read_text().replace("indegree = 5", "indegree = 3000")
    model.write_text(text.replace("rate = 3000", "rate = 300"))
    plan = json.loads(lab.call("plan", model, "--processes", 2, "--threads", 1, "--json").stdout)
    cluster = Cluster(lab, 2)
    options = (*ENDLESS, "--threads", 1, "--checkpoint-every", 150)
    # The two hosts share a machine, of which a rank may take 85%. So an equal share just fits.
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libmemory.so"))
    monkeypatch.setenv("MOCK_MEMORY", str(int(2 * plan["memory_bytes"]["peak_rss"] / 0.85)))
    fast = cluster.run(0, *options, model=model)
    with monkeypatch.context() as environment:
        environment.setenv("SPIKEMUX_VECTORS", "off")
        slow = cluster.run(1, *options, model=model)
    slow.when_saved_again()
    fast.crash()
    with monkeypatch.context() as environment:
        environment.delenv("LD_PRELOAD")
        fast = cluster.resume(0)
    fast.when_logged("moving neurons")
    (rank,) = slow.when_saved_again()["pids"]

    def peak():
        return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{rank}/status").read_text())[1])

    before, moves = peak(), slow.log.count("moving neurons")
    fast.crash()
    cluster.resume(0).when_saved_again()
    assert slow.log.count("moving neurons") > moves and peak() < 1.15 * before
