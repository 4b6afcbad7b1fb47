"""Keeps a generator's change between two Simulates from reaching into the past.

The program treats a stimulus as if it had always been there, but in NEST what a generator has sent is sent.
So a changed generator's old section stops at the change, and a new one starts there.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..nest_rules.nodes import shares_train
from ..nest_rules.sections import target_keys
from .connect import MOST_DELAY_STEPS
from .generators import LAGS
from .held_noise import HeldNoise, NoiseDraw
from .links import Link
from .model_files import content
from .neurons import Neurons
from .ou_clock import OU_NOISE
from .ou_noise import OuNoise
from .seeding import Draws
from .settings import Settings
from .windows import MOST_STEPS, Window, window_of


@dataclass(frozen=True, eq=False)
class Feed:
    """Connections from equal generators onto distinct, ascending neurons of one population."""

    link: Link
    rows: NDArray[Any]
    population: Neurons
    keys: Table  # What the generators send, and when.
    values: Table  # As the script has them.

    def ids(self) -> NDArray[Any]:
        """Of the targets, in the model."""
        return self.link.targets[self.rows] + np.int32(self.population.first_id - self.population.first_node)

    @cached_property
    def text(self) -> str:
        """Equal for those of a link that say the same."""
        return content([self.table | {"rows": self.rows}])

    @cached_property
    def table(self) -> Table:
        weight, delay = (self.link.file_value(key) for key in ("weight", "delay"))
        targets = target_keys(
            self.ids(), weight, delay, self.rows, self.population.first_id, self.population.size
        )
        return self.keys | {"target": self.population.name, **targets}


@dataclass(eq=False)
class Section:
    feed: Feed
    table: Table
    window: Window
    draws: Draws | None = None
    draws_start: int = 0
    is_held: bool = False  # It only goes on with a generator's last draw.
    name: str = ""
    in_model: Table | None = None  # Until its window changes.


class Stimuli:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._sections: list[Section] = []
        self._open: dict[tuple[Link, Hashable], list[Section]] = {}  # For each feed, by all that it says.
        self._held = HeldNoise(settings)
        self._ou_noise = OuNoise(settings)
        self._names_given = 0
        # Taking a name again spares a branch the search for the most similar stimulus.
        self._free_names: dict[str, list[str]] = defaultdict(list)

    def tables(self) -> list[Table]:
        return [section.in_model or self._table_of(section) for section in self._sections]

    def update(self, feeds: Iterable[Feed], first_step: int) -> None:
        """Makes these the feeds from the next step on. The model is to serve the steps after `first_step`."""
        wanted: dict[tuple[Link, Hashable], tuple[Feed, Table]] = {}
        for feed in feeds:
            table = feed.table
            seeding = self._settings.seeding if self._first_draw(table, Window(0)) is not None else None
            wanted[feed.link, (feed.text, seeding)] = feed, table
        noisy = (feed.link for feed, table in wanted.values() if table["model"] == "noise_generator")
        redrawn = self._held.rows_to_redraw(list(dict.fromkeys(noisy)))
        ended = [key for key in self._open if key not in wanted or key[0] in redrawn]
        for key in ended:
            for section in self._open.pop(key):
                self._stop(section)
        for link, rows in redrawn.items():
            self._held.hold(link, rows, None)
        begun = {key: list(self._begin(*each)) for key, each in wanted.items() if key not in self._open}
        if ended or begun:  # Dropping a section must not itself make a branch necessary.
            self._drop_past(first_step)
            self._add([section for sections in begun.values() for section in sections])
            self._open |= begun

    def _next_step(self, table: Table) -> int:
        return self._settings.step and self._settings.step + LAGS[table["model"]]

    def _stop(self, section: Section) -> None:
        table, section.in_model = section.table, None
        window = section.window = section.window.before(self._next_step(table))
        first = max(window.start, 1)
        if section.is_held or first >= window.stop:
            return
        if table["model"] == OU_NOISE:
            assert section.draws is not None
            self._ou_noise.note_sent(
                section.feed.link, section.feed.rows, table, window.after(1), section.draws
            )
        elif table["model"] == "noise_generator":
            dt = self._settings.steps_in(table["dt"], "dt")
            last = first + (window.stop - 1 - first) // dt * dt
            values = {key: table[key] for key in ("mean", "std", "dt")}
            draw = NoiseDraw(values, section.draws, last - section.draws_start, last + dt)
            self._held.hold(section.feed.link, section.feed.rows, draw)

    def _begin(self, feed: Feed, table: Table) -> Iterator[Section]:
        window = window_of(table, self._settings).after(self._next_step(table))

        def part(rows: NDArray[Any]) -> tuple[Feed, Table]:
            own = feed if len(rows) == len(feed.rows) else replace(feed, rows=rows)
            return own, own.table

        if table["model"] == OU_NOISE:
            parts = self._ou_noise.sections(feed.link, feed.rows, feed.values, window, int(feed.ids()[0]))
            for rows, keys, own_window, is_held in parts:
                own, own_table = part(rows)
                yield Section(own, own_table | keys, own_window, is_held=is_held)
            return
        for rows, draw in self._held.draws_of(feed.link, feed.rows, window.start):
            own, own_table = part(rows)
            if draw is not None:
                rest = window.before(draw.next_step)
                yield Section(own, own_table | draw.values, rest, draw.draws, rest.start - draw.counter, True)
            yield Section(own, own_table, window if draw is None else window.after(draw.next_step))

    def _add(self, sections: list[Section]) -> None:
        """NEST draws only while a generator sends, so the same seed gives the same noise from there on."""
        sections = [section for section in sections if section.window]
        firsts = {each: self._first_draw(each.table, each.window) for each in sections if not each.is_held}
        drawing = {each: first for each, first in firsts.items() if first is not None}
        for section in sorted(drawing, key=drawing.__getitem__):
            feed = section.feed
            if shares_train(section.table):
                train = self._settings.train(int(feed.link.sources[feed.rows[0]]))
                section.draws, section.draws_start = (
                    self._settings.draws_of(train.stream, 1),
                    train.first_step,
                )
            else:
                section.draws = self._settings.draws("noise", int(feed.ids()[0]))
                section.draws_start = drawing[section]
        for section in sections:
            free = self._free_names[section.table["name"]]
            self._names_given += not free
            section.name = free.pop() if free else f"{section.table['name']}_{self._names_given}"
        self._sections += sections

    def _first_draw(self, table: Table, window: Window) -> int | None:
        """When a section begins to send something random; for Poisson spikes, as the `start` that does it.

        So the usual start of 0 stays a multiple of four steps, from which the program draws fastest.
        """
        if table["model"] == "noise_generator":
            return max(window.start, 1) if table["std"] > 0 else None
        if table["model"] == OU_NOISE:
            return max(window.start, 1)
        if table["model"] == "sinusoidal_poisson_generator":
            return max(window.start - 1, 0) if table["rate"] + abs(table["amplitude"]) > 0 else None
        if table["model"] == "poisson_generator":
            return window.start if table["rate"] > 0 else None
        if table["model"] != "inhomogeneous_poisson_generator":
            return None
        steps = np.rint(table["rate_times"] / self._settings.file_ms(1)) - 2
        sends = (table["rate_values"] > 0) & (np.append(steps, np.inf)[1:] > window.start)
        return max(int(steps[sends][0]), window.start) if sends.any() else None

    def _drop_past(self, first_step: int) -> None:
        kept = []
        for section in self._sections:
            stop = section.window.stop
            if section.window and (
                stop >= first_step - 1 or stop + 1 + self._longest_delay(section) > first_step
            ):
                kept.append(section)
            else:
                self._free_names[section.table["name"]].append(section.name)
        self._sections = kept

    def _longest_delay(self, section: Section) -> int:
        delay = section.table["delay"]
        return (
            MOST_DELAY_STEPS if isinstance(delay, Mapping) else int(self._settings.delay_steps(np.max(delay)))
        )

    def _table_of(self, section: Section) -> Table:
        start = {"start": self._settings.file_ms(min(section.draws_start, MOST_STEPS)) or None}
        draws = section.draws and section.draws.table() | start
        keys = {"name": section.name, **section.window.keys(self._settings), "draws": draws}
        section.in_model = section.table | keys
        return section.in_model
