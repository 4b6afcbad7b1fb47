"""Workers that read any row and update any tile, over a range of delays."""

import random
import signal
import time

from client import Claim, Claims, Client
from processes import send, stalled, threads_of

DELAYS = ((0.1, 0.1), (0.1, 3.3), (0.3, 25.0), (0.7, 1.6), (1.6, 1.7), (3.1, 60.0), (9.7, 10.0))
DRAWN = '{{ distribution = "uniform", min = {}, max = {} }}'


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


def short_and_long_delays(client: Client) -> Claims:
    """Each run hops through layouts, with ends inside intervals. Every other one has an audit."""
    draws = random.Random(1)
    for number, (shortest, longest) in enumerate(DELAYS):
        model, folder, audit = f"delays{number}.toml", f"run{number}", "--audit" * (number % 2)
        _write_model(client, model, shortest, longest)
        end_ms = 0.0
        for workers in draws.sample([1, 2, 3, 5, 8, 13], 5):
            end_ms = round(end_ms + draws.uniform(15, 45), 1)
            line = f"run {model} --out {folder} --resume {audit} --checkpoint-every 10 --duration {end_ms}"
            line += f" {_any_layout(draws, workers)}"
            _run_with_late_threads(client, line, folder, draws)
            finish = client.do(line)
            yield Claim(f"`{line}` finishes", finish.words if finish.status else "", "")
        if audit:
            yield from client.is_right(folder, end_ms, model)
        else:
            client.do(f"reference {model} --out reference{number} --duration {end_ms}")
            yield from client.has_the_record_of(folder, f"reference{number}", model)
            yield from client.has_the_weights_of(folder, f"reference{number}")


CASES = (short_and_long_delays,)
