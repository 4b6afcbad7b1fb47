"""One machine is slower in a drawn phase than the timeouts, with or without a signal meanwhile."""

import signal
import time

from cluster import Cluster
from commands import ends, hears_signals
from gates import Gates, model_in
from lab import ENDLESS, MODEL, send, until
from seeds import seeds

TIMEOUT_S = 5
GIVING_UP_S = 10  # after SIGTERM, on a rank that is missing

# The call that is slow, and a part of its path below the slow machine's folder.
STARTING = [
    ("read", "given/plastic_edges"),
    ("read", "model/edges"),
    ("pread", "checkpoints/step"),
    ("pread", "record/steps"),
]
SAVING = [("sync", "checkpoints/step*/part"), ("sync", "checkpoints/step*/copy"), ("sync", "record/steps")]
BOOKKEEPING = [
    ("sync", "run.json"),
    ("write", "status/launcher"),
    ("sync", "record/saved"),
    ("sync", "report.json"),
]


def finished_cluster(lab, draw):
    """Also the slow machine, which is one that holds the record."""
    cluster = Cluster(lab, draw.choice([2, 3]))
    options = ("--duration", 60, "--processes", 3, "--threads", 1, "--checkpoint-every", 30)
    assert not any(ends([cluster.run(machine, *options) for machine in cluster.all]))
    return cluster, draw.randrange(2)


def go_on(lab, cluster, slow, part, *options):
    if not part.startswith("given"):
        return [cluster.resume(machine, *options) for machine in cluster.all]
    model = model_in(lab, f"{cluster.folders[slow]}/given")
    models = [model if machine == slow else MODEL for machine in cluster.all]
    return [cluster.run(machine, "--resume", *options, model=models[machine]) for machine in cluster.all]


@seeds(3)
def test_a_slow_phase_is_waited_for(lab, monkeypatch, draw):
    cluster, slow = finished_cluster(lab, draw)
    call, part = draw.choice(STARTING + SAVING + BOOKKEEPING)
    print("machine", slow, "is slow in a", call, "of", part)
    with Gates(lab, monkeypatch).closed(call, f"/{cluster.folders[slow]}/{part}") as reached:
        commands = go_on(lab, cluster, slow, part, "--duration", 150, "--timeout", TIMEOUT_S)
        reached()
        time.sleep(TIMEOUT_S + 2)
    assert not any(ends(commands))
    assert lab.report()["first_step"] == 600
    lab.check()


def signal_one(draw, commands):
    number, command = draw.choice([signal.SIGTERM, signal.SIGINT, signal.SIGUSR1]), draw.choice(commands)
    print(number.name, "to", command.folder)
    return number, command


@seeds(3)
def test_a_signal_ends_a_slow_start(lab, monkeypatch, draw):
    cluster, slow = finished_cluster(lab, draw)
    call, part = draw.choice(STARTING)
    print("machine", slow, "is slow in a", call, "of", part)
    with Gates(lab, monkeypatch).closed(call, f"/{cluster.folders[slow]}/{part}") as reached:
        commands = go_on(lab, cluster, slow, part, *ENDLESS, "--timeout", 20)
        reached()
        number, signalled = signal_one(draw, commands)
        until(lambda: all(map(hears_signals, commands)), "the commands to begin")
        time.sleep(draw.choice([0.5, 2]))
        signalled.process.send_signal(number)
        assert signalled.end() == 3
    assert ends(commands) == [3] * len(commands)
    cluster.finish("--timeout", 300, at_least=600)


@seeds(2)
def test_a_signal_waits_for_a_slow_save(lab, monkeypatch, draw):
    cluster, slow = finished_cluster(lab, draw)
    call, part = draw.choice([*SAVING, ("sync", "record/saved"), ("sync", "report.json")])
    print("machine", slow, "is slow in a", call, "of", part)
    gates = Gates(lab, monkeypatch)
    every = draw.choice(["never", 30])
    commands = go_on(lab, cluster, slow, part, *ENDLESS, "--checkpoint-every", every)
    done = min(
        each.when(lambda s: s["state"] == "running" and s["done_step"] > 600, "steps")["done_step"]
        for each in commands
    )
    with gates.closed(call, f"/{cluster.folders[slow]}/{part}") as reached:
        number, signalled = signal_one(draw, commands)
        send([draw.choice([signalled.pid, signalled.status()["pids"][0]])], number)
        reached()
        time.sleep(GIVING_UP_S + 3)
    assert ends(commands) == [3] * len(commands)
    statuses = [command.status() for command in commands]
    assert {status["state"] for status in statuses} == {"stopped"}
    assert len({status[key] for status in statuses for key in ("done_step", "last_saved_step")}) == 1
    cluster.finish(at_least=done)
