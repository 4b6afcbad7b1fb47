"""A machine is given up and replaced, but was only asleep. All need root."""

import re
import shutil
import signal
import time
from collections.abc import Callable

from client import FAR_END, Claim, Claims, Client
from processes import send, wait_until
from subnet import Box, Subnet

RESUME = "resume {}"
RANKS_PER_MACHINE = 2


def _begin(client: Client, count: int, timeout_s: int = 60) -> Subnet:
    subnet = Subnet(client, count)
    layout = f"--processes {RANKS_PER_MACHINE * count} --threads 1"
    for box in subnet.boxes:
        box.start(
            f"run model.toml --out {{}} --audit {layout} --checkpoint-every 3 --timeout {timeout_s} {FAR_END}"
        )
    _save_again(client, subnet)
    return subnet


def _saved(client: Client, subnet: Subnet) -> int:
    return max(client.status(box.folder).get("last_saved_step", 0) for box in subnet.boxes)


def _save_again(client: Client, subnet: Subnet, steps: int = 100) -> None:
    goal = _saved(client, subnet) + steps

    def has_saved(box: Box) -> bool:
        status = client.status(box.folder)
        return status["state"] == "running" and status["last_saved_step"] > goal

    wait_until(lambda: all(map(has_saved, subnet.boxes)) or any(_exits(subnet.boxes)), "a new save")


def _exits(boxes: list[Box]) -> list[str]:
    return [box.command.finish().words for box in boxes if box.command.process.poll() is not None]


def _replace(client: Client, subnet: Subnet, index: int, steps: int = 100) -> tuple[Box, Box]:
    """Gives the sleeper and its successor, which has saved so many steps."""
    sleeper = subnet.boxes[index]
    sleeper.sleep()
    successor = subnet.replace(index)
    successor.start(RESUME)
    _save_again(client, subnet, steps)
    return sleeper, successor


def _all_go_on(client: Client, subnet: Subnet, saved: int, witness: Box) -> Claims:
    """The witness's last recovery counts. Then the run is stopped, and finished."""
    _save_again(client, subnet)
    yield Claim("no healthy machine has stopped", _exits(subnet.boxes), [])
    subnet.boxes[0].command.process.terminate()
    statuses = [box.command.status for box in subnet.boxes]
    yield Claim("a signal stops them all", statuses, [3] * len(statuses))
    steps = re.findall(r"going on from step (\d+)", witness.command.finish().words) or ["0"]
    yield Claim("no saved step was lost", max(saved - int(steps[-1]), 0), 0)
    end_ms = _saved(client, subnet) // 10 + 50
    for box in subnet.boxes:
        box.start(f"{RESUME} --duration {end_ms}")
    yield Claim("the run finishes", [box.command.status for box in subnet.boxes], [0] * len(statuses))
    yield from client.is_right(subnet.boxes[0].folder, end_ms)


def _is_turned_away(sleeper: Box) -> Claims:
    begin = time.monotonic()
    sleeper.wake()
    yield Claim("the woken machine exits", sleeper.command.status, 3)
    yield Claim("long before the timeout", time.monotonic() - begin, slice(0, 20))


def waking_beside_the_successor(client: Client) -> Claims:
    subnet = _begin(client, 3)
    for index in (2, 0):
        sleeper, successor = _replace(client, subnet, index, 1000)
        saved = _saved(client, subnet)
        yield from _is_turned_away(sleeper)
    successor.crash()
    successor.start(RESUME)
    yield from _all_go_on(client, subnet, saved, successor)


def _waking_while_the_successor_is_down(
    client: Client, count: int, index: int, unsettle: Callable[[Box], None]
) -> Claims:
    subnet = _begin(client, count)
    sleeper, successor = _replace(client, subnet, index, 1000)
    others = [box for box in subnet.boxes if box is not successor]
    successor.crash()
    saved = _saved(client, subnet)
    for box in others:
        unsettle(box)
    sleeper.take_address()
    yield from _is_turned_away(sleeper)
    time.sleep(2)
    missing = [RANKS_PER_MACHINE * index + rank for rank in range(RANKS_PER_MACHINE)]
    for box in others:
        yield Claim("the run waits for the successor", client.status(box.folder)["waiting_for"], missing)
    successor.take_address()
    successor.start(RESUME)
    yield from _all_go_on(client, subnet, saved, successor)


def waking_among_neighbours(client: Client) -> Claims:
    yield from _waking_while_the_successor_is_down(client, 3, 0, lambda _: None)


def waking_among_new_neighbours(client: Client) -> Claims:
    """Only a machine's first rank talks to other machines."""

    def kill_the_first_rank(box: Box) -> None:
        send(client.status(box.folder)["pids"][:1], signal.SIGKILL)
        time.sleep(0.5)

    yield from _waking_while_the_successor_is_down(client, 3, 1, kill_the_first_rank)


def waking_among_new_processes(client: Client) -> Claims:
    def reboot(box: Box) -> None:
        box.crash()
        box.start(RESUME)

    yield from _waking_while_the_successor_is_down(client, 2, 1, reboot)


def waking_where_nobody_knows(client: Client) -> Claims:
    subnet = _begin(client, 2)
    other = subnet.boxes[0]
    sleeper, successor = _replace(client, subnet, 1, 20_000)
    for box in subnet.boxes:
        box.crash()
    saved = _saved(client, subnet)
    shutil.rmtree(other.folder)
    other.start(RESUME)
    sleeper.take_address()
    yield from _is_turned_away(sleeper)
    yield Claim("the witness stops the other too", other.command.status, 3)
    successor.take_address()
    for box in subnet.boxes:
        box.start(RESUME)
    yield from _all_go_on(client, subnet, saved, successor)


def waking_with_an_old_failure(client: Client) -> Claims:
    subnet = _begin(client, 3, timeout_s=4)
    sleeper, others = subnet.boxes[2], subnet.boxes[:2]
    sleeper.sleep(silent=False)
    yield Claim("the others time out", [box.command.status for box in others], [3, 3])
    saved = _saved(client, subnet)
    successor = subnet.replace(2)
    for box in others:
        box.start(RESUME)
    time.sleep(0.3)
    sleeper.wake()
    time.sleep(0.7)
    successor.start(RESUME)
    yield Claim("the woken machine exits", sleeper.command.status, 3)
    yield from _all_go_on(client, subnet, saved, successor)


CASES = (
    waking_beside_the_successor,
    waking_among_neighbours,
    waking_among_new_neighbours,
    waking_among_new_processes,
    waking_where_nobody_knows,
    waking_with_an_old_failure,
)
