"""Runs the program in a scratch folder, and measures it."""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from typing import Any

TOP = Path(__file__).resolve().parents[2]


class WrongAnswer(Exception):
    pass


class Lacking(Exception):
    """The case needs something that was not given."""


def expect(holds: bool, otherwise: str) -> None:
    if not holds:
        raise WrongAnswer(otherwise)


class Stopwatch:
    """For a script that times a part of itself."""

    def __init__(self) -> None:
        self._start = time.perf_counter()

    def report(self, work: int) -> None:
        print(work, time.perf_counter() - self._start)


@dataclass(frozen=True)
class Cost:
    seconds: float
    peak_bytes: int
    output: str = ""


@dataclass(frozen=True)
class Figure:
    unit: str
    work: float
    seconds: float
    peak_bytes: int


@dataclass(frozen=True)
class Run:
    model: Path
    folder: Path
    cost: Cost
    report: dict[str, Any]


@dataclass
class Harness:
    spikemux: Path
    yardstick: Path  # The program that gives the expected records.
    threads: int
    repeats: int
    scratch: Path
    is_large: bool
    earlier: Path | None = None  # A release that wrote another format.
    package: Path = TOP / "python"  # The folder that has `spikemux`, or NEST's `nest`.
    python: Path = Path(sys.executable)  # For NEST.

    def __post_init__(self) -> None:
        self._numbers = count()

    def new_path(self, ending: str = "") -> Path:
        return self.scratch / f"{next(self._numbers)}{ending}"

    def bench(self, name: str) -> Path:
        program = self.spikemux.with_name(f"bench_{name}")
        expect(program.exists(), f"there is no {program}: build with -DSPIKEMUX_BENCHMARKS=ON")
        return program

    def pynest(self) -> tuple[object, ...]:
        """The command that runs a script."""
        if (self.package / "nest").exists():
            return (self.python,)
        return sys.executable, "-m", "spikemux.nest", "--threads", self.threads

    def execute(self, *command: object) -> Cost:
        """A child starts with its parent's peak memory, so this script must stay small."""
        words = [str(word) for word in command]
        environment = os.environ | {"SPIKEMUX_PROGRAM": str(self.spikemux), "PYTHONPATH": str(self.package)}
        environment |= {"TMPDIR": str(self.scratch), "PYNEST_QUIET": "1"}
        with tempfile.TemporaryFile("w+") as output:
            start = time.perf_counter()
            child = subprocess.Popen(words, stdout=output, stderr=output, env=environment)
            _, status, usage = os.wait4(child.pid, 0)
            seconds = time.perf_counter() - start
            child.returncode = os.waitstatus_to_exitcode(status)
            output.seek(0)
            text = output.read()
        expect(child.returncode == 0, f"{' '.join(words)} ended with status {child.returncode}:\n{text}")
        return Cost(seconds, usage.ru_maxrss * 1024, text)

    def best(self, *command: object) -> Cost:
        return min((self.execute(*command) for _ in range(self.repeats)), key=lambda cost: cost.seconds)

    def write(self, text: str) -> Path:
        model = self.new_path(".toml")
        model.write_text(text)
        return model

    def simulate(self, program: Path, verb: str, model: Path, *options: object) -> Run:
        folder = self.new_path()
        cost = self.execute(program, verb, model, "--out", folder, *options)
        return Run(model, folder, cost, json.loads((folder / "report.json").read_text()))

    def run(self, model: Path, *options: object) -> Run:
        return self.simulate(self.spikemux, "run", model, "--threads", self.threads, *options)

    def check(self, run: Run) -> None:
        """Against the reference where that is affordable, and else against another layout."""
        if self.is_large:
            other = self.simulate(self.yardstick, "run", run.model, "--processes", 3, "--threads", 2)
        else:
            other = self.simulate(self.yardstick, "reference", run.model)
        expect(run.report["spikes"] > 0, "the model is silent")
        for key in ("record_digest", "synapses", "synaptic_events"):
            expect(run.report[key] == other.report[key], f"{key} differs from the expected one")

    def checked_run(self, text: str, *options: object) -> Run:
        model = self.write(text)
        run = min(
            (self.run(model, *options) for _ in range(self.repeats)), key=lambda each: each.cost.seconds
        )
        self.check(run)
        return run


Case = Callable[[Harness, float], list[Figure]]  # The size is 1 for the large input.
