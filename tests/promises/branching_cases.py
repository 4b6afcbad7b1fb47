"""Branches from a step at which a burst is in flight."""

import random
import re
import shutil
import signal
import time

from client import FAR_END, Claim, Claims, Client, statuses
from processes import send, wait_until

WARM = "run model.toml --audit --duration 104.2 --checkpoint-every 30 --threads 2 --workers 1"
PULSE = """
[[stimulus]]
model = "dc_generator"
target = "E"
amplitude = 150.0
start = {start}

[[stimulus]]
model = "noise_generator"
target = "I"
std = 200.0
start = {start}
"""
LATE_INPUT = """
[[population]]
name = "late"
size = 3
model = "parrot_neuron"

[[projection]]
name = "late"
source = "late"
target = "E"
rule = "fixed_indegree"
indegree = 1
weight = 100.0
delay = 2.0
gain = 1

[[stimulus]]
model = "spike_generator"
target = "late"
spike_times = [110, 140]
"""


def _add_pulse(client: Client, start_ms: float) -> None:
    model = (client.root / "model.toml").read_text()
    (client.root / "pulse.toml").write_text(model + PULSE.format(start=start_ms))


def branch_across_machines(client: Client) -> Claims:
    """The origin's first disk is lost, and the branch has one more machine."""
    client.use("delays.toml")
    _add_pulse(client, 104.2)
    client.do_everywhere(f"{WARM} --out warm/{{}}", 3)
    shutil.rmtree(client.root / "warm/0")
    before = client.fingerprint("warm")
    branch = "branch warm/{0} --out new{0} --model pulse.toml --duration 130 --processes 5"
    yield Claim("the branch finishes", statuses(client.do_everywhere(branch, 4)), [0] * 4)
    yield Claim("from the origin's last step", client.report("new0")["first_step"], 1042)
    yield Claim("the origin is only read", client.fingerprint("warm"), before)
    shutil.rmtree(client.root / "warm")
    client.do_everywhere("branch new{0} --out twig{0} --duration 150", 4)
    yield from client.is_right("twig0", 150, "pulse.toml")


def branch_under_faults(client: Client) -> Claims:
    """No audit, since that changes what a checkpoint holds. The origin has crashed."""
    client.use("delays.toml")
    commands = client.start_everywhere(f"run model.toml --out warm{{}} --checkpoint-every 3 {FAR_END}", 3)
    client.wait_for_a_save("warm0", 1000)
    yield Claim("a running origin is refused", client.do("branch warm0 --out early").status, 2)
    for machine, command in enumerate(commands):
        client.crash(command, f"warm{machine}")
    saved = max(client.saved_step(f"warm{machine}") for machine in range(3))
    _add_pulse(client, saved // 10 + 4)
    branch = f"branch warm{{0}} --out new{{0}} --model pulse.toml {FAR_END}"
    commands = client.start_everywhere(branch, 3)
    wait_until(lambda: commands[1].has_ended() or client.status("new1")["state"] == "running", "the branch")
    if commands[1].has_ended():
        yield Claim("a crash within a save is refused", statuses(commands), [2, 2, 2])
        yield Claim(
            "with the step to give", commands[1].finish().words, re.compile(f"--from-step {saved} or")
        )
        commands = client.start_everywhere(f"{branch} --from-step {saved}", 3)
    send(client.wait_for("running", "new1"), signal.SIGKILL)
    client.wait_for_a_save("new0", saved + 100)
    client.crash(commands[0], "new0")
    for folder in ("new0", "warm0", "warm1", "warm2"):
        shutil.rmtree(client.root / folder)
    commands[0] = client.start(f"resume new0 {client.host_options(0, 3)}")
    client.wait_for_a_save("new0", client.saved_step("new1") + 100)
    commands[2].process.terminate()
    yield Claim("the branch outlives its origin and a disk", statuses(commands), [3, 3, 3])
    end_ms = client.saved_step("new0") // 10 + 20
    client.do_everywhere(f"resume new{{}} --duration {end_ms}", 3)
    client.do(f"reference pulse.toml --out reference --duration {end_ms}")
    yield from client.has_the_record_of("new0", "reference")


def branch_with_other_parameters(client: Client) -> Claims:
    client.use("bursting.toml")
    client.do(f"{WARM} --out warm --processes 2")
    for change in ("projection.2.indegree=21", "simulation.seed=8", "population.I.size=200"):
        refusal = client.do(f"branch warm --out other --duration 200 --set {change}")
        yield Claim(f"{change} is refused", refusal.status, 2)
        yield Claim("by name", refusal.words, re.compile("projection|seed|size"))
    changes = "--duration 200 --set synapse_type.learning.params.lambda=0 --set population.E.params.I_e=50"
    client.do(f"branch warm --out frozen {changes}")
    client.do(f"branch warm --out spread {changes} --processes 3 --compression off")
    yield from client.has_the_record_of("spread", "frozen")
    warm, frozen = (
        client.do(f"weights {name} --synapse-type learning").output for name in ("warm", "frozen")
    )
    yield Claim("`lambda = 0` keeps the learned weights", *(sorted(t.splitlines()) for t in (frozen, warm)))
    shared = [client.do(f"spikes {name} --to 104.2").output.splitlines() for name in ("frozen", "warm")]
    yield Claim("the branch has the origin's record", *shared)


def branch_that_loses_its_files(client: Client) -> Claims:
    """Its model would give another record from step 0."""
    client.do(f"{WARM} --out warm --processes 2")
    for name in ("whole", "mended", "orphan"):
        client.do(f"branch warm --out {name} --duration 200 --set population.E.params.I_e=50")
    for path in (*client.stored("mended"), *client.stored("orphan")):
        path.unlink()
    yield Claim("it turns to its origin", client.do("resume mended").status, 0)
    yield from client.has_the_record_of("mended", "whole")
    shutil.rmtree(client.root / "warm")
    client.do(f"{WARM} --out warm --seed 8")
    yield Claim("but not to another run in its place", client.do("resume orphan").status, 2)
    shutil.rmtree(client.root / "warm")
    yield Claim("without one it is refused", client.do("resume orphan").status, 2)


def _weights(client: Client, folder: str, factor: float = 1) -> list[tuple[list[str], float]]:
    header, *rows = (
        row.split(",") for row in client.do(f"weights {folder} --synapse-type learning").output.splitlines()
    )
    return sorted((row[:2], factor * float(row[header.index("weight")])) for row in rows)


def branch_with_a_gain(client: Client) -> Claims:
    """The origin's last checkpoint is brief. Its extra projection has carried no spike yet."""
    with (client.root / "model.toml").open("a") as model:
        model.write(LATE_INPUT)
    (client.root / "tripled.toml").write_text(
        (client.root / "model.toml").read_text().replace("gain = 1", "gain = 3")
    )
    client.do(f"{WARM} --out warm --processes 2 --weights-every 50")
    client.do("branch warm --out late --duration 200 --set projection.late.gain=3 --processes 3")
    yield from client.is_right("late", 200, "tripled.toml")
    halved = "--set projection.0.gain=0.5"
    frozen = "--duration 110 --set synapse_type.learning.params.lambda=0"
    client.do(f"branch warm --out still {halved} {frozen}")
    yield Claim("learned weights are scaled", _weights(client, "still"), _weights(client, "warm", 0.5))
    client.do(f"branch warm --out whole --duration 300 {halved} --weights-every checkpoint")
    for end_ms, processes in ((110, 3), (150, 1), (220, 4), (300, 4)):
        options = f"--duration {end_ms} --processes {processes} --checkpoint-every 3"
        client.do(f"branch warm --out hops --resume {halved} {options}")
    yield Claim("`--resume` goes on", client.report("hops")["first_step"], 2200)
    yield from client.has_the_record_of("hops", "whole")
    yield from client.has_the_weights_of("hops", "whole")


def branch_that_is_requeued(client: Client) -> Claims:
    """The same command follows each crash, from the branch's first moment on. Later the origin moves on."""
    client.use("bursting.toml")
    client.do_everywhere(f"{WARM} --out warm{{}} --weights-every 50", 3)
    change = "--set projection.0.gain=0.7 --set projection.2.gain=1.2 --set population.E.params.V_m=5"
    client.do_everywhere(f"branch warm{{0}} --out whole{{0}} {change} --duration 150", 3)
    branch, draws = (
        f"branch warm{{0}} --out new{{0}} --resume {change} --checkpoint-every 3",
        random.Random(1),
    )
    for attempt in range(12):
        commands = client.start_everywhere(f"{branch} {FAR_END}", 3)
        for machine in draws.sample(range(3), 3):
            time.sleep(draws.uniform(0, 0.008 * attempt))
            client.crash(commands[machine], f"new{machine}")
    end_ms = max(150, *(client.saved_step(f"new{machine}") // 10 + 20 for machine in range(3)))
    commands = client.do_everywhere(f"{branch} --duration {end_ms}", 3)
    yield Claim("the branch finishes", [command.words for command in commands if command.status], [])
    client.do_everywhere("resume warm{} --duration 130", 3)
    shutil.rmtree(client.root / "new1")
    commands = client.do_everywhere(f"{branch} --duration {end_ms + 30}", 3)
    yield Claim("and outlives a disk", [command.words for command in commands if command.status], [])
    client.do_everywhere(f"resume whole{{}} --duration {end_ms + 30}", 3)
    yield from client.has_the_record_of("new0", "whole0")
    yield from client.has_the_weights_of("new0", "whole0")
    commands = client.do_everywhere(f"{branch.replace('0.7', '0.8')} --duration {end_ms + 60} --timeout 5", 3)
    yield Claim("another branch there is refused", statuses(commands), [2, 2, 2])


CASES = (
    branch_with_a_gain,
    branch_that_is_requeued,
    branch_across_machines,
    branch_under_faults,
    branch_with_other_parameters,
    branch_that_loses_its_files,
)
