"""A machine that is slow for a while. Its share shows in the size of its part of each checkpoint."""

import contextlib
import signal
import statistics
import time

from client import FAR_END, Claim, Claims, Client, statuses
from processes import send, wait_until

MACHINES = 4
SLOWED = 2


def _share(client: Client) -> float:
    """As a multiple of an equal one. It is NaN if a new checkpoint has just removed the saved one."""
    with contextlib.suppress(OSError, IndexError):
        parts = client.stored("run", f"step{client.saved_step('run'):010}-*/*.state")[-MACHINES:]
        sizes = [part.stat().st_size for part in parts]
        return sizes[SLOWED] / statistics.mean(sizes)
    return float("nan")


def machine_that_recovers(client: Client) -> Claims:
    client.use("delays.toml")
    run = f"run model.toml --out run --threads 1 --audit --checkpoint-every 90 {FAR_END}"
    commands = client.start_everywhere(run, MACHINES)
    client.wait_for_a_save("run", 0)
    pids = [client.wait_for("running", "run")[SLOWED]]

    def has_lost_neurons() -> bool:
        for _ in range(10):
            send(pids, signal.SIGSTOP)
            time.sleep(0.03)
            send(pids, signal.SIGCONT)
            time.sleep(0.01)
        return _share(client) < 0.6

    wait_until(has_lost_neurons, "the slowed machine to lose neurons", 0)
    wait_until(lambda: _share(client) > 0.8, "the recovered machine to get them back")
    commands[0].process.terminate()
    yield Claim("a signal stops all", statuses(commands), [3] * MACHINES)
    shares = [float(share) for share in client.report("run")["shares"].replace("equal", "1,1,1,1").split(",")]
    yield Claim("the report has its share", shares[SLOWED] / statistics.mean(shares), slice(0.7, 1.5))
    yield Claim("and both moves", client.report("run")["rebalancings"], slice(2, 20))
    end_ms = client.saved_step("run") // 10 + 20
    commands = client.do_everywhere(f"resume run --duration {end_ms}", MACHINES)
    yield Claim("the run finishes", statuses(commands), [0] * MACHINES)
    yield from client.is_right("run", end_ms)


CASES = (machine_that_recovers,)
