"""Drawn machines are replaced or left out. The old ones then come back beside a lost disk."""

import itertools
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import spikemux
from live_scripts import assert_equals_reference
from script_machines import NETWORK, Machines
from spikemux.program import attempt

REFUSAL = "--accept-lost-steps"
KEEPING = ("--out", "kept", "--checkpoint-every", "10")


class Operator:
    """Accepts a loss only when told to."""

    def __init__(self, machines, root):
        self.hosts, self.root, self.numbers = machines.hosts, root, itertools.count()
        self.folders = dict(enumerate(own / "kept/run-1" for own in machines.folders))
        self.secret, self.duration = root / "secret", 20
        self.lists = []

    def new_path(self):
        return self.root / f"new-{next(self.numbers)}"

    def give(self, folders, *command):
        def on(place):
            hosts = ",".join(self.hosts[each] for each in sorted(folders))
            words = f"--hosts {hosts} --host-index {sorted(folders).index(place)} --threads 1"
            words += f" --processes {len(folders)} --duration {self.duration + 20}"
            return attempt(
                *command or ["resume"], folders[place], "--secret-file", self.secret, *words.split()
            )

        print({place: str(folder.relative_to(self.root)) for place, folder in folders.items()})
        with ThreadPoolExecutor(len(folders)) as threads:
            results = list(threads.map(on, folders))
        if all(each.returncode == 2 and REFUSAL in each.stderr for each in results):
            return None
        assert not any(each.returncode for each in results), results
        return "".join(each.stderr for each in results)

    def go_on(self, folders, replaced):
        """`replaced` counts the disks of the last list that are no longer there."""
        self.lists.append(self.folders)
        if not (log := self.give(folders)):
            assert replaced > 1
            log = self.give(folders, "resume", REFUSAL)
        assert self.has_lost_nothing(folders) or (replaced > 1 and "is lost" in log)
        self.folders, self.duration = folders, self.duration + 20

    def has_lost_nothing(self, folders):
        return spikemux.Run(folders[min(folders)]).report()["first_step"] == 10 * self.duration

    def replace(self, draw):
        places = range(len(self.hosts))
        replaced = draw.sample(sorted(self.folders), draw.randrange(len(self.folders)))
        folders = {place: self.folders.get(place) or self.new_path() for place in places}
        for place in replaced:
            folders[place] = self.new_path()
            if draw.random() < 0.5:
                shutil.copytree(self.folders[place], folders[place])
        self.go_on(folders, len(replaced))

    def leave_out(self, draw):
        if len(self.folders) > 1:
            left = draw.choice(sorted(self.folders))
            self.go_on({place: folder for place, folder in self.folders.items() if place != left}, 1)

    def wake_old_lists(self):
        """Those that have one disk of the run at most, which is lost."""
        for folders in self.lists:
            old = {place: each for place, each in folders.items() if each not in self.folders.values()}
            if len(old) >= len(self.hosts) - 1:
                lost = min({*range(len(self.hosts))} - {*old}, default=None)
                assert lost is None or not self.give(old | {lost: self.new_path()})


@pytest.mark.parametrize("seed", range(6))
def test_no_reported_step_is_taken_back(seed, tmp_path):
    draw, is_kept = random.Random(seed), seed % 2 == 1
    with Machines(tmp_path, NETWORK + "nest.Simulate(20)", 2 + seed % 3, *KEEPING) as machines:
        assert not any(status for status, _ in machines.ends())
        operator = Operator(machines, tmp_path)
        if not is_kept:
            model = Path(__file__).parents[1] / "cli/plastic.toml"
            operator.folders = {place: operator.new_path() for place in operator.folders}
            operator.give(operator.folders, "run", model, "--out")
            operator.duration += 20
        for _ in range(5):
            draw.choice([operator.replace, operator.replace, operator.leave_out])(draw)
            operator.wake_old_lists()
    if is_kept:
        assert_equals_reference(operator.folders[min(operator.folders)], "--duration", str(operator.duration))
