"""--evict-after, on machines with networks of their own. All need root."""

import re
import time
from pathlib import Path

from client import FAR_END, Claim, Claims, Client
from processes import wait_until
from subnet import Box, Subnet

EVICT_AFTER_S = 3
OPTIONS = f"--audit --threads 1 --checkpoint-every 3 --evict-after {EVICT_AFTER_S} {FAR_END}"
RUN = "run model.toml --out {} " + OPTIONS


def _saved(client: Client, boxes: list[Box]) -> int:
    return max(int(client.status(box.folder).get("last_saved_step", 0)) for box in boxes)


def _save_again(client: Client, boxes: list[Box]) -> None:
    goal = _saved(client, boxes) + 100
    wait_until(lambda: all(_saved(client, [box]) > goal for box in boxes), "a new save")


def _finish(client: Client, boxes: list[Box]) -> Claims:
    end_ms = _saved(client, boxes) // 10 + 50
    for box in boxes:
        box.start(f"resume {{}} --duration {end_ms}")
    yield Claim("the run finishes", [box.command.status for box in boxes], [0] * len(boxes))
    yield from client.is_right(boxes[0].folder, end_ms)


def evicting_across_a_cut(client: Client) -> Claims:
    boxes = Subnet(client, 5).boxes
    for box in boxes:
        box.start(f"{RUN} --processes 8")
    _save_again(client, boxes)
    for minority in ([boxes[0], boxes[2]], [boxes[1]]):
        boxes = [box for box in boxes if box not in minority]
        saved, begin = _saved(client, boxes), time.monotonic()
        for box in minority:
            box.cut_off()
        _save_again(client, boxes)
        yield Claim("the majority goes on", time.monotonic() - begin, slice(EVICT_AFTER_S, EVICT_AFTER_S + 5))
        states = {client.status(box.folder)["state"] for box in minority}
        yield Claim("the minority waits", sorted(states), ["waiting"])
        for box in minority:
            box.wake()
        for box in minority:
            yield Claim(
                "and leaves when the cut heals", box.command.finish().words, re.compile("was evicted")
            )
        _save_again(client, boxes)
    boxes[0].command.process.terminate()
    yield Claim("a signal stops the others", [box.command.status for box in boxes], [3, 3])
    step = int(re.findall(r"going on from step (\d+)", boxes[0].command.finish().words)[-1])
    yield Claim("no saved step was lost", max(saved - step, 0), 0)
    yield from _finish(client, boxes)


def evicting_without_room(client: Client) -> Claims:
    """The first machine sees a control group of its own, whose limit falls while it runs."""
    limit, script = Path(client.root, "group/memory.max").resolve(), Path(client.root, "limited.sh").resolve()
    limit.parent.mkdir()
    script.write_text(f'mount --bind {limit.parent} /sys/fs/cgroup && exec "$@"\n')
    boxes = Subnet(client, 3).boxes
    boxes[0].start(RUN, within=f"unshare --mount sh {script}")
    for box in boxes[1:]:
        box.start(RUN)
    _save_again(client, boxes)
    limit.write_text("1000000\n")
    boxes[2].crash()
    for box in boxes[:2]:
        yield Claim("all stop", box.command.status, 3)
        yield Claim("and say why", box.command.finish().words, re.compile("without the evicted .* too large"))
    yield from _finish(client, boxes)


CASES = (evicting_across_a_cut, evicting_without_room)
