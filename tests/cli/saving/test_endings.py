"""The end of a command: a stop is seen through, and what is then said is true."""

import shutil
import signal
import time
from pathlib import Path

import pytest
from cluster import Cluster
from gates import Gates, needs_gates
from lab import ENDLESS, MODEL, send, until


@needs_gates
def test_a_stop_waits_for_a_save_that_is_only_slow(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    run = lab.start_endless(2, every="never")
    done = run.when(lambda status: status["done_step"] > 0, "some steps")["done_step"]
    with gates.closed("sync", "part1.") as reached:
        run.process.send_signal(signal.SIGTERM)
        reached()
        time.sleep(14)
    assert run.end() == 3
    assert run.status()["state"] == "stopped" and run.last_saved_step >= done
    lab.finish()


@needs_gates
def test_a_rank_that_ends_without_its_weights_spoils_no_digest(lab, monkeypatch):
    lab.call("reference", MODEL, "--out", "reference")
    right = lab.report("reference")["weights_digest"]
    with Gates(lab, monkeypatch).closed("sync", "report.json") as reached:
        run = lab.start(
            "run", MODEL, "--out", "run", *lab.audit, "--processes", 3, "--checkpoint-every", "never"
        )
        reached()
        send(run.children()[-1:], signal.SIGKILL)
        run.when_logged("starting it again")
        run.when(lambda status: len(status["pids"]) == 3, "the new rank")
        time.sleep(1)
    assert run.end() == 0
    assert "going on from step 2000" in run.log
    assert lab.report().get("weights_digest", right) == right
    lab.check()


def test_the_last_lines_name_only_steps_that_are_saved(lab):
    lab.call("run", MODEL, "--out", "run", "--processes", 2, "--duration", 1)
    run = lab.start("resume", "run", "--duration", 1e8, "--checkpoint-every", 1e8, "--timeout", 4)
    send(run.when_running(2)["pids"][:1], signal.SIGSTOP)
    assert run.end() == 3
    assert "the last saved is interval 4 (steps 10-10, until 1 ms)" in run.log


@pytest.mark.parametrize("machines", [1, 3])
def test_a_launcher_whose_ranks_are_all_paused_sees_to_the_stop(lab, machines):
    runs = Cluster(lab, machines).start_endless(machines)
    send(runs[-1].status()["pids"], signal.SIGSTOP)
    runs[-1].stop(signal.SIGTERM)
    assert [run.end() for run in runs] == [3] * machines
    assert all("without saving" in run.log and run.status()["state"] == "failed" for run in runs)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1])
def test_a_stop_outlives_an_eviction(lab, number):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 3)
    runs[2].crash()
    send(runs[0].when_waiting_for([2])["pids"], number)
    assert [run.end() for run in runs[:2]] == [3, 3]
    cluster.finish()


def test_a_stop_outlives_the_rank_that_was_asked(lab):
    run = lab.start_endless(2)
    asked, paused = run.when_saved_again()["pids"]
    send([paused], signal.SIGSTOP)
    run.when_waiting_for([1])
    send([asked], signal.SIGUSR1)
    until(lambda: "ShdPnd:\t0000000000000000" in Path(f"/proc/{asked}/status").read_text(), "it to be read")
    time.sleep(0.5)
    send([asked], signal.SIGKILL)
    run.when_logged("starting it again")
    send([paused], signal.SIGCONT)
    assert run.end() == 3 and run.status()["state"] == "stopped"
    lab.finish()


@needs_gates
def test_a_stop_that_all_have_agreed_on_outlives_the_machine_that_was_asked(lab, monkeypatch):
    cluster = Cluster(lab, 3)
    gates = Gates(lab, monkeypatch)
    runs = cluster.start_endless(3, "--evict-after", 2)
    with gates.closed("sync", "disk2/report.json") as reached:
        runs[2].process.send_signal(signal.SIGTERM)
        reached()
        runs[2].crash()
    assert [run.end() for run in runs[:2]] == [3, 3]
    assert lab.status()["state"] == "stopped" and lab.report()["last_step"] == lab.status()["done_step"]
    cluster.finish()


@needs_gates
def test_a_machine_that_rejoins_helps_to_complete_a_stop(lab, monkeypatch):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3)
    runs[2].crash()
    runs[0].when_waiting_for([2])
    runs[0].process.send_signal(signal.SIGUSR1)
    with Gates(lab, monkeypatch).closed("read", "disk2/model/edges") as reached:
        runs[2] = cluster.resume(2)
        reached()
        time.sleep(2)
    assert runs[2].end() == 3 and runs[2].status()["state"] == "stopped"
    assert "stopped on request at" in runs[2].log
    assert [run.end() for run in runs] == [3, 3, 3]
    cluster.finish()


@needs_gates
def test_a_machine_that_misses_only_the_last_message_has_finished(lab, monkeypatch):
    cluster = Cluster(lab, 2)
    with Gates(lab, monkeypatch).closed("sync", "/run/report.json") as reached:
        first, second = (cluster.run(each, "--timeout", 600) for each in cluster.all)
        reached()
        until((lab.path / "disk1/report.json").exists, "the second machine's report")
        pids = first.status()["pids"]
        send(pids, signal.SIGSTOP)
        second.when_waiting_for([0])  # So it has told of its report,
        send(pids, signal.SIGCONT)
        second.when(lambda status: not status["waiting_for"], "an answer")  # and that has arrived.
        second.crash()
    assert first.end() == 0  # long before its timeout
    assert first.status()["state"] == "finished"
    cluster.resume_until(200)
    assert lab.report()["first_step"] == 2000
    lab.check()


ENDLESS_BUILD = """
simulation.duration_ms = 1
population = [{ name = "E", size = 300_000, model = "parrot_neuron" }]
projection = [{ source = "E", target = "E", rule = "pairwise_bernoulli", p = "uniform() ** 100000" }]
"""


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1])
def test_a_stop_does_not_wait_for_the_build(lab, number):
    (lab.path / "m.toml").write_text(ENDLESS_BUILD)
    run = lab.start("run", "m.toml", "--out", "run", "--threads", 1)
    run.when(lambda status: status["pids"], "the rank")
    time.sleep(1)
    assert run.status()["state"] == "building"
    run.process.send_signal(number)
    assert run.process.wait(20) == 3  # The check of the promises times the 2 s, on a quiet machine.
    assert run.status()["state"] == "stopped"


def test_a_resumed_run_has_no_report_and_its_readers_say_that_it_is_unfinished(lab):
    shutil.copy(MODEL.with_name("swept.toml"), lab.path)
    (lab.path / "edges.csv").write_text("source,target,weight,delay\n1,2,30,1\n")
    lab.call("run", "swept.toml", "--out", "run", "--checkpoint-every", 30, "--set", "population.E.record=8")
    run = lab.start("resume", "run", *ENDLESS)
    run.when_running()
    run.when_saved_again()
    assert not (lab.path / "run/report.json").exists()
    run.crash()
    for command, *options in (
        ("spikes",),
        ("stats",),
        ("traces", "--recorder", "V"),
        ("weights", "--synapse-type", "learning"),
        ("plot", "--output", "run.svg"),
        ("compare", "run"),
        ("verify",),
    ):
        assert "has not finished" in lab.call(command, "run", *options).stderr, command
