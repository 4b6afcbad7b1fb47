"""Processes that stand still, and cut cables: a short stall changes nothing, and a long one fails visibly."""

import random
import re
import signal
import socket
import time

import pytest
from cluster import Cable, Cluster
from lab import ENDLESS, INTERVAL_STEPS, MODEL, is_gone, send, until


def check_standstill(run, ranks):
    run.when_waiting_for(ranks)
    time.sleep(2)
    first = run.when_waiting_for(ranks)
    time.sleep(0.5)
    assert run.status()["done_step"] == first["done_step"]
    assert first["done_step"] % INTERVAL_STEPS == 0


@pytest.mark.parametrize("ranks", [[0], [2], [1, 3], [0, 1, 2, 3]], ids=str)
def test_a_short_pause_changes_nothing(lab, ranks):
    run = lab.start_endless(4)
    time.sleep(random.Random(sum(ranks)).uniform(0, 0.2))
    pids = run.status()["pids"]
    send([pids[rank] for rank in ranks], signal.SIGSTOP)
    check_standstill(run, ranks)
    if len(ranks) < 4:
        run.when_logged(f"waiting for rank{'s' * (len(ranks) > 1)} {', '.join(map(str, ranks))} on ")
        assert "at interval" in run.log
    send(pids, signal.SIGCONT)
    assert run.when_saved_again()["pids"] == pids
    run.stop()
    assert lab.report()["recoveries"] == 0
    lab.finish()


def test_many_brief_pauses(lab):
    chance = random.Random(1)
    run = lab.start_endless(4, every=3)
    pids = [run.pid, *run.status()["pids"]]
    for _ in range(30):
        send(chance.sample(pids, chance.randint(1, 5)), signal.SIGSTOP)
        time.sleep(chance.uniform(0, 0.05))
        send(pids, signal.SIGCONT)
        time.sleep(chance.uniform(0, 0.02))
    run.when_saved_again()
    run.stop()
    lab.finish()


@pytest.mark.parametrize("rank", [0, 2])
def test_a_long_pause_fails_the_run(lab, rank):
    run = lab.start_endless(4, "--timeout", 3)
    pids = run.when_saved_again()["pids"]
    send([pids[rank]], signal.SIGSTOP)
    assert run.end() == 3
    assert all(map(is_gone, pids))
    failure, saved, command = run.log.splitlines()[-3:]
    assert re.search(rf"rank {rank}\b.*step", failure)
    assert f"-{run.status()['last_saved_step']}," in saved
    assert command.endswith("spikemux resume run")
    assert run.status()["state"] == "failed"
    lab.finish("--timeout", 300)


@pytest.mark.parametrize("lasts", ["short", "long"])
def test_a_pause_during_setup(lab, lasts):
    timeout = ("--timeout", 3 if lasts == "long" else 300)
    run = lab.start("run", MODEL, "--out", "run", *lab.audit, *ENDLESS, "--processes", 16, *timeout)
    while not (first := run.children()[:1]):
        assert run.process.poll() is None
    send(first, signal.SIGSTOP)
    run.when_waiting_for([0])
    if lasts == "short":
        send(first, signal.SIGCONT)
        run.when_running()
        run.stop()
    assert run.end() == 3
    lab.finish("--timeout", 300)


def test_a_stop_that_a_missing_rank_prevents_is_a_failure(lab):
    run = lab.start_endless(2)
    send(run.status()["pids"][:1], signal.SIGSTOP)
    run.stop(signal.SIGTERM)
    assert "without saving" in run.log and run.status()["state"] == "failed"
    lab.finish()


def test_status_is_right_while_the_launcher_is_paused(lab):
    run = lab.start_endless(3)
    run.process.send_signal(signal.SIGSTOP)
    pids = run.when_saved_again()["pids"]
    send(pids[1:2], signal.SIGKILL)
    run.when_waiting_for([1])
    run.process.send_signal(signal.SIGCONT)
    pids = run.when_saved_again()["pids"]
    run.process.send_signal(signal.SIGSTOP)
    send(pids[:1], signal.SIGTERM)
    run.when(lambda status: status["state"] == "stopped", "the stop")
    run.process.send_signal(signal.SIGCONT)
    assert run.end() == 3
    lab.finish()


@pytest.mark.parametrize("every", [0.3, "never"])
def test_machines_agree_while_a_pause_holds_up_a_recovery(lab, every):
    cluster = Cluster(lab, 3)
    layout = ("--processes", 6, "--workers", 1, "--checkpoint-every", every)
    runs = [cluster.run(machine, *ENDLESS, *layout) for machine in cluster.all]
    pids = [pid for run in runs for pid in run.when(lambda s: s["done_step"] > 30, "some steps")["pids"]]
    send(pids[1:2], signal.SIGSTOP)
    for run in runs:
        run.when_waiting_for([1])
    send(pids[4:5], signal.SIGKILL)
    runs[2].when_replaced(pids[4:], [0])
    runs[2].when_waiting_for([1])

    def all_show_the_last_save():
        statuses = [run.status() for run in runs]
        return {s["done_step"] for s in statuses} == {max(s["last_saved_step"] for s in statuses)}

    until(all_show_the_last_save, "one done step")
    agreed = runs[0].status()["done_step"]
    send(pids[1:2], signal.SIGCONT)
    for run in runs:
        run.when(lambda s: s["state"] == "running" and s["done_step"] > agreed, "the run to go on")
    cluster.stop(runs)
    cluster.finish()


@pytest.mark.parametrize("lasts", ["short", "long"])
def test_a_one_way_cut(lab, lasts):
    cluster = Cluster(lab, 2)
    cable = Cable(cluster)
    runs = cluster.start_endless(2, "--timeout", 4 if lasts == "long" else 300)
    cable.zero_to_one.clear()
    runs[0].when(lambda status: 1 in status["waiting_for"], "the sender to wait")
    runs[1].when(lambda status: 0 in status["waiting_for"], "the receiver to wait")
    if lasts == "short":
        time.sleep(2)
        assert runs[0].status()["done_step"] <= runs[1].status()["done_step"] + INTERVAL_STEPS
        cable.zero_to_one.set()
        runs[0].when_saved_again()
        cluster.stop(runs)
        assert lab.report()["recoveries"] == 0
    assert [run.end() for run in runs] == [3, 3]
    cable.zero_to_one.set()
    cluster.finish("--timeout", 300)


def test_a_warning_to_all_of_a_machine_waits_for_a_missing_rank(lab):
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(2)
    paused = runs[1].status()["pids"]
    send(paused, signal.SIGSTOP)
    runs[0].when_waiting_for([1])
    send([runs[0].pid, *runs[0].children()], signal.SIGUSR1)
    time.sleep(12)
    send(paused, signal.SIGCONT)
    assert [run.end() for run in runs] == [3, 3]
    assert lab.report()["last_saved_step"] == lab.report()["last_step"]


@pytest.mark.parametrize("udp", ["open", "blocked"])
def test_the_ranks_behind_paused_leaders_find_each_other(lab, udp):
    cluster = Cluster(lab, 2)
    if udp == "blocked":
        for port in range(cluster.ports[1] + 1, cluster.ports[1] + 4):  # those of the second machine's ranks
            lab.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
    runs = cluster.start_endless(6)
    if udp == "blocked":
        runs[0].when_logged("answers no UDP datagram")
    leaders = [run.status()["pids"][0] for run in runs]
    send(leaders, signal.SIGSTOP)
    for run in runs:
        check_standstill(run, [0, 3])
    send(leaders, signal.SIGCONT)
    runs[0].when_saved_again()
    cluster.stop(runs)
    cluster.finish()
