"""All that a script has set up since `ResetKernel`. PyNEST's functions take no kernel, so one is current."""

import os
import time
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..interrupts import uninterrupted
from .catalog import Catalog
from .connect import Connector
from .delays import SHORTEST, DelayRange
from .description import Description
from .errors import NESTError, ResultsNeeded, say, unsupported
from .hosts import END
from .learned import LearnedWeights
from .links import Link
from .listing import Listing
from .live import LiveRun
from .model_writer import ModelWriter
from .neurons import Neurons
from .nodes import Nodes
from .options import Options
from .parameters import Parameter
from .preparation import Preparation
from .readings import Readings
from .recorders import Harvest, Recorders, files_of
from .recording import Events
from .runner import Runner
from .settings import Settings
from .stages import Stage
from .windows import Window


class Kernel:
    def __init__(self, options: Options) -> None:
        self.options = options
        self.settings = Settings()
        self.catalog = Catalog()
        self.nodes = Nodes()
        self.connector = Connector(self.catalog, self.nodes, self.settings)
        self.listing = Listing(self.nodes, self.settings)
        self.recorders = Recorders(self.nodes, self.connector.links, self.settings)
        self.delays = DelayRange(self.connector, self.nodes, self.listing, self.settings)
        self.writer = (
            ModelWriter(options.write_model, self.nodes, self.settings) if options.write_model else None
        )
        self.new_state: set[tuple[Neurons, str]] = set()  # What the script has set since the last Simulate.
        self.preparation: Preparation | None = None  # Between Prepare and Cleanup.
        self.simulate_s = 0.0
        is_live = self.writer is None and not options.hosts.are_several
        self._description = Description(self.nodes, self.connector, self.settings, is_live)
        self._live = LiveRun(options, self.settings) if is_live else None
        self.learned = (
            LearnedWeights(self._live, self._description, self.listing, self.nodes, self.settings)
            if self._live
            else None
        )
        self._runner = Runner(options, self.settings)
        self._simulating_process: int | None = None
        self._slice_steps = 1
        self._hosts = options.hosts
        self._readings = Readings(
            self._runner, self._hosts, self.nodes, self._description, self.listing, lambda: self.passed_step
        )
        self._owed: list[Harvest] = []  # A host that is not the first keeps them, in case it becomes that.

    def prepare(self) -> None:
        if self.preparation:
            raise NESTError("Prepare was called twice without Cleanup")
        self._hosts.confirm_first()  # The script may be going on after a run that raised.
        self._catch_up()
        for recording in self.recorders.of_node.values():
            recording.prepare(self._hosts.is_first)
        if self.writer is None and self._hosts.is_first:
            for files in files_of(self.recorders.outlets()):
                files.check()
                files.begin()
        elif self.writer is None and files_of(self.recorders.outlets()):  # Also if no step follows.
            self._owed.append(Harvest(Window(0, 0), Window(0, 0), 1, 0, {}, self.recorders.outlets()))
        self.preparation = Preparation(self.settings)

    def note_addition(self, call: str) -> None:
        if self.preparation:
            self.preparation.note_addition(call)

    def run(self, duration_ms: float) -> None:
        if not self.preparation:
            raise NESTError("Run needs a Prepare before it")
        if not 0 <= duration_ms < np.inf:
            raise NESTError(f"the time to simulate must be finite and at least 0, not {duration_ms}")
        settings, began = self.settings, time.monotonic()
        steps = Window(settings.step, settings.step + settings.steps_in(duration_ms, "the time to simulate"))
        if steps:
            self.preparation.check(steps)
        self._slice_steps = self.slice_steps
        harvest = self.recorders.harvest(
            steps, Window(self.passed_step, self._passed_at(steps.stop)), self._slice_steps
        )
        owed = [harvest] if steps and (self.nodes.populations or harvest.has_taps) else []
        if owed and self.nodes.populations:
            self._advance(steps.stop)
        fetched = self._fetch(owed)
        with uninterrupted():  # Up to here, a Ctrl-C leaves the script as it was before the call.
            if steps and self._live and self.nodes.populations:
                self._live.note_run()
            if steps:
                settings.step = steps.stop
                self.new_state.clear()
                self._readings.note_run(steps)
            self.simulate_s += time.monotonic() - began
            self._owed += owed
            self._hand_out(fetched)

    def close(self) -> None:
        """With several hosts, one stays until all are done, since the others may still read."""
        if self._simulating_process != os.getpid():  # A forked child leaves its parent's runs alone.
            return
        if self._live:
            self._live.close()
            return
        if self.settings.step > 0:
            with self._hosts.meeting(END, self._readings):
                pass
        if not self._hosts.may_hold_lost_results:
            self._catch_up()
        self.keep_lost_results()
        self._runner.close()

    def keep_lost_results(self) -> None:
        if self._hosts.may_hold_lost_results and (folder := self._runner.keep()):
            say(f"the first host is gone, so this one keeps its run {folder}")

    @property
    def slice_steps(self) -> int:
        """NEST's min_delay. Its first Simulate fixes that."""
        return self._slice_steps if self.settings.step > 0 else self.delays.extreme(SHORTEST)

    @property
    def passed_step(self) -> int:
        return self._passed_at(self.settings.step)

    def require_events(self) -> None:
        self.require_results()
        if any(each.spikes for each in self._owed):
            self._hosts.note_reading("events")
            self._catch_up()

    def require_results(self) -> None:
        if self.writer is not None and self.settings.step > 0:
            raise ResultsNeeded

    def note_set(self, population: Neurons, restarted: list[str]) -> None:
        self._description.note_change(population)
        self.new_state |= {(population, key) for key in restarted}

    def state(self, population: Neurons, key: str, offsets: NDArray[Any]) -> NDArray[Any]:
        """After a Simulate."""
        self.require_results()
        if self._live:
            return self._live.state(offsets + population.first_id, key)
        return np.array(self._readings.state(population)[key][offsets])

    def learned_weights(self, link: Link) -> NDArray[Any]:
        """Without `learned`: all of them at the `passed_step`, which is above 0."""
        self.require_results()
        return self._readings.learned(link)

    def spikes_of_last_run(self) -> int:
        """Of all neurons, also the unrecorded ones."""
        if self.nodes.have_shared_trains():
            raise unsupported(
                "local_spike_counter beside a generator without individual_spike_trains, which NEST counts"
            )
        self.require_results()
        return (
            (self._live or self._readings).spike_count()
            if self.settings.step > 0 and self.nodes.populations
            else 0
        )

    def _passed_at(self, step: int) -> int:
        """NEST works in slices of min_delay, and hands on one's spikes and samples when the next begins."""
        return max(step - 1, 0) // self._slice_steps * self._slice_steps

    def _advance(self, last_step: int) -> None:
        if self._simulating_process not in (None, os.getpid()):
            raise unsupported("going on with a simulation in a forked process")
        if not self.options.may_simulate:
            raise unsupported("simulating in a spawned worker, with --hosts or --write-model")
        self._simulating_process = os.getpid()
        first_step = self.writer.first_open_step(self.passed_step) if self.writer else self.settings.step
        document = self._description.document_for(first_step, last_step, self.passed_step)
        restarted = sorted((each.name, key) for each, key in self.new_state)
        if self._live:
            self._live.advance(document, restarted, last_step, self._slice_steps)
            return
        restarts = [f"population.{name}.params.{key}" for name, key in restarted]
        with self._hosts.meeting(["simulate", self.settings.step, last_step], self._readings):
            (self.writer or self._runner).advance(Stage(document, restarts, last_step), self.passed_step)

    def _catch_up(self) -> None:
        """On a host that has taken the first's place since its last Run."""
        if self._owed:
            fetched = self._fetch([])
            with uninterrupted():
                self._hand_out(fetched)

    def _fetch(self, more: list[Harvest]) -> list[tuple[Harvest, dict[int, Events]]]:
        if not self._hosts.is_first or self.writer:
            return []
        record = (self._live or self._runner).record()
        if record is None and (
            self.nodes.populations or not any(each.has_taps for each in self._owed + more)
        ):
            return []
        self._hosts.confirm_first()
        self._hosts.check_events()
        sections = self._description.meters.sections
        return [(each, self.recorders.fetch(each, record, sections)) for each in self._owed + more]

    def _hand_out(self, fetched: list[tuple[Harvest, dict[int, Events]]]) -> None:
        del self._owed[: len(fetched)]
        for harvest, events in fetched:
            self.recorders.hand_out(harvest, events)


_current: Kernel | None = None


def current() -> Kernel:
    return _current or start(Options())


def start(options: Options) -> Kernel:
    global _current
    if _current is not None:
        _current.close()
    _current = Kernel(options)
    return _current


Parameter._kernels_rng = lambda: current().settings.rng
