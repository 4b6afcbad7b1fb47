"""All that a script has set up since `ResetKernel`. PyNEST's functions take no kernel, so one is current."""

import os
import time
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .catalog import Catalog
from .connect import Connector
from .description import Description
from .errors import NESTError, ResultsNeeded, unsupported
from .links import Link
from .listing import Listing
from .model_writer import ModelWriter
from .neurons import Neurons
from .nodes import Nodes
from .options import Options
from .recorders import Recorders
from .runner import Runner, Stage
from .settings import Settings


class Kernel:
    def __init__(self, options: Options) -> None:
        self.options = options
        self.settings = Settings()
        self.catalog = Catalog()
        self.nodes = Nodes()
        self.connector = Connector(self.catalog, self.nodes, self.settings)
        self.listing = Listing(self.nodes, self.settings)
        self.recorders = Recorders(self.nodes, self.settings)
        self.writer = ModelWriter(options.write_model) if options.write_model else None
        self.new_state: set[tuple[Neurons, str]] = set()  # What the script has set since the last Simulate.
        self.is_prepared = False
        self.simulate_s = 0.0
        self._description = Description(self.nodes, self.connector, self.settings)
        self._runner = Runner(options, self.settings)
        self._simulating_process: int | None = None
        self._slice_steps = 1
        self._gains: dict[Link, float] = {}  # With which the learned weights were saved.
        self._state = cache(lambda population: self._runner.state(population, self.nodes.populations))
        self._learned = cache(self._read_learned)

    def prepare(self) -> None:
        if self.is_prepared:
            raise NESTError("Prepare was called twice without Cleanup")
        if self.writer is None and self.options.host_index == 0:
            for recording in self.recorders.of_node.values():
                recording.begin_files()
        self.is_prepared = True

    def run(self, duration_ms: float) -> None:
        if not self.is_prepared:
            raise NESTError("Run needs a Prepare before it")
        if not 0 <= duration_ms < np.inf:
            raise NESTError(f"the time to simulate must be finite and at least 0, not {duration_ms}")
        settings, began = self.settings, time.monotonic()
        before = settings.step
        last_step = before + settings.steps_in(duration_ms, "the time to simulate")
        self._slice_steps = self.delay_extremes()[0]
        if self.nodes.populations and last_step > before:
            self._advance(last_step)
        settings.step = last_step
        if (record := self._runner.record()) and last_step > before and self.options.host_index == 0:
            self.recorders.deal_spikes(record, self.connector.links, before, self._slice_steps)
            sections, until = self._description.multimeters.sections, self._passed_step(last_step)
            self.recorders.deal_samples(record, sections, until, self._slice_steps)
        self.simulate_s += time.monotonic() - began

    def close(self) -> None:
        if self._simulating_process == os.getpid():  # A forked child leaves its parent's runs alone.
            self._runner.close()

    def delay_extremes(self) -> tuple[int, int]:
        """NEST's min_delay and max_delay, in steps. Its first Simulate fixes them."""
        settings = self.settings
        delays = [delay for link in self.connector.links for delay in link.delay_extremes()]
        delays += [delay for key in ("min_delay", "max_delay") if (delay := settings.values[key]) is not None]
        steps = settings.delay_steps(delays or [settings.file_ms(1)])
        return self._slice_steps if settings.step > 0 else int(steps.min()), int(steps.max())

    def require_results(self) -> None:
        if self.writer is not None and self.settings.step > 0:
            raise ResultsNeeded

    def state(self, population: Neurons, key: str) -> NDArray[Any]:
        """After a Simulate."""
        self.require_results()
        return np.array(self._state(population)[key])

    def learned_weights(self, link: Link) -> NDArray[Any]:
        """After a Simulate, for a gain of 1."""
        self.require_results()
        if self._passed_step(self.settings.step) == 0:
            return self.listing.listed(link).column("weight")
        return self._learned()[link]

    def _passed_step(self, step: int) -> int:
        """NEST works in slices of min_delay, and hands on one's spikes and samples when the next begins."""
        return max(step - 1, 0) // self._slice_steps * self._slice_steps

    def _advance(self, last_step: int) -> None:
        if self._simulating_process not in (None, os.getpid()):
            raise unsupported("going on with a simulation in a forked process")
        self._simulating_process = os.getpid()
        model = self._description.model_until(last_step)
        restarts = sorted(f"population.{each.name}.params.{key}" for each, key in self.new_state)
        passed_step = self._passed_step(self.settings.step)
        if self.writer is not None:
            self.writer.advance(model, restarts)
        else:
            self._runner.advance(Stage(model.document, restarts, last_step), passed_step)
        self.new_state.clear()
        if self._passed_step(last_step) > passed_step:
            self._gains = {link: link.gain for link in self.connector.links}
        self._state.cache_clear()
        self._learned.cache_clear()

    def _read_learned(self) -> dict[Link, NDArray[Any]]:
        saved = self._runner.run_until(self._passed_step(self.settings.step))
        wiring = self._description.wiring
        assert wiring is not None
        weights: dict[Link, NDArray[Any]] = {}
        for name, parts in wiring.parts.items():
            if not parts[0].link.learns:
                continue
            for part, own in zip(parts, self.listing.learned(saved, name, parts), strict=True):
                all_rows = weights.setdefault(part.link, np.empty(self.listing.count(part.link)))
                all_rows[part.rows] = own / (self._gains[part.link] or 1)
        return weights


_current: Kernel | None = None


def current() -> Kernel:
    return _current or start(Options())


def start(options: Options) -> Kernel:
    global _current
    if _current is not None:
        _current.close()
    _current = Kernel(options)
    return _current
