"""Keeps a generator's change between two Simulates from reaching into the past.

The program treats a stimulus as if it had always been there, but in NEST what a generator has sent is sent.
So a changed generator's old section stops at the change, and a new one starts there.
"""

from collections import Counter
from collections.abc import Hashable, Iterator
from copy import copy
from dataclasses import dataclass
from functools import cache
from operator import attrgetter
from typing import Any

import numpy as np

from ..model import Table
from ..nest_rules.nodes import shares_train
from ..toml_text import COMMENT
from .feeds import Feed, Reach
from .generators import LAGS
from .held_noise import HeldNoise, NoiseDraw
from .ou_clock import OU_NOISE
from .ou_noise import OuNoise
from .seeding import Draws
from .settings import Settings
from .windows import MOST_STEPS, NEVER, Window

NOISE = "noise_generator"
NOISES = (NOISE, OU_NOISE)
WINDOW = ("start", "stop")
ALWAYS = Window(0)
FIRST_IDLE_STREAM = 2**31  # Far from the streams of `draws`, which count up from 0 and down from 2**32.


@dataclass(eq=False, slots=True)
class Section:
    feed: Feed
    reach: Reach
    keys: Table
    window: Window
    draws: Draws | None = None
    draws_start: int = 0
    is_held: bool = False  # It only goes on with a generator's last draw.
    name: str = ""
    stream: int | None = None  # In place of `draws`, in case that a user lets it draw.

    def lineage(self) -> Hashable:
        """Equal for those that follow each other as their generators change, and begin with the same one."""
        return self.reach.link, int(self.reach.rows[0]), self.is_held

    def table(self, window: Window, settings: Settings) -> Table:
        head = {COMMENT: f"{self.feed.values['line']}, {self.reach.link.line}"}
        return head | _only_row(signals([self], [window], settings)) | self.reach.table


def signals(sections: list[Section], windows: list[Window], settings: Settings) -> Table:
    """A column for each key of these sections, which have the same ones. Their reaches' are left out."""

    def times(steps: list[int], default: int) -> list[float | None]:
        in_ms = {each: None if each == default else settings.file_ms(each) for each in set(steps)}
        return [in_ms[each] for each in steps]

    columns: Table = {"name": [each.name for each in sections]}
    columns |= {key: [each.keys[key] for each in sections] for key in sections[0].keys if key not in WINDOW}
    columns["start"] = times([each.start for each in windows], 0)
    columns["stop"] = times([each.stop for each in windows], NEVER)
    draws: list[Any] = [each.draws for each in sections]
    if not all(draws):
        return columns | {"draws": draws, "stream": [each.stream for each in sections]}
    starts = times([min(each.draws_start, MOST_STEPS) for each in sections], 0)
    named = {key: list(map(attrgetter(key), draws)) for key in draws[0].table()}
    return columns | {"draws": named | {"start": starts}}


def _only_row(columns: Table) -> Table:
    return {key: _only_row(each) if type(each) is dict else each[0] for key, each in columns.items()}


def with_stimulus_tables(document: Table, settings: Settings) -> Table:
    """In place of the `sections` of Stimuli. If some share a name, all are numbered by their position."""
    sections = document["stimulus"]
    tables = [each.table(window, settings) for each, window in sections.items()]
    if len({each.name for each in sections}) < len(sections):
        for number, (section, table) in enumerate(zip(sections, tables, strict=True), 1):
            table["name"] = f"{section.feed.name}_{number}"
    return document | {"stimulus": tables}


class Stimuli:
    def __init__(self, settings: Settings) -> None:
        # In the model's order, and replaced at each change. Of a section, only its window's stop changes.
        self.sections: dict[Section, Window] = {}
        self._settings = settings
        self._open: dict[Feed, list[Section]] = {}
        self._seeding = settings.seeding
        self._held = HeldNoise(settings)
        self._ou_noise = OuNoise(settings)
        self._names: dict[Hashable, str] = {}  # Of all that there ever were.
        self._idle_streams_given = 0

    def successor(self) -> "Stimuli":
        """A copy that can be updated. It shares only the sections, whose windows `reopen` puts back."""
        other = copy(self)
        other._open, other._held, other._ou_noise = dict(self._open), self._held.copy(), self._ou_noise.copy()
        other._names = dict(self._names)
        return other

    def reopen(self) -> None:
        for section, window in self.sections.items():
            section.window = window

    def update(self, feeds: list[Feed], first_step: int) -> None:
        """Makes these the feeds from the next step on. The model is to serve the steps after `first_step`."""
        noisy = [feed.reach.link for feed in feeds if feed.keys["model"] == NOISE]
        redrawn = self._held.rows_to_redraw(list(dict.fromkeys(noisy)))
        is_reseeded, self._seeding = self._seeding is not self._settings.seeding, self._settings.seeding
        wanted = self._as_known(feeds)
        staying = set(wanted)
        if redrawn or is_reseeded:
            staying -= {
                feed
                for feed in self._open
                if feed.reach.link in redrawn
                or (is_reseeded and self._first_draw(feed.keys, ALWAYS) is not None)
            }
        ended = [feed for feed in self._open if feed not in staying]
        self._stop([section for feed in ended for section in self._open.pop(feed)])
        for link, rows in redrawn.items():
            self._held.hold(link, rows, None)
        begun = self._begin([feed for feed in wanted if feed not in self._open])
        if ended or begun:  # Dropping a section must not itself make a branch necessary.
            kept = self._without_past(first_step)
            new = [section for sections in begun.values() for section in sections if section.window]
            self._give_names(new)
            self._give_draws(new)
            self.sections = {section: section.window for section in kept + new}
            self._open |= begun

    def _as_known(self, feeds: list[Feed]) -> list[Feed]:
        """An open feed stands for any that says the same."""
        given = set(feeds)
        replaced = {feed.text: feed for feed in self._open if feed not in given}
        return [feed if feed in self._open else replaced.get(feed.text, feed) for feed in feeds]

    def _next_step(self, model: str) -> int:
        return self._settings.step and self._settings.step + LAGS[model]

    def _stop(self, sections: list[Section]) -> None:
        until_now = cache(lambda window, model: window.before(self._next_step(model)))
        for section in sections:
            section.window = until_now(section.window, model := section.keys["model"])
            if model in NOISES and not section.is_held and (sent := section.window.after(1)):
                self._stop_noise(section, sent)

    def _stop_noise(self, section: Section, sent: Window) -> None:
        keys, reach = section.keys, section.reach
        if keys["model"] == OU_NOISE:
            assert section.draws is not None
            self._ou_noise.note_sent(reach.link, reach.rows, keys, sent, section.draws)
            return
        dt = self._settings.steps_in(keys["dt"], "dt")
        last = sent.start + (sent.stop - 1 - sent.start) // dt * dt
        values = {key: keys[key] for key in ("mean", "std", "dt")}
        draw = NoiseDraw(values, section.draws, last - section.draws_start, last + dt)
        self._held.hold(reach.link, reach.rows, draw)

    def _begin(self, feeds: list[Feed]) -> dict[Feed, list[Section]]:
        begun, from_now = {}, cache(lambda window, model: window.after(self._next_step(model)))
        for feed in feeds:
            window = from_now(feed.window, model := feed.keys["model"])
            if model in NOISES:
                begun[feed] = list(self._begin_noise(feed, window))
            else:
                begun[feed] = [Section(feed, feed.reach, feed.keys, window)]
        return begun

    def _begin_noise(self, feed: Feed, window: Window) -> Iterator[Section]:
        reach = feed.reach
        if feed.keys["model"] == OU_NOISE:
            parts = self._ou_noise.sections(reach.link, reach.rows, feed.values, window, reach.first_id)
            for rows, keys, own_window, is_held in parts:
                yield Section(feed, reach.only(rows), feed.keys | keys, own_window, is_held=is_held)
            return
        for rows, draw in self._held.draws_of(reach.link, reach.rows, window.start):
            own = reach.only(rows)
            if draw is not None:
                rest = window.before(draw.next_step)
                yield Section(
                    feed, own, feed.keys | draw.values, rest, draw.draws, rest.start - draw.counter, True
                )
            yield Section(feed, own, feed.keys, window if draw is None else window.after(draw.next_step))

    def _give_names(self, sections: list[Section]) -> None:
        """A section takes the name of the one that it follows, so a name stays with its generator."""
        seen: Counter[Hashable] = Counter()  # Noise may have several sections in a row.
        for section in sections:
            seen[lineage := section.lineage()] += 1
            new = f"{section.feed.name}_{len(self._names) + 1}"
            section.name = self._names.setdefault((lineage, seen[lineage]), new)

    def _give_draws(self, sections: list[Section]) -> None:
        """NEST draws only while a generator sends, so the same seed gives the same noise from there on."""
        settings, drawing, own = self._settings, [], []
        for section in sections:
            if not section.is_held and (first := self._first_draw(section.keys, section.window)) is not None:
                section.draws_start = first
                drawing.append(section)
            elif section.draws is None and section.keys["model"].endswith(("poisson_generator", NOISE)):
                section.stream = FIRST_IDLE_STREAM + self._idle_streams_given
                self._idle_streams_given += 1
        for section in sorted(drawing, key=attrgetter("draws_start")):
            if shares_train(section.keys):
                train = settings.train(int(section.reach.link.sources[section.reach.rows[0]]))
                section.draws, section.draws_start = settings.draws_of(train.stream, 1), train.first_step
            else:
                own.append(section)
        of_all = settings.draws("noise", 1, len(own))
        for stream, section in enumerate(own, of_all.stream):
            section.draws = Draws(of_all.reseeding, stream, section.reach.first_id)

    def _first_draw(self, table: Table, window: Window) -> int | None:
        """When a section begins to send something random; for Poisson spikes, as the `start` that does it.

        So the usual start of 0 stays a multiple of four steps, from which the program draws fastest.
        """
        if table["model"] == "poisson_generator":
            return window.start if table["rate"] > 0 else None
        if table["model"] == NOISE:
            return max(window.start, 1) if table["std"] > 0 else None
        if table["model"] == OU_NOISE:
            return max(window.start, 1)
        if table["model"] == "sinusoidal_poisson_generator":
            return max(window.start - 1, 0) if table["rate"] + abs(table["amplitude"]) > 0 else None
        if table["model"] != "inhomogeneous_poisson_generator":
            return None
        steps = np.rint(table["rate_times"] / self._settings.file_ms(1)) - 2
        sends = (table["rate_values"] > 0) & (np.append(steps, np.inf)[1:] > window.start)
        return max(int(steps[sends][0]), window.start) if sends.any() else None

    def _without_past(self, first_step: int) -> list[Section]:
        kept = []
        for section in self.sections:
            start, stop = section.window
            if start < stop and stop + 1 + section.reach.longest_delay > first_step:
                kept.append(section)
        return kept
