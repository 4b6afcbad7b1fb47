"""Carries out a script's Simulates on several machines: a run, then a resume while the model is the same, or
else a branch.

A result does not depend on where a run stops, so a stage can be repeated when a script needs more of it, when
a Ctrl-C has left it beyond the script's clock, or when it has gone with lost hosts.
"""

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from ..errors import InputError, SpikemuxError
from ..model import Model, Table
from ..program import Bond, bound_by
from ..runs import Run, branch, resume, run
from .model_files import DEVICES, NETWORK, ModelFiles, refusals_at_script_lines
from .neurons import Neurons
from .options import Options
from .past_stages import PastStages
from .record import Record
from .scratch import Scratch
from .settings import Settings
from .stages import (
    Stage,
    carried_back,
    differ,
    keeping_spikes_like,
    keeps_other_spikes,
    reaches_back,
    recording_all,
)
from .state_samples import StateSamples, recorder_name
from .windows import MOST_STEPS


class _HostsLost(Exception):
    """A run could not start, and the scripts have agreed to go on without some hosts."""


@dataclass
class StageRun(Stage):
    run: Run
    run_step: int | None  # Its end, if that is known. Only the latest stage's can differ from `last_step`.
    has_state: bool  # Whether the run has recorded it at its end.
    hosts: list[int]  # Those that have saved its end.
    entered: list[
        int
    ]  # Those that began it. One that was evicted since may be frozen, with the folder's lock.

    def can_go_on(self, with_changes: bool) -> bool:
        return self.run_step == self.last_step or (self.run_step is not None and not with_changes)


class Runner:
    def __init__(self, options: Options, settings: Settings) -> None:
        self._options = options
        self._settings = settings
        self._files = ModelFiles()
        # The latest ones. The first is kept only as an origin, or begins at 0.
        self._stages: list[StageRun] = []
        self._past = PastStages()  # Those before them, if they may be needed again.
        self._state_samples: StateSamples | None = None  # Once the script has read the state.
        self._sampling: Run | None = None
        self._saves = not options.avoids_checkpoints
        self._scratch: Scratch | None = None
        self._numbers = count(1)

    @property
    def run(self) -> Run | None:
        return self._stages[-1].run if self._stages else None

    def record(self) -> Record | None:
        return Record(self.run, self._settings) if self.run else None

    def despite_lost_hosts(self, job: Callable[[], None]) -> None:
        """All hosts' runs are made in such a job. It is begun anew until those that are left have its result.

        That includes the latest run, from which the record and the state are read, and the script goes on.
        """
        while True:
            with suppress(_HostsLost):
                self._align()
                job()
                if not self._is_lost(self._stages[-1]):
                    return
                self._repeat_first(len(self._stages))

    def advance(self, stage: Stage, passed_step: int) -> None:
        self.despite_lost_hosts(partial(self._advance, stage, passed_step))

    def _advance(self, stage: Stage, passed_step: int) -> None:
        last = self._stages[-1].document if self._stages else None
        changes = last is None or bool(stage.restarts) or differ(last, stage.document, NETWORK + DEVICES)
        if last and (changes or not self._may_resume(self._stages[-1])):
            self._require_checkpoints()
        if last and keeps_other_spikes(stage.document, last):
            self._require_checkpoints()
            self._repeat_first(len(self._stages), partial(keeping_spikes_like, stage.document))
        if (
            changes
            and last
            and reaches_back(stage.document, last, self._settings.file_ms(self._settings.step))
        ):
            self._carry_back(stage.document, passed_step)
        elif last and not self._stages[-1].can_go_on(changes):
            self._repeat_last()
        if changes:
            self._stages.append(self._simulated(stage, len(self._stages)))
        else:
            self._go_on(stage)
        while len(self._stages) > 2 and self._stages[1].last_step < passed_step:
            if self._scratch:
                self._past.add(self._stages[0], self._scratch.path)
            self._discard(self._stages.pop(0).run)

    def sample_at(self, step: int, recorders: list[Table]) -> None:
        """Repeats the stage with such a step up to there, for `samples` of these recorders."""
        position = self._position_of(step)
        in_ms = self._settings.file_ms
        times = {"interval": in_ms(1), "start": in_ms(step - 1), "stop": in_ms(step)}
        document = self._stages[position].document | {"recorder": [each | times for each in recorders]}
        stage = Stage(document, self._stages[position].restarts, step)
        old, self._sampling = self._sampling, self._simulated(stage, position).run
        self._discard(old)

    def samples(self, recorder: str) -> NDArray[Any]:
        assert self._sampling is not None
        return self._sampling.traces(recorder)

    def record_state(self, populations: list[Neurons]) -> None:
        """If the last stage has not recorded the neurons' values at its end, it is repeated."""
        self._require_checkpoints()
        self._state_samples = self._state_samples or StateSamples(populations, self._settings)
        if not (self._stages[-1].has_state and self._stages[-1].can_go_on(with_changes=True)):
            self._repeat_last()

    def record_all_spikes(self, after_step: int) -> None:
        """Of the last Simulate, which is repeated if it has not recorded every neuron."""
        if all(each["record"] is True for each in self._stages[-1].document["population"]):
            return
        self._require_checkpoints()
        first = self._position_of(after_step + 1)
        self._replace(first, list(map(recording_all, self._stages[first:])))

    def state(self, population: str) -> NDArray[Any]:
        """After `record_state`."""
        record, step = self.record(), self._settings.step
        assert record is not None
        return record.samples(recorder_name(population), step, step)[1]

    def close(self) -> None:
        if self._scratch is not None:
            self._scratch.remove()

    def keep(self) -> Path | None:
        """Gives the folder of the latest run, which then outlasts the script; but only once."""
        if self._scratch is None or self.run is None:
            return None
        if self._options.out is None:
            self._scratch.keep()
        self._scratch = None
        return self.run.folder

    def _require_checkpoints(self) -> None:
        """With `never`, runs save their ends only once a script has shown that it needs them."""
        if not self._saves:
            self._stages[-1].run_step = None
            self._saves = True

    def _carry_back(self, document: Table, passed_step: int) -> None:
        first = self._split(passed_step)
        self._replace(
            first,
            [replace(old, document=carried_back(document, old.document)) for old in self._stages[first:]],
        )

    def _align(self) -> None:
        """Takes back a Simulate that did not get as far as moving the clock."""
        stages, now = self._stages, self._settings.step
        while stages and (stages[-2].last_step if len(stages) > 1 else 0) >= now:
            self._discard(stages.pop().run)
        if stages and stages[-1].last_step != now:
            stages[-1] = replace(stages[-1], last_step=now)

    def _go_on(self, stage: Stage) -> None:
        """With the latest stage's model."""
        self._origin_of(len(self._stages))
        last = self._stages[-1]
        assert last.run_step is not None
        if stage.last_step <= last.run_step:
            last.last_step = stage.last_step
        elif not self._may_resume(last):
            following = self._simulated(stage, len(self._stages))
            self._stages[-1:] = [replace(last, last_step=last.run_step), following]
        else:
            self._stages[-1] = replace(last, run_step=None)
            simulate = partial(resume, last.run, **self._run_options(stage))
            self._carry_out(simulate, last.run.folder, partial(int, last.run_step))
            self._stages[-1] = replace(
                last,
                last_step=stage.last_step,
                run_step=stage.last_step,
                hosts=self._options.hosts.members,
            )

    def _may_resume(self, stage: StageRun) -> bool:
        """A resume takes no recorders, and no folder that another list of hosts has locked."""
        return not self._state_samples and stage.entered == self._options.hosts.members

    def _split(self, step: int) -> int:
        """Makes a stage end at this step. Returns the position of the next one."""
        if step == 0:
            return 0
        position = self._position_of(step)
        whole = self._stages[position]
        if whole.last_step > step:
            first = self._simulated(replace(whole, last_step=step), position)
            self._stages[position : position + 1] = [first, replace(whole, restarts=[])]
        return position + 1

    def _replace(self, first: int, stages: Sequence[Stage]) -> None:
        """All from this position on, or none of them."""
        self._put(first, self._chain(stages, self._origin_of(first)))

    def _put(self, first: int, new: list[StageRun]) -> None:
        places = slice(first, first + len(new))
        old, self._stages[places] = self._stages[places], new
        for each in old:
            self._discard(each.run)

    def _chain(self, stages: Iterable[Stage], origin: Run | None) -> list[StageRun]:
        runs: list[StageRun] = []
        for stage in stages:
            runs.append(self._branched(stage, runs[-1].run if runs else origin))
        return runs

    def _repeat_last(self) -> None:
        self._replace(len(self._stages) - 1, self._stages[-1:])

    def _repeat_first(self, count: int, change: Callable[[Stage], Stage] = lambda stage: stage) -> None:
        """So many of the latest stages, and all before them from step 0."""
        origin = None
        for stage in self._past.before(self._stages[0]):
            earlier, origin = origin, self._branched(change(stage), origin).run
            self._discard(earlier)
        self._put(0, self._chain(map(change, self._stages[:count]), origin))
        self._discard(origin)

    def _position_of(self, step: int) -> int:
        return next(i for i, stage in enumerate(self._stages) if stage.last_step >= step)

    def _origin_of(self, position: int) -> Run | None:
        """Only a run that goes on saves anew after an eviction, so an earlier one may be lost by now."""
        if position == 0:
            return None
        if self._is_lost(self._stages[position - 1]):
            self._repeat_first(position)
        return self._stages[position - 1].run

    def _is_lost(self, stage: StageRun) -> bool:
        return self._options.hosts.may_have_lost_both_copies(stage.hosts)

    def _simulated(self, stage: Stage, position: int) -> StageRun:
        """After the stages before this position."""
        return self._branched(stage, self._origin_of(position))

    def _branched(self, stage: Stage, origin: Run | None) -> StageRun:
        """Once the state has been read, it is recorded in the last step."""
        model = Model()
        model.document = stage.document | {"recorder": list(stage.document["recorder"])}
        if self._state_samples:
            self._state_samples.add_recorders(model, stage.last_step)
        scratch = self._scratch = self._scratch or Scratch()
        file = self._files.save(model, scratch.path / "model.toml")
        out = self._options.next_kept_folder() or scratch.path / f"run-{next(self._numbers)}"
        entered = self._options.hosts.members
        with refusals_at_script_lines(file):
            simulate = partial(_start, file, out, origin, stage, self._run_options(stage))
            done = self._carry_out(simulate, out, lambda: origin.status().done_step if origin else 0)
        hosts, has_state = self._options.hosts.members, self._state_samples is not None
        return StageRun(
            stage.document, stage.restarts, stage.last_step, done, stage.last_step, has_state, hosts, entered
        )

    def _carry_out(self, simulate: Callable[[], Run], folder: Path, first_step: Callable[[], int]) -> Run:
        hosts = self._options.hosts
        # To hosts that can go on without it, a killed script must look like a lost machine.
        bond = Bond(dies_too=hosts.can_evict, held=self._scratch.holders if self._scratch else ())
        try:
            with bound_by(bond):
                done = simulate()
        except SpikemuxError as error:
            if hosts.may_mend(error, folder) and hosts.regroup(
                folder, lambda: _is_final(folder, first_step())
            ):
                raise _HostsLost from error
            raise
        hosts.note_run(done)
        return done

    @property
    def _shows_progress(self) -> bool:
        return bool(self._options.progress or self._settings.values["print_time"])

    def _run_options(self, stage: Stage) -> Table:
        options = {"progress": self._shows_progress, "duration": self._settings.file_ms(stage.last_step)}
        if self._options.avoids_checkpoints and self._saves:
            return (
                options
                | self._options.hosts.run_options()
                | {"checkpoint_every": self._settings.file_ms(MOST_STEPS)}
            )
        return options | self._options.hosts.run_options()

    def _discard(self, run: Run | None) -> None:
        if self._scratch and run is not None:
            self._scratch.discard(run.folder)


def _start(model: Path, out: Path, origin: Run | None, stage: Stage, options: Table) -> Run:
    if origin is None:
        return run(model, out, **options)
    return branch(origin, out, model=model, restart=stage.restarts or None, allow_no_effect=True, **options)


def _is_final(folder: Path, first_step: int) -> bool:
    """Whether a run that ended early did more than fail to start: it simulated, or was asked to stop."""
    try:
        status = Run(folder).status()
        return status.done_step > first_step or status.state == "stopped"
    except InputError:  # The folder holds no run.
        return False
