"""A PyNEST sweep that takes several jobs, each of which meets drawn faults. Needs root and NumPy."""

import shutil
import signal
import time
from pathlib import Path

from client import Claim, Claims, Client, statuses
from disks import Disks
from machines import HERE
from processes import send, wait_until
from subnet import Box, Subnet

SCRIPT = HERE / "sweeping_script.py"
TRIALS, LINES = 4, 60
# A later job takes back its earlier one's last interval, and the spikes that were held then.
MOST_TAKEN_BACK_STEPS = 10


class Sweep:
    def __init__(self, client: Client, count: int) -> None:
        self._client, self._draws = client, client.draws
        self._seed = self._draws.randrange(1, 10_000)
        self._boxes, self._disks = Subnet(client, count).boxes, Disks()
        for box in self._boxes:
            Path(box.folder).mkdir()
            self._disks.add(Path(box.folder))
            client.callback(self._disks.unmount, Path(box.folder))
        (client.root / "alone").mkdir()
        alone = client.start_script(f"--threads 1 --out alone/kept {SCRIPT} {self._seed} alone {LINES + 1}")
        self._expected = alone.finish().output.splitlines()
        self._printed = 0
        self._saved = [0] * TRIALS

    def play(self) -> Claims:
        outlasted = [self._kill_a_rank, self._kill_a_launcher, self._leave_alone]
        ends = [self._time_limit, self._kill_the_job, self._fill_a_disk, self._lose_power, self._lose_a_disk]
        if len(self._boxes) == 1:
            ends.pop()
        for end in self._draws.sample(ends, len(ends)):
            self._start(self._printed)
            for fault in (self._draws.choice(outlasted), end):
                self._await_calls()
                yield from self._keeps_saved_steps()
                print(fault.__name__.strip("_"), "after line", self._printed, flush=True)
                fault()
            lines = self._boxes[0].command.finish().output.splitlines()
            yield Claim("each job prints what an undisturbed one does", lines, self._expected[: len(lines)])
            yield from self._keeps_saved_steps()
            for _ in range(2):
                self._strike_a_return()
                yield from self._keeps_saved_steps()
        self._start(LINES + 1)
        yield from self._ends_right()

    def _start(self, slow_from: int) -> None:
        options = f"--processes {len(self._boxes) + self._draws.choice([0, 1])} --threads 1 --timeout 30"
        options += f" --checkpoint-every {self._draws.choice(['auto', 3, 40, 500])}"
        options += f" --weights-every {self._draws.choice(['auto', '2checkpoints', '5checkpoints', 100])}"
        for box in self._boxes:
            script = f"{SCRIPT} {self._seed} {box.folder} {slow_from}"
            box.start_script(f"{options} --out {box.folder}/kept", script)

    def _strike_a_return(self) -> None:
        """A further job ends while its program goes back to the script's place."""
        first = self._boxes[0]
        self._start(self._printed)
        wait_until(lambda: self._programs(first) or first.command.has_ended(), "the program", 0.001)
        time.sleep(self._draws.uniform(0, 0.25 * len(self._boxes)))
        self._draws.choice([self._kill_the_job, self._lose_power, self._time_limit])()

    def _await_calls(self) -> None:
        command = self._boxes[0].command
        self._printed += self._draws.randint(1, 4)
        wait_until(lambda: command.bytes().count(b"\n") >= self._printed or command.has_ended(), "a call")
        time.sleep(self._draws.uniform(0, 0.2))

    def _keeps_saved_steps(self) -> Claims:
        for trial, before in enumerate(self._saved):
            now = max(self._client.saved_step(f"{box.folder}/kept/run-{trial + 1}") for box in self._boxes)
            yield Claim("no saved step goes back", max(before - now, 0), slice(0, MOST_TAKEN_BACK_STEPS))
            self._saved[trial] = max(before, now)

    def _ends_right(self) -> Claims:
        client, first = self._client, self._boxes[0]
        ends = statuses([box.command.finish() for box in self._boxes])
        yield Claim("the last job ends well", ends, [0] * len(ends))
        yield Claim(
            "it prints what an undisturbed one does", first.command.output.splitlines(), self._expected
        )
        names = [f"run-{trial + 1}" for trial in range(TRIALS)]
        runs = sorted(each.name for each in Path(first.folder).glob("kept/run-*"))
        yield Claim("each trial has one folder", runs, names)
        for name in names:
            compared = client.do(f"compare {first.folder}/kept/{name} alone/kept/{name}")
            yield Claim(f"{name} has the undisturbed record", compared.status, 0)
            yield from client.has_the_weights_of(f"{first.folder}/kept/{name}", f"alone/kept/{name}")
        places = (Path(first.folder), client.root / "alone")
        files = [[file.read_text() for file in sorted(place.glob("*.dat"))] for place in places]
        yield Claim("it writes what an undisturbed one does", *files)

    def _programs(self, box: Box) -> list[int]:
        """The launcher, and then its ranks."""
        found = []
        for pid in box.processes():
            try:
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            except OSError:
                continue
            found += [pid] * (words[1:2] in (["serve"], ["resume"]))
        return sorted(found)

    def _leave_alone(self) -> None:
        pass

    def _kill_a_rank(self) -> None:
        send(self._programs(self._draws.choice(self._boxes))[-1:], signal.SIGKILL)

    def _kill_a_launcher(self) -> None:
        send(self._programs(self._boxes[0])[:1], signal.SIGKILL)

    def _time_limit(self) -> None:
        for box in self._boxes:
            send(box.processes(), signal.SIGTERM)
        for box in self._boxes:
            wait_until(lambda box=box: not box.processes(), "the job's end")

    def _kill_the_job(self) -> None:
        for box in self._boxes:
            box.sleep(silent=False)
        for box in self._boxes:
            box.crash()

    def _fill_a_disk(self) -> None:
        with self._disks.full(Path(self._draws.choice(self._boxes).folder), self._boxes[0].command.has_ended):
            self._kill_the_job()

    def _lose_power(self) -> None:
        for box in self._boxes:
            box.sleep(silent=False)
            self._disks.lose_power(Path(box.folder))
        self._kill_the_job()
        for box in self._boxes:
            self._disks.remount(Path(box.folder))

    def _lose_a_disk(self) -> None:
        """With its machine, which is replaced in the next job."""
        self._kill_the_job()
        folder = Path(self._draws.choice(self._boxes).folder)
        shutil.rmtree(folder / "kept", ignore_errors=True)
        for file in folder.glob("*.dat"):
            file.unlink()


def sweep_on_one_machine(client: Client) -> Claims:
    yield from Sweep(client, 1).play()


def sweep_on_several_machines(client: Client) -> Claims:
    yield from Sweep(client, client.draws.randint(2, 3)).play()


CASES = (sweep_on_one_machine, sweep_on_several_machines)
