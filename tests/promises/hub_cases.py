"""So many machines that some become hubs. They share four cores, which makes their barrier slow enough.

Nothing tells which machines are hubs, so each fault strikes a third of them, and each third in turn.
"""

import os
import shutil
import signal
import time

from client import FAR_END, Claim, Claims, Client, Command, statuses
from processes import send

MACHINES = 65
OPTIONS = "--threads 1 --checkpoint-every 15 --evict-after 10"


def _save_again(client: Client, witness: int) -> None:
    client.wait_for_a_save(f"run{witness}", client.saved_step(f"run{witness}") + 150)


def _pause_and_kill(client: Client, struck: range) -> Claims:
    witnesses = [machine for machine in range(0, MACHINES, 7) if machine not in struck]
    pids = [pid for machine in struck for pid in client.wait_for("running", f"run{machine}")]
    send(pids, signal.SIGSTOP)
    time.sleep(2)
    seen = [client.status(f"run{witness}") for witness in witnesses]
    send(pids, signal.SIGCONT)
    shown = {(status["state"], *status["waiting_for"]) for status in seen}
    yield Claim("all wait for the paused machines alone", sorted(shown), [("waiting", *struck)])
    yield Claim("at one step", len({status["done_step"] for status in seen}), 1)
    _save_again(client, witnesses[0])
    send(pids, signal.SIGKILL)
    _save_again(client, witnesses[0])


def _stop(client: Client, commands: list[Command]) -> Claims:
    commands[-1].process.terminate()
    yield Claim("a signal stops all", statuses(commands), [3] * len(commands))
    yield Claim("in order", client.status(f"run{MACHINES - 1}")["state"], "stopped")


def faults_among_hubs(client: Client) -> Claims:
    cores = os.sched_getaffinity(0)
    client.callback(os.sched_setaffinity, 0, cores)
    os.sched_setaffinity(0, sorted(cores)[-4:])
    client.reserve_machines(MACHINES)
    client.use("delays.toml")
    commands = client.start_everywhere(f"run model.toml --out run{{}} {OPTIONS} {FAR_END}", MACHINES)
    _save_again(client, 0)
    for first in range(3):
        yield from _pause_and_kill(client, range(first, MACHINES, 3))
    client.crash(commands[0], "run0")
    shutil.rmtree(client.root / "run0")
    commands[0] = client.start(f"resume run0 {client.host_options(0, MACHINES)}")
    _save_again(client, 1)
    yield from _stop(client, commands)
    messages = client.report("run1")["messages_per_host_and_interval"]
    yield Claim("some machine has sent more than the 10 messages of stages", messages, slice(12, 40))

    commands = client.start_everywhere("resume run{}", MACHINES)
    for _ in range(2):  # The second eviction leaves too few machines for hubs.
        _save_again(client, MACHINES - 1)
        client.crash(commands[0], f"run{MACHINES - len(commands)}")
        del commands[0]
    _save_again(client, MACHINES - 1)
    yield from _stop(client, commands)

    saved = client.saved_step(f"run{MACHINES - 1}")
    commands = client.do_everywhere(f"resume run{{}} --duration {saved // 10 + 20}", MACHINES)
    yield Claim("the run finishes", statuses(commands), [0] * MACHINES)
    yield Claim("from the last save", client.report("run0")["first_step"], saved)
    client.do(f"reference model.toml --out reference --duration {saved // 10 + 20}")
    yield from client.has_the_record_of("run0", "reference")


CASES = (faults_among_hubs,)
