"""Stands in for the runner when only the model is wanted."""

import shlex
from pathlib import Path

from ..model import Model
from ..runs import plan
from .model_files import NETWORK, ModelFiles, content, refusals_at_script_lines, sections_of

NEURONS_PER_PROCESS = 15_000  # For the check alone: some limits hold for each process.


class ModelWriter:
    """One file serves all Simulates between which only devices change. Any other change needs a branch."""

    def __init__(self, file: Path) -> None:
        self._first_file = file
        self._files = ModelFiles()
        self._network = ""
        self._stages: list[tuple[Path, list[str]]] = []  # Each file, and its keys for --restart.
        self._duration_ms = 0.0

    def advance(self, model: Model, restarts: list[str]) -> None:
        network = content(sections_of(model.document, NETWORK))
        if network != self._network or restarts:
            first, number = self._first_file, len(self._stages) + 1
            self._stages.append(
                (first.with_stem(f"{first.stem}-{number}") if number > 1 else first, restarts)
            )
        file = self._files.save(model, self._stages[-1][0].absolute())
        neurons = sum(population["size"] for population in model.document["population"])
        with refusals_at_script_lines(file):
            plan(file, processes=min(1 + neurons // NEURONS_PER_PROCESS, 1024))
        self._network = network
        self._duration_ms = model.document["simulation"]["duration_ms"]

    def summary(self) -> str | None:
        """None until a model is written."""
        if not self._network:
            return None
        lines = [f"wrote the model for {self._duration_ms:g} ms, which this simulates:"]
        for number, (file, restarts) in enumerate(self._stages, 1):
            branch = [
                "branch",
                f"run-{number - 1}",
                "--allow-no-effect",
                *(f"--restart={key}" for key in restarts),
            ]
            start = [*branch, "--model"] if number > 1 else ["run"]
            lines.append(shlex.join(["spikemux", *start, str(file), "--out", f"run-{number}"]))
        return "\n  ".join(lines)
