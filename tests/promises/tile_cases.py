"""Workers that read any row and update any tile, over a range of delays and with many synapse types."""

import random
import signal
import time

from client import Claim, Claims, Client
from processes import send, stalled, threads_of

DELAYS = ((0.1, 0.1), (0.1, 3.3), (0.3, 25.0), (0.7, 1.6), (1.6, 1.7), (3.1, 60.0), (9.7, 10.0))
DRAWN = '{{ distribution = "uniform", min = {}, max = {} }}'
TYPE = '[[synapse_type]]\nname = "type{}"\ncopy_of = "{}"\n'
PROJECTION = """[[projection]]
source = "E"
target = "E"
synapse_type = "type{}"
rule = "fixed_total_number"
N = {}
weight = 1.5
delay = {}
"""


def _write_model(client: Client, name: str, shortest: float, longest: float) -> None:
    client.use("tiles.toml")
    text = (client.root / "model.toml").read_text().replace("delay = 0.3", f"delay = {shortest}")
    delay = DRAWN.format(shortest, longest) if shortest < longest else str(longest)
    (client.root / name).write_text(text.replace(DRAWN.format(0.3, 25.0), delay))


def _any_layout(draws: random.Random, workers: int) -> str:
    sharing = draws.choice(["by-source", "by-source", "by-target"])
    weights_every = draws.choice(["20", "1000", "checkpoint"])
    sizes = f"--processes {draws.choice([1, 2])} --threads {workers + draws.randrange(3)} --workers {workers}"
    return f"{sizes} --sharing {sharing} --weights-every {weights_every}"


def _run_with_late_threads(client: Client, line: str, folder: str, draws: random.Random) -> None:
    """A resume is also stopped by a signal, as soon as it simulates."""
    command, is_signalled = client.start(line), False
    while command.process.poll() is None:
        pids = client.status(folder).get("pids", [])
        if pids and not is_signalled and "going on" in command.words_so_far():
            send(pids[:1], signal.SIGUSR1)
            is_signalled = True
        threads = threads_of(pids)
        for thread in draws.sample(threads, min(len(threads), 4)):
            with stalled(thread):
                time.sleep(0.003)


def _hop_through_layouts(client: Client, name: str, audit: bool, draws: random.Random) -> Claims:
    """Runs the model of that name, with ends inside intervals."""
    model, end_ms = f"{name}.toml", 0.0
    for workers in draws.sample([1, 2, 3, 5, 8, 13], 5):
        end_ms = round(end_ms + draws.uniform(15, 45), 1)
        line = f"run {model} --out {name} --resume {'--audit' * audit} --checkpoint-every 10"
        line += f" --duration {end_ms} {_any_layout(draws, workers)}"
        _run_with_late_threads(client, line, name, draws)
        finish = client.do(line)
        yield Claim(f"`{line}` finishes", finish.words if finish.status else "", "")
    if audit:
        yield from client.is_right(name, end_ms, model)
    else:
        client.do(f"reference {model} --out reference-{name} --duration {end_ms}")
        yield from client.has_the_record_of(name, f"reference-{name}", model)
        yield from client.has_the_weights_of(name, f"reference-{name}")


def short_and_long_delays(client: Client) -> Claims:
    """Every other run has an audit."""
    draws = random.Random(1)
    for number, (shortest, longest) in enumerate(DELAYS):
        _write_model(client, f"delays{number}.toml", shortest, longest)
        yield from _hop_through_layouts(client, f"delays{number}", number % 2 == 1, draws)


def many_types(client: Client) -> Claims:
    """200 more types, of all three kinds, which come from all sources, from a few, or from none."""
    draws = random.Random(2)
    for number, indegrees in enumerate([(3,), (0.02, 0.02, 0), (6, 0.02, 0)]):
        client.use("bursting.toml")
        text = (client.root / "model.toml").read_text()
        for i in range(200):
            kind = draws.choice(["static_synapse", "static_synapse", "learning", "depressing"])
            text += TYPE.format(i, kind)
            if count := round(809 * draws.choice(indegrees)):
                text += PROJECTION.format(i, count, DRAWN.format(1.5, 9.0))
        (client.root / f"types{number}.toml").write_text(text)
        yield from _hop_through_layouts(client, f"types{number}", number != 1, draws)


CASES = (short_and_long_delays, many_types)
