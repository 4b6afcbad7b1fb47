"""A start that takes long: a busy machine answers, is waited for, and heeds signals."""

import shutil
import signal
import time
from pathlib import Path

import pytest
from cluster import Cable, Cluster
from gates import Gates, model_in, needs_gates
from lab import ENDLESS, MOCKS, MODEL, send, until


def finished_cluster(lab, machines):
    cluster = Cluster(lab, machines)
    assert [run.end() for run in [cluster.run(machine) for machine in cluster.all]] == [0] * machines
    return cluster


@needs_gates
@pytest.mark.parametrize("slow", [0, 2])
def test_a_machine_that_loads_for_longer_than_the_timeout_is_waited_for(lab, monkeypatch, slow):
    cluster = finished_cluster(lab, 3)
    with Gates(lab, monkeypatch).closed("read", f"{cluster.folders[slow]}/model/edges") as reached:
        runs = [cluster.resume(machine, "--duration", 300, "--timeout", 3) for machine in cluster.all]
        reached()
        cluster.when_listening(cluster.all)
        time.sleep(5)
        for run in runs:
            run.when(lambda status: status["state"] == "building", "the word that nobody is missing")
    assert [run.end() for run in runs] == [0, 0, 0]
    lab.check()


@needs_gates
def test_a_machine_that_loads_is_not_evicted(lab, monkeypatch):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 3)
    with Gates(lab, monkeypatch).closed("read", "disk2/model/edges") as reached:
        runs[2].crash()
        runs[2] = cluster.resume(2)
        reached()
        time.sleep(6)
    runs[2].when_saved_again()
    assert not any("without" in run.log for run in runs)
    cluster.stop(runs)
    cluster.finish()


@needs_gates
@pytest.mark.parametrize("signalled", [0, 1, 2])
def test_a_signal_ends_all_while_one_loads(lab, monkeypatch, signalled):
    cluster = finished_cluster(lab, 3)
    with Gates(lab, monkeypatch).closed("read", "disk1/model/edges") as reached:
        runs = [cluster.resume(machine, "--duration", 300) for machine in cluster.all]
        reached()
        runs[signalled].stop(signal.SIGTERM)
        assert [run.end() for run in runs] == [3, 3, 3]
    cluster.finish()


@needs_gates
def test_a_machine_that_checks_its_command_is_not_evicted(lab, monkeypatch):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 3)
    with Gates(lab, monkeypatch).closed("read", "slow/plastic_edges") as reached:
        model = model_in(lab, "slow")
        runs[2].crash()
        runs[2] = cluster.run(2, *ENDLESS, "--resume", model=model)
        reached()
        time.sleep(6)
    runs[2].when_saved_again()
    assert not any("without" in run.log for run in runs)
    cluster.stop(runs)
    cluster.finish()


@needs_gates
def test_a_machine_that_hangs_in_checking_its_command_is_evicted_before_the_others_give_up(lab, monkeypatch):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 3, "--timeout", 20)
    with Gates(lab, monkeypatch).closed("read", "slow/plastic_edges") as reached:
        model = model_in(lab, "slow")
        runs[2].crash()
        runs[2] = cluster.run(2, *ENDLESS, "--resume", model=model)
        reached()
        runs[0].when(lambda _: "going on without" in runs[0].log, "an eviction")
        runs[0].when_saved_again()


@needs_gates
@pytest.mark.parametrize("slow", [0, 2])
def test_a_machine_that_checks_its_command_for_longer_than_the_timeout_is_waited_for(lab, monkeypatch, slow):
    cluster = Cluster(lab, 3)
    with Gates(lab, monkeypatch).closed("read", "slow/plastic_edges") as reached:
        runs = [cluster.run(slow, model=model_in(lab, "slow"))]
        reached()
        runs += [cluster.run(machine, "--timeout", 4) for machine in cluster.all if machine != slow]
        cluster.when_listening(cluster.all)
        time.sleep(6)
    assert [run.end() for run in runs] == [0, 0, 0]
    lab.check()


@needs_gates
@pytest.mark.parametrize(("readers", "signalled"), [({0}, 1), ({2}, 2), ({0, 1, 2}, 1)])
def test_a_signal_ends_all_while_some_check_their_command(lab, monkeypatch, readers, signalled):
    cluster = Cluster(lab, 3)
    model = model_in(lab, "slow")
    with Gates(lab, monkeypatch).closed("read", "slow/plastic_edges"):
        runs = [cluster.run(machine, model=model if machine in readers else MODEL) for machine in cluster.all]
        cluster.when_listening(cluster.all)
        time.sleep(2)
        runs[signalled].stop(signal.SIGTERM)
        assert [run.end() for run in runs] == [3, 3, 3]
    assert all("stopped on request" in run.log for run in runs)


def test_the_model_arrives_over_a_slow_link(lab):
    def throttle(offset, position, data):
        time.sleep(len(data) / 150_000 if offset == 0 else 0)
        return data

    model = Path(shutil.copy(MODEL, lab.path))
    rows = (f"{row % 73 + 1},{row % 47 + 1},0.0625,{row % 9 + 1}\n" for row in range(80_000))
    (lab.path / "plastic_edges.csv").write_text("source,target,weight,delay\n" + "".join(rows))
    cluster = Cluster(lab, 2)
    Cable(cluster, throttle)
    runs = [cluster.run(0, "--duration", 30, "--timeout", 5, model=model), cluster.resume(1, "--timeout", 5)]
    assert [run.end() for run in runs] == [0, 0]
    lab.check(model=model)


def test_a_rebooted_machine_that_comes_late_is_not_dismissed_by_the_others_first_calls(lab):
    def trickle(offset, position, data):
        time.sleep(0.002 if offset == 0 else 0)  # so that each call is read by itself
        return data

    cluster = Cluster(lab, 2).run_until(100)
    cable = Cable(cluster, trickle)
    cable.piece = 256
    cable.zero_to_one.clear()
    early = cluster.resume(1, "--duration", 300)
    early.when_logged("waiting for")
    late = cluster.resume(0, "--duration", 300)
    late.when_logged("waiting for")
    cable.zero_to_one.set()
    assert late.end() == 0 and early.end() == 0
    lab.check()


def test_a_resume_that_times_out_has_failed(lab):
    cluster = Cluster(lab, 2)
    cluster.stop(cluster.start_endless(2))
    assert cluster.resume(0, "--timeout", 1).end() == 3
    assert lab.status()["state"] == "failed"


@needs_gates
def test_survivors_wait_while_a_recovery_lasts(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(2)
    paused = runs[1].status()["pids"]
    send(paused, signal.SIGSTOP)
    runs[0].when_waiting_for([1])
    time.sleep(0.5)
    with gates.closed("pread", "run/checkpoints") as reached:
        send(paused, signal.SIGKILL)
        reached()
        time.sleep(1)
        assert runs[0].status()["state"] == "waiting"
    runs[0].when_saved_again()
    cluster.stop(runs)
    cluster.finish()


@needs_gates
def test_a_replacement_with_a_slow_clock_and_a_slow_start_rejoins(lab, monkeypatch):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3)
    runs[2].crash()
    shutil.rmtree(lab.path / "disk2")
    answerers = [pid for run in runs[:2] for pid in {*run.children()} - {*run.status()["pids"]}]
    send(answerers, signal.SIGSTOP)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(MOCKS / "libclock.so"))
        runs[2] = cluster.resume(2)
    cluster.when_listening([2])
    time.sleep(3)
    send(answerers, signal.SIGCONT)
    until(lambda: runs[2].process.poll() or "going on from" in runs[2].log, "an outcome")
    assert runs[2].process.poll() is None
    cluster.stop(runs)
    cluster.finish()


@needs_gates
@pytest.mark.parametrize("late, hangs_in", [(2, "cli/plastic_edges"), (2, "model/edges"), (0, "model/edges")])
def test_a_machine_that_comes_back_late_and_hangs_is_evicted_in_time(lab, monkeypatch, late, hangs_in):
    """It hangs before it has met the others, or while it loads the model afterwards."""
    cluster = Cluster(lab, 3)
    options = ("--evict-after", 7, "--timeout", 14)
    runs = cluster.start_endless(3, *options)
    runs.pop(late).crash()
    if hangs_in == "model/edges":
        shutil.rmtree(lab.path / cluster.folders[late])  # or its first look at the folder would hang
    time.sleep(5.5)
    with Gates(lab, monkeypatch).closed("read", hangs_in) as reached:
        cluster.resume(late) if hangs_in == "model/edges" else cluster.run(
            late, "--resume", *ENDLESS, *options
        )
        reached()
        runs[0].when(lambda status: "spikemux: going on without" in runs[0].log, "an eviction")


@needs_gates
def test_a_new_disk_that_is_slow_to_get_the_model_refuses_with_the_others(lab, monkeypatch):
    cluster = Cluster(lab, 2).run_until(50)
    cluster.folders[1] = "new"
    gates = Gates(lab, monkeypatch)
    holder = cluster.resume(0, "--duration", 10)
    holder.when_logged("waiting for")
    with gates.closed("mkdir", "new/model."):
        new = cluster.resume(1, "--duration", 10, "--timeout", 3)
        assert holder.end() == 2 and "already saved" in holder.log
    assert new.end() == 2 and "already saved" in new.log and not (lab.path / "new").exists()
