"""Carries out a script's Simulates: a run, then a resume while the model is the same, or else a branch."""

import shutil
import tempfile
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from ..model import Model, Table
from ..runs import Run, branch, resume, run
from .model_files import DEVICES, NETWORK, ModelFiles, content, refusals_at_script_lines, sections_of
from .neurons import STATE, Neurons
from .options import Options


@dataclass(frozen=True)
class Stage:
    """Some Simulates with one model."""

    model: Model
    content: str
    origin: Run | None
    restarts: list[str]  # The keys of the initial values that the script has set again.


class Runner:
    def __init__(self, options: Options) -> None:
        self.run: Run | None = None
        self._options = options
        self._files = ModelFiles()
        self._stage: Stage | None = None
        self._shows_progress = False
        self._sampled: list[Neurons] = []  # Their state is recorded at the end of each Simulate.

    def advance(self, model: Model, restarts: list[str], shows_progress: bool) -> None:
        self._shows_progress = shows_progress
        stage, said = self._stage, content(sections_of(model, NETWORK + DEVICES))
        if stage and self.run and said == stage.content and not restarts and not self._sampled:
            duration = model.document["simulation"]["duration_ms"]
            resume(self.run, duration=duration, progress=shows_progress, **self._options.run_options)
            self._stage = replace(stage, model=model)
        else:
            self._start(Stage(model, said, self.run, restarts))
            self._discard(stage.origin if stage else None)

    def state(self, population: Neurons, populations: list[Neurons]) -> NDArray[Any]:
        """The neurons' values at the end. The first call repeats the last stage, with recorders for them."""
        assert self._stage and self.run
        if not self._sampled:
            self._sampled = [each for each in populations if each.values.keys() & STATE]
            without_recorders = self.run
            self._start(self._stage)
            self._discard(without_recorders)
        end_ms = self._stage.model.document["simulation"]["duration_ms"]
        return self.run.traces(f"state of {population.name}", from_ms=end_ms)

    @cached_property
    def _temporary(self) -> tempfile.TemporaryDirectory[str]:
        """It is removed with the runner."""
        return tempfile.TemporaryDirectory(prefix="spikemux-")

    def _start(self, stage: Stage) -> None:
        temporary = Path(self._temporary.name)
        file = self._files.save(self._with_state_recorders(stage.model), temporary / "model.toml")
        out = (self._options.out or temporary) / f"run-{next(self._options.run_numbers)}"
        options: Table = {"progress": self._shows_progress, **self._options.run_options}
        with refusals_at_script_lines(file):
            if stage.origin is None:
                self.run = run(file, out, **options)
            else:
                options |= {"restart": stage.restarts or None, "allow_no_effect": True}
                self.run = branch(stage.origin, out, model=file, **options)
        self._stage = stage

    def _with_state_recorders(self, model: Model) -> Model:
        extended = Model()
        extended.document = model.document | {"recorder": list(model.document["recorder"])}
        end_ms, step_ms = (model.document["simulation"][key] for key in ("duration_ms", "step_ms"))
        last_step = {"interval": step_ms, "start": round(end_ms - step_ms, 3), "stop": end_ms}
        for each in self._sampled:
            names = [key for key in STATE if key in each.values]
            extended.add_recorder(
                f"state of {each.name}", "multimeter", each.name, record_from=names, **last_step
            )
        return extended

    def _discard(self, old: Run | None) -> None:
        if old is not None and self._options.out is None:
            shutil.rmtree(old.folder)
