"""All that a script has set up since `ResetKernel`. PyNEST's functions take no kernel, so one is current."""

import os
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..interrupts import uninterrupted
from ..model import Table
from . import questions
from .arrivals import Arrivals
from .catalog import Catalog
from .connect import Connector
from .delays import SHORTEST, DelayRange
from .description import Description
from .endless_resets import EndlessResets
from .errors import NESTError, ResultsNeeded, unsupported
from .footprints import are_equal
from .last_spikes import LastSpikes
from .learned import LearnedWeights
from .links import Link
from .listing import Listing
from .live import LiveRun
from .live_parameters import LiveParameters
from .memo import Memo
from .model_writer import ModelWriter
from .neurons import Neurons
from .new_state import NewState
from .nodes import Nodes
from .options import Options
from .parameters import Parameter
from .patches import Patch
from .pending import on_failure
from .preparation import Preparation
from .recorders import Recorders
from .rewiring import LateLinks
from .settings import Settings
from .stages import Stage
from .stimuli import with_stimulus_tables
from .waves import Waves
from .windows import Window


class Kernel:
    def __init__(self, options: Options, before_reset: Table | None) -> None:
        self.options = options
        self.settings = Settings(options.wiring, before_reset)
        self.catalog = Catalog()
        self.nodes = Nodes()
        self.connector = Connector(self.catalog, self.nodes, self.settings)
        self.listing = Listing(self.nodes, self.connector.removals, self.settings)
        self.recorders = Recorders(self.nodes, self.connector.links, self.settings)
        self.delays = DelayRange(self.connector, self.nodes, self.listing, self.settings)
        late = LateLinks(self.connector, self.delays, self.listing, self.nodes, options, self.settings)
        self.connector.check_late = late.check
        self.writer = (
            ModelWriter(options.write_model, self.nodes, self.settings) if options.write_model else None
        )
        self.memo = Memo()
        self.changes = 0  # The calls so far that may have changed the model.
        self.new_state = NewState()
        self._endless_resets = EndlessResets()
        self.waves = Waves(self.nodes, self.settings)
        self.follows_calcium = True  # Until the script sets it, or its parameters, after a Simulate.
        self.preparation: Preparation | None = None  # Between Prepare and Cleanup.
        self.simulate_s = 0.0
        is_live = self.writer is None
        self._description = Description(self.nodes, self.connector, self.listing, self.settings, is_live)
        self.live_parameters = LiveParameters(self._description, self.listing)
        self._live = LiveRun(options, self.settings, self) if is_live else None
        self.learned = (
            LearnedWeights(
                self._live,
                self._description,
                self.listing,
                self.nodes,
                self.connector.removals,
                self.settings,
            )
            if self._live
            else None
        )
        self._simulating_process: int | None = None

    def note_addition(self, call: str) -> None:
        if self.preparation:
            self.preparation.note_addition(call)

    def prepare(self) -> None:
        with ExitStack() as pending:
            preparation = self._prepare(pending)
            self.recorders.write({}, pending)
            on_failure(pending, preparation.held_files.close)
            self.recorders.hold_files(preparation.held_files)
            with uninterrupted():
                pending.close()
                self.preparation = preparation

    def clean_up(self) -> None:
        preparation, self.preparation = self.preparation, None
        if preparation:
            preparation.held_files.close()

    def run(self, duration_ms: float) -> None:
        if not self.preparation:
            raise NESTError("Run needs a Prepare before it")
        with ExitStack() as pending:
            self._run(duration_ms, self.preparation, pending)

    def simulate(self, duration_ms: float) -> None:
        with ExitStack() as pending:
            self._run(duration_ms, self._prepare(pending), pending)

    def _prepare(self, pending: ExitStack) -> Preparation:
        if self.preparation:
            raise NESTError("Prepare was called twice without Cleanup")
        self.recorders.prepare(self.writer is None, self.options.earlier_start, pending)
        self.waves.prepare()
        return Preparation(self.settings)

    def _run(self, duration_ms: float, preparation: Preparation, pending: ExitStack) -> None:
        if not 0 <= duration_ms < np.inf:
            raise NESTError(f"the time to simulate must be finite and at least 0, not {duration_ms}")
        settings, began = self.settings, time.monotonic()
        steps = Window(settings.step, settings.step + settings.steps_in(duration_ms, "the time to simulate"))
        if steps:
            preparation.check(steps)
            self._endless_resets.refuse(self.nodes.populations, settings)
        if self.learned:
            self.learned.singles.before_simulating()
        settings.seeding.lend(pending)
        self.settings.slice_steps = self.slice_steps
        harvest = self.recorders.harvest(
            steps, Window(self.passed_step, self._passed_at(steps.stop)), self.settings.slice_steps
        )
        arrivals = self._advance(steps.stop, pending) if steps and self.nodes.populations else None
        sections = self._description.meters.sections
        events = self.recorders.fetch(harvest, arrivals, sections) if steps and self._live else {}
        if arrivals is not None:
            events |= self.recorders.fetch_weights(harvest, arrivals, self._description.weight_sections)
        self.recorders.write(events, pending)
        with uninterrupted():  # Up to here, a Ctrl-C or an error leaves the script as it was before the call.
            pending.close()
            if steps:
                settings.step = steps.stop
                self.new_state = NewState()
            self.simulate_s += time.monotonic() - began
            self.recorders.hand_out(events, self.settings.slice_steps)

    @property
    def _own_run(self) -> LiveRun | None:
        """A forked child leaves its parent's alone."""
        return self._live if self._simulating_process == os.getpid() else None

    @property
    def kept_run(self) -> LiveRun | None:
        """Once it has simulated."""
        run = self._own_run
        return run if run and run.is_kept and self.settings.step > 0 else None

    def close(self) -> None:
        if self._own_run:
            self._own_run.close()

    def release(self) -> None:
        """Drops its files, events and models. A script may keep collections, which need only the rest."""
        self.clean_up()
        kept, removals = ("options", "settings", "nodes", "listing"), self.connector.removals
        self.__dict__ = {name: value if name in kept else None for name, value in vars(self).items()}
        self.listing = Listing(self.nodes, removals, self.settings)

    @property
    def slice_steps(self) -> int:
        """NEST's min_delay. Its first Simulate fixes that."""
        return self.settings.slice_steps if self.settings.step > 0 else self.delays.extreme(SHORTEST)

    @property
    def passed_step(self) -> int:
        return self._passed_at(self.settings.step)

    def require_results(self) -> None:
        if self.writer is not None and self.settings.step > 0:
            raise ResultsNeeded

    def note_set(self, population: Neurons) -> None:
        self._description.note_change(population)
        self._endless_resets.note_set(population)

    def state(self, population: Neurons, key: str, offsets: NDArray[Any]) -> NDArray[Any]:
        """After a Simulate."""
        self.require_results()
        assert self._live is not None
        return self.new_state.over(
            self._live.state(offsets + population.first_id, key), population, key, offsets
        )

    def term(self, population: Neurons, key: str, term: int, offsets: NDArray[Any]) -> NDArray[Any]:
        """Of a variable that is a sum."""
        assert self._live is not None
        return self._live.state(offsets + population.first_id, key, term)

    def last_spikes(self) -> LastSpikes:
        assert self._live is not None
        return self._live.last_spikes()

    @property
    def learns(self) -> bool:
        return self.connector.has_learning

    def is_built(self, link: Link) -> bool:
        """Whether it joins neurons, and the program has it."""
        return link.joins_neurons and link.step < self.settings.step

    def whole_projections_of(self, link: Link) -> list[int] | None:
        """The positions of a built link's, if each has all of its overrides and no other link's."""
        wiring = self._description.wiring
        assert wiring is not None
        return self.memo.get("whole projections", [wiring], wiring.whole_projections).get(link)

    def is_dormant(self, link: Link) -> bool:
        """NEST passes no spike through a new one until its slice has ended. The program builds it then."""
        return link.joins_neurons and self.passed_step < link.step

    def obstacle_to_counting(self) -> BaseException | None:
        """What `spikes_of_last_run` raises."""
        if self.nodes.have_shared_trains():
            return unsupported(
                "local_spike_counter beside a generator without individual_spike_trains, which NEST counts"
            )
        return ResultsNeeded() if self.writer is not None and self.settings.step > 0 else None

    def spikes_of_last_run(self) -> int:
        """Of all neurons, also the unrecorded ones."""
        if obstacle := self.obstacle_to_counting():
            raise obstacle
        return (
            self._live.spike_count()
            if self._live and self.settings.step > 0 and self.nodes.populations
            else 0
        )

    def present_model(self, pending: ExitStack) -> tuple[Table, Table]:
        now = self.settings.step
        self.settings.seeding.lend(pending)
        self._note_pinned_layers()
        return self._description.document_for(now, now, self.passed_step, pending), self.new_state.edit()

    def with_present_synapse_types(self, document: Table) -> Table:
        return self._description.with_synapse_types(document)

    def _note_pinned_layers(self) -> None:
        for each in self.nodes.populations:
            if each.layer and each.layer.is_pinned:
                self.settings.listed_draws.note(next(iter(each.lines)))

    def _passed_at(self, step: int) -> int:
        """NEST works in slices of min_delay, and hands on one's spikes and samples when the next begins."""
        return max(step - 1, 0) // self.settings.slice_steps * self.settings.slice_steps

    def _advance(self, last_step: int, pending: ExitStack) -> Arrivals | None:
        if self._simulating_process not in (None, os.getpid()):
            raise unsupported("going on with a simulation in a forked process")
        if not self.options.may_simulate:
            raise unsupported("simulating in a spawned worker, on several machines or with --write-model")
        self._simulating_process = os.getpid()
        first_step = self.writer.first_open_step(self.passed_step) if self.writer else self.settings.step
        document = self._description.document_for(first_step, last_step, self.passed_step, pending)
        state = self.new_state.edit()
        self._note_pinned_layers()
        if self._live:
            return self._live.advance(document, state, last_step, self.settings.slice_steps, pending)
        assert self.writer is not None
        restarts = sorted(
            "population.{population}.params.{name}".format_map(each) for each in state["restart"]
        )
        document = with_stimulus_tables(document, self.settings)
        self.writer.advance(Stage(document, restarts, last_step), self.passed_step)
        return None


_current: Kernel | None = None


def current() -> Kernel:
    return _current or start(Options.of_this_process())


@contextmanager
def changing_model(footprint: Callable[[], object] = object) -> Iterator[None]:
    """Around each call that may do so. One that raises may have done a part. See footprints.py."""
    run = (kernel := current()).kept_run
    if kernel.learned:
        kernel.learned.singles.before_change()
    before = footprint() if run else None
    try:
        yield
    finally:
        kernel.changes += 1
        if run and isinstance(before, Patch):
            run.leave_patch(before)
        elif run and not are_equal(before, footprint()):
            run.leave_changes()


def start(options: Options, before_reset: Table | None = None) -> Kernel:
    """A ResetKernel gives the attributes of the kernel that it ends."""
    global _current
    if _current is not None:
        _current.close()
    questions.dismiss()
    old, _current = _current, Kernel(options, before_reset)
    if old is not None:
        old.release()
    return _current


Parameter._kernels_rng = lambda: current().settings.rng
