"""A PyNEST script that changes its network between calls, while its machines fail. Needs root and NumPy."""

import shutil
import time
from pathlib import Path

from client import Claim, Claims, Client, statuses
from machines import HERE
from processes import wait_until
from subnet import Box, Subnet

SCRIPT = HERE / "changing_script.py"


class Served:
    """The script on the first machine, those that serve it, and their faults."""

    def __init__(self, client: Client, count: int, options: str) -> None:
        self._client, self._draws = client, client.draws
        self._boxes = Subnet(client, count).boxes
        self._script = f"{SCRIPT} {self._draws.randrange(1, 10_000)}"
        self._options = f"{options} --processes {count + self._draws.choice([0, 2])} --threads 2 --workers 1"
        self._options += f" --checkpoint-every {self._draws.choice(['auto', 3, 40])} --out {{}}"
        for box in self._boxes:
            self._start(box)

    def await_the_start(self) -> None:
        wait_until(lambda: all(any(Path(box.folder).glob("run-*")) for box in self._boxes), "a run", 0.001)
        time.sleep(self._draws.choice([0, 0.03, 0.1, 0.3]))

    def await_calls(self) -> None:
        command = self._boxes[0].command
        goal = command.bytes().count(b"\n") + self._draws.randint(2, 6)
        wait_until(lambda: command.bytes().count(b"\n") >= goal, "the script to go on")
        time.sleep(self._draws.uniform(0, 0.2))

    def kill_a_rank(self) -> None:
        box = self._draws.choice(self._boxes)
        box.kill_a_rank(self._last_run(box))

    def kill_twice(self) -> None:
        self.kill_a_rank()
        time.sleep(self._draws.uniform(0, 0.3))
        self.kill_a_rank()

    def pause_or_cut(self) -> None:
        box = self._draws.choice(self._boxes)
        self._draws.choice([box.sleep, box.cut_off])()
        time.sleep(self._draws.uniform(0.5, 2.5))
        box.wake()

    def crash(self) -> None:
        box = self._draws.choice(self._boxes[1:])
        box.crash()
        self._start(box)

    def lose_a_disk(self) -> None:
        box = self._draws.choice(self._boxes[1:])
        box.crash()
        shutil.rmtree(box.folder)
        self._start(box)

    def lose_a_machine(self) -> None:
        box = self._boxes.pop(self._draws.randrange(1, len(self._boxes)))
        self._client.callback(box.crash)
        self._draws.choice([box.crash, box.sleep, box.cut_off])()

    def lose_a_link(self) -> None:
        stays, goes = sorted(self._draws.sample(self._boxes[1:], 2), key=self._boxes.index)
        stays.cut_link_to(goes)
        self._client.callback(goes.crash)
        self._boxes.remove(goes)

    def finish(self) -> Claims:
        client, enough = self._client, self._client.root / "enough"
        enough.touch()
        ends = statuses([box.command.finish() for box in self._boxes])
        yield Claim("all end with the script", ends, [0] * len(ends))
        enough.unlink()
        lines = self._boxes[0].command.output.splitlines()
        alone = client.start_script(f"--threads 1 {self._script} {len(lines)}").finish()
        yield Claim("each call reads what it reads on one machine", lines, alone.output.splitlines())
        yield from self._kept_run_is_right()

    def finish_without_the_script(self) -> Claims:
        """Its machine is lost with its disk."""
        client, first = self._client, self._boxes[0]
        runs = list(map(self._last_run, self._boxes))
        client.wait_for_a_save(runs[0], 3000)
        first.crash()
        saved, calls = client.saved_step(runs[0]), first.command.output.count("\n") + 1
        shutil.rmtree(first.folder)
        ends = statuses([box.command.finish() for box in self._boxes[1:]])
        yield Claim("the others give up", ends, [3] * len(ends))
        for box, run in zip(self._boxes, runs, strict=True):
            box.start(f"resume {run} --processes {len(runs) + 1} --sharing by-block")
        yield Claim("the kept run goes on", statuses([box.command for box in self._boxes]), [0] * len(runs))
        yield Claim("no saved step is lost", max(saved - client.report(runs[0])["first_step"], 0), 0)
        yield from self._kept_run_is_right()
        client.start_script(f"--out alone {self._script} {calls}").finish()
        end_ms = client.report(runs[0])["last_step"] / 10
        records = [client.do(f"spikes {run} --to {end_ms}").output for run in (runs[0], "alone/run-1")]
        yield Claim("it has followed all the script's changes", *map(str.splitlines, records))

    def _kept_run_is_right(self) -> Claims:
        client, kept = self._client, self._last_run(self._boxes[0])
        client.compute(
            f"reference {kept}/model/model.toml --changes {kept}/model/changes.log --out reference"
        )
        yield Claim("the kept run is the reference's", client.do(f"compare {kept} reference").status, 0)
        yield from client.has_the_weights_of(kept, "reference")

    def _start(self, box: Box) -> None:
        box.start_script(self._options.format(box.folder), f"{self._script} 1000000")

    def _last_run(self, box: Box) -> str:
        return str(max(Path(box.folder).glob("run-*"), key=lambda run: int(run.name.partition("-")[2])))


def script_under_faults(client: Client) -> Claims:
    served = Served(client, client.draws.randint(3, 5), "")
    served.await_calls()
    faults = 3 * [
        served.kill_a_rank,
        served.kill_twice,
        served.pause_or_cut,
        served.crash,
        served.lose_a_disk,
    ]
    for fault in client.draws.sample(faults, len(faults)):
        fault()
        served.await_calls()
    yield from served.finish()


def script_that_loses_machines(client: Client) -> Claims:
    served = Served(client, 5, "--evict-after 8")
    served.await_calls()
    faults = [*2 * [served.lose_a_machine, served.kill_a_rank], served.pause_or_cut, served.lose_a_disk]
    for fault in client.draws.sample(faults, len(faults)):
        fault()
        served.await_calls()
    yield from served.finish()


def script_with_a_loss_at_its_start(client: Client) -> Claims:
    served = Served(client, client.draws.randint(4, 5), "--evict-after 8 --timeout 20")
    served.await_the_start()
    for fault in (client.draws.choice([served.lose_a_link, served.lose_a_machine]), served.lose_a_disk):
        fault()
        served.await_calls()
    yield from served.finish()


def script_that_is_lost(client: Client) -> Claims:
    served = Served(client, client.draws.randint(3, 5), "--timeout 15")
    served.await_calls()
    served.lose_a_disk()
    served.await_calls()
    yield from served.finish_without_the_script()


CASES = (
    script_under_faults,
    script_that_loses_machines,
    script_with_a_loss_at_its_start,
    script_that_is_lost,
)
