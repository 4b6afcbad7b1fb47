"""Starts of more machines than a launcher calls at first, with the leading ones late or missing."""

import time

from client import Claim, Claims, Client, Command, statuses

MACHINES = 70
UNHEARD = 34  # More than the 32 that are called quickly, and fewer than half.
GAP_S = 4


def _start(client: Client, line: str, machines: range) -> list[Command]:
    return [client.start(f"{line.format(m)} {client.host_options(m, MACHINES)}") for m in machines]


def late_leaders(client: Client) -> Claims:
    """Each group has found a leader of its own by the time a lower one comes."""
    client.reserve_machines(MACHINES)
    run = "run model.toml --out run{} --threads 1 --audit --duration 30"
    for line, end_ms in ((run, 30), ("resume run{} --duration 60", 60)):
        commands = []
        for group in (range(UNHEARD, MACHINES), range(2, UNHEARD), range(2)):
            time.sleep(GAP_S)
            commands += _start(client, line, group)
        yield Claim("all finish", statuses(commands), [0] * MACHINES)
        yield Claim("from the last save", client.report("run0")["first_step"], 10 * (end_ms - 30))
        yield from client.is_right("run0", end_ms)


def missing_leaders(client: Client) -> Claims:
    """The folder is shared, since so many neighbours would take both copies of a part with them."""
    client.reserve_machines(MACHINES)
    commands = client.do_everywhere("run model.toml --out run --threads 1 --audit --duration 30", MACHINES)
    yield Claim("all finish", statuses(commands), [0] * MACHINES)
    commands = _start(client, "resume run --duration 60 --timeout 10", range(UNHEARD, MACHINES))
    yield Claim("without the first ones, all give up", statuses(commands), [3] * len(commands))
    commands = [client.start(command.with_shorter_list()) for command in commands]
    yield Claim("the majority finds itself", statuses(commands), [0] * len(commands))
    yield Claim("whole", client.report("run")["layout"]["hosts"], len(commands))
    yield Claim("and goes on from the last save", client.report("run")["first_step"], 300)
    yield from client.is_right("run", 60)


CASES = (late_leaders, missing_leaders)
