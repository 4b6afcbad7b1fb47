"""Stands in for the runner when only the model is wanted."""

import shlex
from dataclasses import replace
from pathlib import Path

from ..model import DEFINED_KINDS, Model, Table
from ..runs import plan
from .further_models import mark_as_written, refuse_users_file
from .model_files import NETWORK, ModelFiles, refusals_at_script_lines
from .nodes import Nodes
from .settings import Settings
from .stages import Stage, carried_back, differ, keeping_spikes_like, keeps_other_spikes
from .written_ids import with_nest_ids

NEURONS_PER_PROCESS = 15_000  # For the check alone: some limits hold for each process.


class ModelWriter:
    """One file serves all Simulates between which only devices change. Any other change needs a branch."""

    def __init__(self, file: Path, nodes: Nodes, settings: Settings) -> None:
        self._first_file = file
        self._settings = settings
        self._listed = settings.listed_draws
        self._listed.takes_laws = True
        self._was_listed = False
        self._nodes = nodes
        self._files = ModelFiles(nodes)
        self._stages: list[Stage] = []

    def first_open_step(self, passed_step: int) -> int:
        """The next model may have to serve all steps after this one."""
        return max((each.last_step for each in self._stages[:-1] if each.last_step <= passed_step), default=0)

    def advance(self, stage: Stage, passed_step: int) -> None:
        stages = [each for each in self._stages if each.last_step <= passed_step]
        settled = len(stages)
        for old in self._stages[settled:]:
            if (stages[-1].last_step if stages else 0) < passed_step:
                stages.append(replace(old, last_step=passed_step))
                old = replace(old, restarts=[])
            _extend(stages, replace(old, document=carried_back(stage.document, old.document)), settled)
        _extend(stages, stage, len(stages) - 1)
        if keeps_other_spikes(stage.document, stages[0].document):
            stages, settled = [keeping_spikes_like(stage.document, each) for each in stages], 0
        is_listed = bool(self._listed.lines())
        if is_listed != self._was_listed:  # The first file must refuse a seed that a later one would.
            settled = 0
        for number in range(max(settled, 1), len(stages)):
            refuse_users_file(self._file(number))
        for number in range(settled, len(stages)):
            self._write(stages[number], number)
        self._stages, self._was_listed = stages, is_listed

    def _file(self, number: int) -> Path:
        first = self._first_file
        return first.with_stem(f"{first.stem}-{number + 1}") if number > 0 else first

    def _write(self, stage: Stage, number: int) -> None:
        model = Model()
        duration = {"duration_ms": self._settings.file_ms(stage.last_step)}
        document = with_nest_ids(stage.document, self._nodes)
        seed = document["simulation"]["seed"]
        populations = [
            self._listed.with_laws(keys, seed) | {"positions": each.layer and each.layer.written_keys()}
            for keys, each in zip(document["population"], self._nodes.populations, strict=False)
        ]
        simulation = document["simulation"] | duration
        model.document = document | {"simulation": simulation, "population": populations}
        for kind in filter(model.document.get, DEFINED_KINDS):
            model.document[kind] = list(map(_with_its_text, model.document[kind]))
        model.document["listed_draws"] = self._listed.table(seed)
        file = self._files.save(model, self._file(number).absolute())
        if number > 0:
            mark_as_written(file)
        neurons = sum(population["size"] for population in model.document["population"])
        with refusals_at_script_lines(file):
            plan(file, processes=min(1 + neurons // NEURONS_PER_PROCESS, 1024))

    def summary(self) -> str | None:
        """None until a model is written."""
        if not self._stages:
            return None
        duration_ms = self._settings.file_ms(self._stages[-1].last_step)
        lines = [f"wrote the model for {duration_ms:g} ms, which this simulates:"]
        for number, stage in enumerate(self._stages, 1):
            branch = [
                "branch",
                f"run-{number - 1}",
                "--allow-no-effect",
                *(f"--restart={key}" for key in stage.restarts),
            ]
            start = [*branch, "--model"] if number > 1 else ["run"]
            lines.append(
                shlex.join(["spikemux", *start, str(self._file(number - 1)), "--out", f"run-{number}"])
            )
        return "\n  ".join(lines)


def _with_its_text(section: Table) -> Table:
    """A module's text holds even if its file has changed since, which `text_of` tells the program."""
    model = section.get("model")
    if not isinstance(model, dict) or "text" not in model:
        return section
    return section | {"model": model | {"text_of": model["file"]}}


def _extend(stages: list[Stage], stage: Stage, settled: int) -> None:
    """The stage takes the last one in, if that is not among the `settled` and has the same network."""
    if (
        len(stages) > max(settled, 0)
        and not stage.restarts
        and not differ(stages[-1].document, stage.document, NETWORK)
    ):
        stage = replace(stage, restarts=stages.pop().restarts)
    stages.append(stage)
