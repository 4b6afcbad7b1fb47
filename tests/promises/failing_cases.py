"""Faults that end a run, and peers that it must turn away. Most take seconds, and judge wall time."""

import itertools
import re
import shutil
import signal
import time
from pathlib import Path

from client import FAR_END, Claim, Claims, Client, statuses
from disks import Disks
from machines import HERE
from processes import send, wait_until

RUN = "run model.toml --audit --threads 1"
FAKETIME = "/usr/$LIB/faketime/libfaketimeMT.so.1"
# Its one interval takes several seconds.
SLOW_MODEL = """
simulation = { duration_ms = 1000 }
population = [{ name = "A", size = 100000, model = "iaf_psc_exp" }]
projection = [{ source = "A", target = "A", rule = "one_to_one", delay = 1000 }]
"""
SLOW_MODEL += 12 * '[[stimulus]]\nmodel = "poisson_generator"\ntarget = "A"\nrate = 8000\nweight = 0.1\n'
# Each of 9 ranks holds one neuron. Rank 8 is late for the exchange in which rank 0 gets a billion deliveries.
EARLY_MODEL = """
simulation = { duration_ms = 6 }
population = [
    { name = "slow", size = 1, model = "iaf_psc_exp" },
    { name = "flood", size = 1, model = "parrot_neuron" },
    { name = "shower", size = 1, model = "parrot_neuron" },
    { name = "spark", size = 1, model = "parrot_neuron" },
    { name = "idle", size = 4, model = "parrot_neuron" },
    { name = "late", size = 1, model = "iaf_psc_exp" },
]
synapse_type = [{ name = "dear", model = "tsodyks2_synapse" }]
stimulus = [{ model = "spike_generator", target = "spark", spike_times = [0.4] }]
projection = [
    { source = "spark", target = "shower", rule = "fixed_indegree", indegree = 500 },
    { source = "spark", target = "flood", rule = "fixed_indegree", indegree = 10000, delay = 2 },
    { source = "shower", target = "late", rule = "fixed_indegree", indegree = 100000, synapse_type = "dear" },
    { source = "flood", target = "slow", rule = "fixed_indegree", indegree = 100000, synapse_type = "dear" },
]
"""


def finish_a_little_later(client: Client, folder: str) -> Claims:
    saved = client.status(folder)["last_saved_step"]
    end_ms = saved // 10 + 50
    yield Claim("`resume` goes on", client.do(f"resume {folder} --duration {end_ms}").status, 0)
    yield Claim("from the last save", client.report(folder)["first_step"], slice(saved, saved + 500))
    yield from client.is_right(folder, end_ms)


def full_disk(client: Client) -> Claims:
    """Needs root."""
    disks, disk = Disks(), client.root / "disk"
    disk.mkdir()
    disks.add(disk)
    client.callback(disks.unmount, disk)
    command = client.start(f"{RUN} --out disk/run --processes 2 --checkpoint-every 3 {FAR_END}")
    client.wait_for("running", "disk/run")
    with disks.full(disk, until=command.has_ended):
        yield Claim("a full disk stops the run", command.finish().status, 3)
        yield Claim("it names the file and the reason", command.words, re.compile("disk/run/.*No space"))
    yield from finish_a_little_later(client, "disk/run")


def _deaths_until_giving_up(client: Client, cause: signal.Signals, wanted: slice) -> Claims:
    command = client.start(f"{RUN} --out {cause.name} --processes 2 --checkpoint-every never {FAR_END}")
    dead: list[int] = []

    def strike_again() -> bool:
        status = client.status(cause.name)
        if status["state"] == "running" and len(status["pids"]) == 2 and status["pids"][1] not in dead:
            dead.append(status["pids"][1])
            send(dead[-1:], cause)
        return command.process.poll() is not None

    wait_until(strike_again, "the launcher to give up")
    yield Claim("the launcher gives up", command.status, 3)
    yield Claim(f"after so many {cause.name}", len(dead), wanted)
    yield Claim("and the run has failed", client.status(cause.name)["state"], "failed")


def rank_that_keeps_dying(client: Client) -> Claims:
    yield from _deaths_until_giving_up(client, signal.SIGABRT, slice(3, 3))
    yield from _deaths_until_giving_up(client, signal.SIGKILL, slice(11, 30))


def signal_during_a_long_build(client: Client) -> Claims:
    command = client.start(f"run {HERE.parents[1] / 'models/cortex_62k.toml'} --out run --threads 1")
    time.sleep(2.5)
    yield Claim("the run is still building", client.status("run")["state"], "building")
    begin = time.monotonic()
    command.process.terminate()
    yield Claim("a signal ends the build", command.status, 3)
    yield Claim("when it has had 2 s", time.monotonic() - begin, slice(2, 3))


def signal_while_a_rank_is_missing(client: Client) -> Claims:
    command = client.start(f"{RUN} --out run --processes 3 --checkpoint-every 3 {FAR_END}")
    pids = client.wait_for("running", "run")
    send(pids[1:2], signal.SIGSTOP)
    client.wait_for("waiting", "run")
    begin = time.monotonic()
    send(pids[:1], signal.SIGTERM)
    yield Claim("SIGTERM ends the wait", command.status, 3)
    yield Claim("after 10 s", time.monotonic() - begin, slice(9.5, 15))
    yield Claim("as a failure", client.status("run")["state"], "failed")
    yield from finish_a_little_later(client, "run")


def waiting_rank_that_loses_its_core(client: Client) -> Claims:
    """A rank that has named a missing one is itself held for a while, as on an overloaded machine."""
    commands = client.start_everywhere(f"{RUN} --out run{{}} {FAR_END}", 2)
    waiting, missing = (client.wait_for("running", f"run{machine}") for machine in range(2))
    send(missing, signal.SIGSTOP)
    client.wait_for("waiting", "run0")
    send(waiting, signal.SIGSTOP)
    time.sleep(0.6)
    send(waiting, signal.SIGCONT)
    states, deadline = set(), time.monotonic() + 1.5
    while time.monotonic() < deadline:
        states.add(client.status("run0")["state"])
    yield Claim("it goes on waiting", sorted(states), ["waiting"])
    yield Claim("and does not say otherwise", commands[0].words_so_far().count("wait is over"), 0)
    send(missing, signal.SIGCONT)
    client.wait_for("running", "run0")


def second_interrupt(client: Client) -> Claims:
    command = client.start(f"{RUN} --out run --processes 2 --checkpoint-every 3 {FAR_END}")
    send(client.wait_for("running", "run")[:1], signal.SIGSTOP)
    for _ in range(2):
        time.sleep(0.5)
        command.process.send_signal(signal.SIGINT)
    begin = time.monotonic()
    yield Claim("a second SIGINT ends the run", command.status, 3)
    yield Claim("at once", time.monotonic() - begin, slice(0, 2))
    yield from finish_a_little_later(client, "run")


def slow_peer(client: Client) -> Claims:
    (client.root / "slow.toml").write_text(SLOW_MODEL)
    run = "run slow.toml --processes 2 --threads 1 --shares 1,1000"
    command = client.start(f"{run} --out patient --timeout 1")
    client.wait_for("waiting", "patient")
    time.sleep(1.5)
    yield Claim("a slow rank is named", client.status("patient")["waiting_for"], [1])
    yield Claim("and waited for, past the timeout", command.status, 0)
    yield Claim("up to the longer limit", client.do(f"{run} --out hasty --progress-timeout 2").status, 3)


def _named_for_a_while(client: Client, folder: str) -> str:
    named = set()
    for _ in range(20):
        named |= set(client.status(folder)["waiting_for"])
        time.sleep(0.1)
    return str(sorted(named))


def restart_while_a_rank_is_missing(client: Client) -> Claims:
    client.start(f"{RUN} --out run --processes 3 {FAR_END}")
    pids = client.wait_for("running", "run")
    send(pids[2:], signal.SIGSTOP)
    client.wait_for("waiting", "run")
    send(pids[:1], signal.SIGKILL)
    time.sleep(3)
    yield Claim("the missing rank is named, and not the new one", _named_for_a_while(client, "run"), "[2]")


def _pause_and_kill(client: Client, folders: list[str], paused: int, killed: int) -> Claims:
    pids = [pid for folder in folders for pid in client.wait_for("running", folder)]
    time.sleep(0.5)
    send([pids[paused]], signal.SIGSTOP)
    time.sleep(2)
    saved = max(client.status(folder)["last_saved_step"] for folder in folders)
    send([pids[killed]], signal.SIGKILL)
    time.sleep(2)
    statuses = [client.status(folder) for _ in range(10) for folder in folders]
    process_state = Path(f"/proc/{pids[paused]}/stat")
    is_stopped = process_state.exists() and ") T " in process_state.read_text()
    send([pids[paused]], signal.SIGCONT)
    steps = sorted({status["done_step"] for status in statuses})
    shown = sorted({(status["state"], *status["waiting_for"]) for status in statuses})
    last_save = max(saved, *(status["last_saved_step"] for status in statuses))
    when = f"{folders[0]}, 2 s after rank {killed} died"
    yield Claim(f"{when}: nobody has woken or replaced the paused rank", is_stopped, True)
    yield Claim(f"{when}: all wait for the paused rank", shown, [("waiting", paused)])
    yield Claim(f"{when}: all show one done step, the last save", str(steps), str([last_save]))
    wait_until(lambda: all(client.status(f)["done_step"] > steps[-1] for f in folders), "the run to go on")


def kill_during_a_pause(client: Client) -> Claims:
    """Five machines of two ranks. The two ranks are first or second ones, and once on one machine."""
    for every in ("auto", "1.5"):
        options = f"--processes 10 --routing routed --checkpoint-every {every} {FAR_END}"
        commands = client.start_everywhere(f"{RUN} --out every-{every}-{{}} {options}", 5)
        for paused, killed in ((3, 8), (0, 5), (6, 7), (9, 0)):
            yield from _pause_and_kill(client, [f"every-{every}-{i}" for i in range(5)], paused, killed)
        commands[0].process.terminate()
        yield Claim("the run can then be stopped", [command.status for command in commands], [3] * 5)


def slow_early_delivery(client: Client) -> Claims:
    (client.root / "early.toml").write_text(EARLY_MODEL)
    command = client.start("run early.toml --out run --processes 9 --threads 1 --routing routed --timeout 1")
    client.wait_for("waiting", "run")
    time.sleep(2)
    yield Claim("the slow rank is named, and no relay", _named_for_a_while(client, "run"), "[0]")
    yield Claim("it is waited for, past the timeout", command.status, 0)


def automatic_saves(client: Client) -> Claims:
    command = client.start(f"{RUN} --out run --processes 2 {FAR_END}")
    client.wait_for("running", "run")
    for _ in range(2):
        begin, saved = time.monotonic(), client.status("run")["last_saved_step"]
        wait_until(lambda: client.status("run")["last_saved_step"] > saved, "a save")  # noqa: B023
        yield Claim("`auto` saves every 10 s", time.monotonic() - begin, slice(0, 10))
    command.process.terminate()
    command.finish()
    report = client.report("run")
    yield Claim("for under 3%", report["phase_s"]["checkpoint"] / report["simulate_s"], slice(0, 0.03))


def alone_with_a_finished_run(client: Client) -> Claims:
    client.do_everywhere(f"{RUN} --out run{{}} --duration 100 --timeout 10", 3)
    begin = time.monotonic()
    yield Claim("one machine may resume a finished run", client.do("resume run1 --duration 100").status, 0)
    yield Claim("in a fifth of the timeout", time.monotonic() - begin, slice(0, 4))
    yield Claim("if it names the end", client.do("resume run1 --timeout 1").status, 3)
    yield Claim("but not extend it", client.do("resume run0 --duration 200 --timeout 1").status, 3)
    client.do_everywhere("resume run{} --duration 150 --timeout 10", 3)
    yield from client.is_right("run0", 150)


def peers_that_do_not_belong(client: Client) -> Claims:
    """All of them know the secret."""
    run = f"{RUN} --duration 200 --timeout 30"
    client.do_everywhere(f"{run} --out other{{}}", 2)
    first = client.start(f"{run} --out run0 {client.host_options(0, 2)}")
    second = client.host_options(1, 2)
    for difference in ("--seed 8", "--compression off", "--shares 1,2"):
        command = client.do(f"{run} --out {difference[2:5]} {difference} {second}")
        yield Claim(f"a machine with {difference} is refused", command.status, 2)
    yield Claim("so is a disk of another run", client.do(f"resume other1 {second}").status, 2)
    if client.earlier:
        command = client.start(
            f"{RUN} --duration 200 --timeout 3 --out old {second}", client.earlier
        ).finish()
        yield Claim("an earlier release does not join", command.status, slice(2, 3))
    client.do(f"{run} --out run1 {second}")
    yield Claim("the others wait for the corrected command", first.status, 0)
    yield from client.is_right("run0", 200)


def replacements_with_slow_clocks(client: Client) -> Claims:
    """Two machines are replaced three times, with clocks ahead, right and behind. Needs libfaketime."""
    commands = client.start_everywhere(f"{RUN} --out run{{}} --checkpoint-every 3 --timeout 20 {FAR_END}", 3)
    client.wait_for_a_save("run2", 100)
    for machine, hours in itertools.product((1, 0), (1, 0, -1)):
        client.crash(commands[machine], f"run{machine}")
        shutil.rmtree(client.root / f"run{machine}")
        saved = client.saved_step("run2")
        clock = f"env LD_PRELOAD={FAKETIME} DONT_FAKE_MONOTONIC=1 FAKETIME={hours:+}h"
        resume = f"resume run{machine} {client.host_options(machine, 3)}"
        new = commands[machine] = client.start(resume, wrapper=clock)
        wait_until(lambda: client.saved_step("run2") > saved + 100 or new.process.poll(), "a save")  # noqa: B023
        yield Claim(f"one at {hours:+} h takes part", new.finish().words if new.process.poll() else "", "")
        if new.process.poll():
            return
    commands[2].process.terminate()
    yield Claim("the run can be stopped", statuses(commands), [3, 3, 3])
    end_ms = client.saved_step("run2") // 10 + 50
    client.do_everywhere(f"resume run{{}} --duration {end_ms}", 3)
    yield from client.is_right("run0", end_ms)


def newcomer_with_other_options(client: Client) -> Claims:
    commands = client.start_everywhere(f"{RUN} --out run{{}} --checkpoint-every 3 {FAR_END}", 3)
    client.wait_for_a_save("run2", 100)
    client.crash(commands[0], "run0")
    resume = f"resume run0 {client.host_options(0, 3)}"
    yield Claim("even host 0 cannot change a waiting run", client.do(f"{resume} --compression off").status, 2)
    commands[0] = client.start(resume)
    client.wait_for_a_save("run2", client.saved_step("run2") + 100)
    commands[1].process.terminate()
    yield Claim("the others wait for the corrected command", statuses(commands), [3, 3, 3])
    yield Claim("and keep their options", client.report("run0")["options"]["compression"], "auto")


CASES = (
    full_disk,
    rank_that_keeps_dying,
    signal_during_a_long_build,
    signal_while_a_rank_is_missing,
    waiting_rank_that_loses_its_core,
    second_interrupt,
    slow_peer,
    restart_while_a_rank_is_missing,
    kill_during_a_pause,
    slow_early_delivery,
    automatic_saves,
    alone_with_a_finished_run,
    peers_that_do_not_belong,
    replacements_with_slow_clocks,
    newcomer_with_other_options,
)
