"""Stands in for the runner when only the model is wanted."""

import shlex
from pathlib import Path

from ..model import Model, Table
from ..runs import plan
from ..toml_text import format_value
from .model_files import NETWORK, ModelFiles, content, refusals_at_script_lines, sections_of

NEURONS_PER_PROCESS = 15_000  # For the check alone: some limits hold for each process.


class ModelWriter:
    """One file serves all Simulates between which only devices change. Any other change needs a branch."""

    def __init__(self, file: Path) -> None:
        self._first_file = file
        self._files = ModelFiles()
        self._network = ""
        self._stages: list[tuple[Path, Table]] = []  # Each file, and the state that it sets.
        self._duration_ms = 0.0

    def advance(self, model: Model, new_state: Table) -> None:
        network = content(sections_of(model, NETWORK))
        if network != self._network or new_state:
            first, number = self._first_file, len(self._stages) + 1
            self._stages.append(
                (first.with_stem(f"{first.stem}-{number}") if number > 1 else first, new_state)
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
        for number, (file, state) in enumerate(self._stages, 1):
            start = (
                ["run", str(file)] if number == 1 else ["branch", f"run-{number - 1}", "--model", str(file)]
            )
            sets = [f"--set={key}={format_value(value)}" for key, value in state.items()]
            lines.append(shlex.join(["spikemux", *start, *sets, "--out", f"run-{number}"]))
        return "\n  ".join(lines)
