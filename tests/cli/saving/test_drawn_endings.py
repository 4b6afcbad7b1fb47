"""A drawn fault at a drawn sync between the last interval and the exit."""

import contextlib
import signal
import subprocess
import time

from cluster import Cluster
from commands import has_ended
from gates import Gates
from lab import MODEL, send, until
from seeds import seeds

LAST_STEP = 900
LAST_FILES = "0000000900-"


def start(lab, draw):
    cluster = Cluster(lab, draw.choice([1, 1, 2, 3]), shared_folder=draw.random() < 0.25)
    options = ("--duration", LAST_STEP / 10, "--processes", 3, "--threads", 1)
    options += ("--checkpoint-every", draw.choice(["never", "auto", 40]))
    options += ("--weights-every", draw.choice(["checkpoint", 40]))
    return cluster, [cluster.run(machine, *options) for machine in cluster.all]


def wait_for_gate(gates, commands):
    """None if the run had fewer syncs."""
    until(lambda: gates.held("sync") or all(map(has_ended, commands)), "a sync or the end")
    print("holds", gates.held("sync"))
    return gates.held("sync")


def complete(lab, cluster, commands):
    """Whatever was said to be finished is right, and one resume completes the rest."""
    if commands[0].process.returncode == 0:
        lab.check()
    saved = max(lab.status(folder)["last_saved_step"] for folder in cluster.folders)
    again = [cluster.resume(machine) for machine in cluster.all]
    assert [command.end() for command in again] == [0] * len(again)
    assert lab.report()["last_step"] == LAST_STEP and lab.report()["first_step"] >= saved
    lab.check()


@seeds(10)
def test_a_kill_at_the_end_costs_only_time(lab, monkeypatch, draw):
    gates = Gates(lab, monkeypatch)
    part, most = draw.choice([(LAST_FILES, 9), (f"@(held{LAST_STEP}-|summary)", 2), ("report.json", 1)])
    victim = draw.choice(["rank", "rank", "machine", "all"])
    with gates.closed("sync", part, passes=draw.randrange(most)):
        cluster, commands = start(lab, draw)
        struck = commands if victim == "all" else [draw.choice(commands)]
        wait_for_gate(gates, commands)
        time.sleep(draw.choice([0, 0.2]))
        print("kills", victim, [command.folder for command in struck])
        for command in struck:
            ranks = lab.status(command.folder)["pids"]
            own = [pid for pid in ranks if pid in command.children()]
            send(own[draw.randrange(3) % len(own) :][:1] if own else [], signal.SIGKILL)
            if victim != "rank":
                command.process.kill()
        time.sleep(draw.choice([0, 0.2, 1]))
    if victim == "rank":
        until(lambda: any(map(has_ended, commands)), "the end")
    # A machine that has missed the end may wait for the others to be resumed.
    for command in commands:
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.process.wait(3 if victim == "rank" else 0.3)
    for command in commands:
        assert command.process.poll() in (None, 0, -signal.SIGKILL)
        command.process.kill()
        command.end()
    until(lambda: not any(lab.status(folder)["pids"] for folder in cluster.folders), "the ranks to die")
    lab.call("reference", MODEL, "--out", "reference", "--duration", LAST_STEP / 10)
    weights = lab.report("reference")["weights_digest"]
    for command in commands:
        if command.process.returncode == 0:
            assert lab.report(command.folder).get("weights_digest", weights) == weights
    complete(lab, cluster, commands)


@seeds(8)
def test_damage_during_the_last_save_is_mended_before_status_0(lab, monkeypatch, draw):
    gates = Gates(lab, monkeypatch)
    with gates.closed("sync", f"run/*{LAST_FILES}", passes=draw.randrange(6)):
        cluster, commands = start(lab, draw)
        files = sorted((lab.path / "run/record").glob("steps*")) if wait_for_gate(gates, commands) else []
        if files:
            file = draw.choice([files[-1], draw.choice(files)])
            print("damages", file.name)
            with contextlib.suppress(FileNotFoundError), file.open("r+b") as opened:
                data = opened.read()
                if data:
                    opened.seek(place := draw.randrange(len(data)))
                    opened.write(bytes([data[place] ^ 4]))
    assert [command.end() for command in commands] == [0] * len(commands)
    complete(lab, cluster, commands)
