"""--evict-after. The cases with a `Subnet` need root."""

import re
import shutil
import signal
import time
from pathlib import Path

from client import FAR_END, Claim, Claims, Client, Command, statuses
from processes import send, wait_until
from subnet import Box, Subnet

EVICT_AFTER_S = 3
OPTIONS = f"--audit --threads 1 --checkpoint-every 3 --evict-after {EVICT_AFTER_S} {FAR_END}"
RUN = "run model.toml --out {} " + OPTIONS


def _saved(client: Client, boxes: list[Box]) -> int:
    return max(int(client.status(box.folder).get("last_saved_step", 0)) for box in boxes)


def _save_again(client: Client, boxes: list[Box]) -> None:
    goal = _saved(client, boxes) + 100
    wait_until(lambda: all(_saved(client, [box]) > goal for box in boxes), "a new save")


def _finish(client: Client, boxes: list[Box], has_shorter_list: bool = False) -> Claims:
    end_ms = _saved(client, boxes) // 10 + 50
    for box in boxes:
        if has_shorter_list:
            box.take_shorter_list()
        box.start(f"resume {{}} --duration {end_ms}")
    yield Claim("the run finishes", [box.command.status for box in boxes], [0] * len(boxes))
    yield from client.is_right(boxes[0].folder, end_ms)


def evicting_across_a_cut(client: Client) -> Claims:
    yield from _evict_across_cuts(client, 5, [[0, 2], [1]])


def evicting_across_three_cuts(client: Client) -> Claims:
    yield from _evict_across_cuts(client, 6, [[0, 1], [2], [3]])


def _evict_across_cuts(client: Client, count: int, cuts: list[list[int]]) -> Claims:
    boxes = Subnet(client, count).boxes
    for box in boxes:
        box.start(f"{RUN} --processes 8")
    _save_again(client, boxes)
    for minority in [[boxes[each] for each in cut] for cut in cuts]:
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
            told = re.compile("was evicted|has gone on without these processes")  # The witness may be first.
            yield Claim("and leaves when the cut heals", box.command.finish().words, told)
        _save_again(client, boxes)
    boxes[0].command.process.terminate()
    yield Claim("a signal stops the others", [box.command.status for box in boxes], [3, 3])
    step = int(re.findall(r"going on from step (\d+)", boxes[0].command.finish().words)[-1])
    yield Claim("no saved step was lost", max(saved - step, 0), 0)
    yield from _finish(client, boxes, has_shorter_list=True)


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


def _begin(client: Client, count: int) -> list[Command]:
    client.use("delays.toml")
    commands = client.start_everywhere(f"run model.toml --out run{{}} {OPTIONS} --timeout 8", count)
    client.wait_for_a_save("run0", 500)
    return commands


def _finish_together(client: Client, count: int) -> Claims:
    saved = max(client.saved_step(f"run{machine}") for machine in range(count))
    commands = client.do_everywhere(f"resume run{{}} --duration {saved // 10 + 50}", count)
    yield Claim("a resume takes all machines back", statuses(commands), [0] * count)
    yield Claim("from the last save", client.report("run0")["first_step"], slice(saved, saved + 30))
    yield from client.is_right("run0", saved // 10 + 50)


def too_few_to_evict(client: Client) -> Claims:
    """One disk is left, or machines that lack the copy of a part."""
    client.reserve_machines(7)
    for count, lost in ((2, [1]), (7, [1, 4, 5])):
        commands = _begin(client, count)
        for machine in lost:
            send([commands[machine].process.pid], signal.SIGKILL)
        left = [machine for machine in range(count) if machine not in lost]
        time.sleep(1)
        saved = [client.saved_step(f"run{machine}") for machine in left]
        ends = statuses([commands[machine] for machine in left])
        yield Claim(f"without {lost} of {count}, the others exit", ends, [3] * len(left))
        yield Claim("with the same saved step", [client.saved_step(f"run{m}") for m in left], saved)
        yield from _finish_together(client, count)
        for machine in range(count):
            shutil.rmtree(client.root / f"run{machine}")


def rival_majorities(client: Client) -> Claims:
    yield from _resume_the_evicted(client, [[0, 2], [4]])


def rivals_of_three_evictions(client: Client) -> Claims:
    yield from _resume_the_evicted(client, [[0], [2], [4]])


def _resume_the_evicted(client: Client, evictions: list[list[int]]) -> Claims:
    """Machines 0, 2 and 4 are evicted. Later these three, a majority of the list, are resumed alone."""
    commands = _begin(client, 5)
    for lost in evictions:
        for machine in lost:
            send([commands[machine].process.pid], signal.SIGKILL)
        time.sleep(1)
        client.wait_for_a_save("run1", client.saved_step("run1") + 100)
    commands[1].process.terminate()
    yield Claim("two of five have gone on", statuses([commands[1], commands[3]]), [3, 3])
    saved = [client.saved_step(f"run{machine}") for machine in (0, 2, 4)]
    rivals = [client.start(f"resume run{machine} {client.host_options(machine, 5)}") for machine in (0, 2, 4)]
    yield Claim("the evicted machines do not go on", statuses(rivals), [3, 3, 3])
    yield Claim("and save nothing", [client.saved_step(f"run{machine}") for machine in (0, 2, 4)], saved)
    yield from _finish_together(client, 5)


def missing_at_a_resume(client: Client) -> Claims:
    """The first machine does not come back, and the run finishes without it."""
    commands = _begin(client, 4)
    commands[0].process.terminate()
    statuses(commands)
    saved = client.saved_step("run0")
    resume = f"resume run{{}} --duration {saved // 10 + 50}"
    commands = [client.start(f"{resume.format(m)} {client.host_options(m, 4)}") for m in (1, 2, 3)]
    yield Claim("the others give up", statuses(commands), [3, 3, 3])
    commands = [client.start(command.with_shorter_list()) for command in commands]
    yield Claim("and finish with the list that they print", statuses(commands), [0, 0, 0])
    yield Claim("from the last save", client.report("run1")["first_step"], saved)
    yield from client.is_right("run1", saved // 10 + 50)
    yield Claim("the first machine does not claim the end", client.status("run0")["state"], "stopped")
    yield from _finish_together(client, 4)


CASES = (
    evicting_across_a_cut,
    evicting_across_three_cuts,
    evicting_without_room,
    too_few_to_evict,
    rival_majorities,
    rivals_of_three_evictions,
    missing_at_a_resume,
)
