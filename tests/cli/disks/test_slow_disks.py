"""A machine whose syncs are slow is waited for, and evicted only if they hang."""

import shutil
import signal
import time

import pytest
from cluster import Cluster
from gates import Gates, needs_gates
from known_bugs import demand
from lab import ENDLESS, send


@needs_gates
def test_a_slow_look_at_the_last_save_holds_up_no_sign_of_life(lab, monkeypatch):
    """A folder with two marks is synced before one of them is believed."""
    gates = Gates(lab, monkeypatch)
    runs = Cluster(lab, 3).start_endless(3, "--evict-after", 4)
    with gates.closed("sync", "/disk2/") as reached:
        reached()
        record = lab.path / "disk2/record"
        (record / "saved3-held0-recoveries0-epoch1.running").touch()
        send(runs[0].status()["pids"], signal.SIGKILL)
        time.sleep(10)
    runs[0].when_saved_again()
    assert "without" not in runs[0].log


@needs_gates
def test_a_hung_disk_is_evicted_though_the_progress_timeout_is_shorter(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    runs = Cluster(lab, 3).start_endless(3, "--evict-after", 6, "--progress-timeout", 5)
    with gates.closed("sync", "/disk2/"):
        runs[0].when(lambda status: "spikemux: going on without" in runs[0].log, "an eviction")


@needs_gates
def test_a_disk_that_hangs_in_an_eviction_is_evicted_too(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    runs = Cluster(lab, 5).start_endless(5, "--evict-after", 3, "--progress-timeout", 20)
    with gates.closed("sync", "/disk2/"):
        runs[4].crash()
        runs[0].when_logged("spikemux: going on without")
        runs[0].when_saved_again()


@needs_gates
@pytest.mark.parametrize("slow", [0, 3])
def test_a_slow_sync_in_an_eviction_evicts_no_second_machine(lab, monkeypatch, slow):
    gates = Gates(lab, monkeypatch)
    cluster = Cluster(lab, 5)
    runs = cluster.start_endless(5, "--evict-after", 3)
    with gates.closed("sync", f"/{cluster.folders[slow]}/"):
        runs.pop().crash()
        runs[1].when_logged("trying to go on without")
        time.sleep(120 if slow == 3 else 10)
    runs[slow].when_saved_again()
    assert runs[1].log.count("trying to go on without") == 1


@needs_gates
def test_a_stop_in_an_eviction_reaches_a_machine_with_a_slow_disk(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    runs = Cluster(lab, 5).start_endless(5, "--evict-after", 3, "--timeout", 3000)
    with gates.closed("sync", "/disk3/"):
        runs.pop().crash()
        for run in runs[:3]:
            run.when_logged("trying to go on without")
        runs[0].when(lambda status: 3 in status["waiting_for"], "a wait for the slow machine")
        runs[0].stop(signal.SIGTERM)
        assert [run.end() for run in runs[:3]] == [3] * 3
    assert runs[3].end() == 3


@needs_gates
@pytest.mark.parametrize(
    ("call", "part", "passes"),
    [("sync", "checkpoints", 0), ("write", "model.2.tmp", 0), ("write", "status/launcher", 1)],
)
def test_a_machine_that_rejoins_with_a_slow_disk_is_waited_for(lab, monkeypatch, call, part, passes):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 5)
    runs[2].crash()
    if call == "write":
        shutil.rmtree(lab.path / "disk2")
    with Gates(lab, monkeypatch).closed(call, f"/disk2/{part}", passes) as reached:
        runs[2] = cluster.resume(2)
        reached()
        time.sleep(15)
    runs[2].when_saved_again()
    assert not any("without" in run.log for run in runs)


@needs_gates
def test_a_hung_disk_is_evicted_with_automatic_saves(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    cluster = Cluster(lab, 3)
    options = ("--processes", 3, "--threads", 1, "--evict-after", 5, "--progress-timeout", 15)
    runs = [cluster.run(each, *ENDLESS, *options, "--checkpoint-every", "auto") for each in cluster.all]
    runs[0].when(lambda status: status["done_step"] > 0, "a step")
    with gates.closed("sync", "/disk2/") as reached:
        reached()
        runs[0].when_logged("going on without")


def gets_beyond(run, step, seconds):
    end = time.monotonic() + seconds
    while run.status()["done_step"] <= step and time.monotonic() < end:
        time.sleep(0.2)
    return run.status()["done_step"] > step


@needs_gates
def test_a_learning_run_leaves_at_most_half_a_minute_unsaved(lab, monkeypatch):
    with Gates(lab, monkeypatch).closed("sync", "/slices/") as reached:
        run = lab.start_endless(1, "--weights-every", "8checkpoints", every="auto")
        reached()
        time.sleep(35)
        before = run.status()
        demand(not gets_beyond(run, before["done_step"], 30))


@needs_gates
def test_a_lost_disk_costs_no_wait_for_its_copy_of_another_machines_weights(lab, monkeypatch):
    cluster = Cluster(lab, 3).run_until(150, "--checkpoint-every", 30, "--weights-every", "8checkpoints")
    shutil.rmtree(lab.path / cluster.folders[2])
    with Gates(lab, monkeypatch).closed(
        "sync", f"/{cluster.folders[2]}/checkpoints/slices/*/copy"
    ) as reached:
        runs = [cluster.resume(each, *ENDLESS) for each in cluster.all]
        reached()
        assert gets_beyond(runs[0], 1500, 5)
        assert gets_beyond(runs[0], 2500, 60)
        # The recovery has not ended, and so the saves of the steps 1800 to 2400 are left out.
        assert "simulating ahead from step 1500" in runs[0].log
        assert "going on from step" not in runs[0].log
        assert runs[0].status()["state"] != "running"
        assert runs[0].status()["last_saved_step"] == 1500
    runs[0].when_logged("going on from step 1500")
    runs[0].when(lambda status: status["last_saved_step"] > 2500, "a save")


@needs_gates
def test_a_disk_that_hangs_ahead_of_a_recovery_ends_the_run(lab, monkeypatch):
    cluster = Cluster(lab, 3).run_until(150, "--checkpoint-every", 30, "--weights-every", "8checkpoints")
    shutil.rmtree(lab.path / cluster.folders[2])
    with Gates(lab, monkeypatch).closed(
        "sync", f"/{cluster.folders[2]}/checkpoints/slices/*/copy"
    ) as reached:
        runs = [cluster.resume(each, *ENDLESS, "--progress-timeout", 8) for each in cluster.all]
        reached()
        runs[0].when_logged("simulating ahead from step 1500")
        runs[2].when_logged("giving up")
    assert [run.end() for run in runs] == [3] * 3 and "the disk hangs" in runs[0].log


MANY_SAMPLES = """
simulation.duration_ms = 1200
population = [{ name = "E", size = 1000, model = "iaf_psc_exp", params.I_e = "uniform(300, 500)" }]
recorder = [{ name = "v", model = "multimeter", target = "E", record_from = ["V_m"], interval = 0.1 }]
"""


@needs_gates
def test_the_simulation_waits_for_a_disk_that_falls_behind_with_the_record(lab, monkeypatch):
    (lab.path / "m.toml").write_text(MANY_SAMPLES)
    with Gates(lab, monkeypatch).closed("write", "/record/") as reached:
        run = lab.start("run", "m.toml", "--out", "run", "--checkpoint-every", "never")
        reached()
        run.when(lambda status: status["state"] == "waiting", "a wait")
        assert not gets_beyond(run, 10_000, 3)
    assert run.end() == 0
