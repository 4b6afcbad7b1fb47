"""Keeps a generator's change between two Simulates from reaching into the past.

The program treats a stimulus as if it had always been there, but in NEST what a generator has sent is sent.
So a changed generator's old section stops at the change, and a new one starts there.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterator
from dataclasses import dataclass
from operator import attrgetter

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
from .windows import MOST_STEPS, Window

NOISE = "noise_generator"
ALWAYS = Window(0)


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

    def signal(self, window: Window, settings: Settings) -> Table:
        """Its keys in a model, but for those of its reach."""
        if draws := self.draws and self.draws.table():
            draws["start"] = settings.file_ms(min(self.draws_start, MOST_STEPS)) or None
        return {"name": self.name, **self.keys, **window.keys(settings), "draws": draws}

    def table(self, window: Window, settings: Settings) -> Table:
        head = {COMMENT: f"{self.feed.values['line']}, {self.reach.link.line}"}
        return head | self.signal(window, settings) | self.reach.table


def with_stimulus_tables(document: Table, settings: Settings) -> Table:
    """In place of the `sections` of Stimuli."""
    return document | {
        "stimulus": [each.table(window, settings) for each, window in document["stimulus"].items()]
    }


class Stimuli:
    def __init__(self, settings: Settings) -> None:
        # In the model's order, and replaced at each change. Of a section, only its window's stop changes.
        self.sections: dict[Section, Window] = {}
        self._settings = settings
        self._open: dict[Hashable, tuple[Feed, list[Section]]] = {}  # By the feed's text.
        self._seeding = settings.seeding
        self._held = HeldNoise(settings)
        self._ou_noise = OuNoise(settings)
        self._names_given = 0
        # Taking a name again spares a branch the search for the most similar stimulus.
        self._free_names: dict[str, list[str]] = defaultdict(list)

    def update(self, feeds: list[Feed], first_step: int) -> None:
        """Makes these the feeds from the next step on. The model is to serve the steps after `first_step`."""
        wanted = {feed.text: feed for feed in feeds}
        noisy = [feed.reach.link for feed in feeds if feed.keys["model"] == NOISE]
        redrawn = self._held.rows_to_redraw(list(dict.fromkeys(noisy)))
        is_reseeded, self._seeding = self._seeding is not self._settings.seeding, self._settings.seeding
        ended = [
            text
            for text, (feed, _) in self._open.items()
            if text not in wanted
            or feed.reach.link in redrawn
            or (is_reseeded and self._first_draw(feed.keys, ALWAYS) is not None)
        ]
        for text in ended:
            for section in self._open.pop(text)[1]:
                self._stop(section)
        for link, rows in redrawn.items():
            self._held.hold(link, rows, None)
        begun = {text: (feed, self._begin(feed)) for text, feed in wanted.items() if text not in self._open}
        if ended or begun:  # Dropping a section must not itself make a branch necessary.
            kept = self._without_past(first_step)
            new = [section for _, sections in begun.values() for section in sections if section.window]
            self._give_draws_and_names(new)
            self.sections = {section: section.window for section in kept + new}
            self._open |= begun

    def _next_step(self, keys: Table) -> int:
        return self._settings.step and self._settings.step + LAGS[keys["model"]]

    def _stop(self, section: Section) -> None:
        keys, reach = section.keys, section.reach
        window = section.window = section.window.before(self._next_step(keys))
        if keys["model"] not in (NOISE, OU_NOISE) or section.is_held or not (sent := window.after(1)):
            return
        if keys["model"] == OU_NOISE:
            assert section.draws is not None
            self._ou_noise.note_sent(reach.link, reach.rows, keys, sent, section.draws)
            return
        dt = self._settings.steps_in(keys["dt"], "dt")
        last = sent.start + (sent.stop - 1 - sent.start) // dt * dt
        values = {key: keys[key] for key in ("mean", "std", "dt")}
        draw = NoiseDraw(values, section.draws, last - section.draws_start, last + dt)
        self._held.hold(reach.link, reach.rows, draw)

    def _begin(self, feed: Feed) -> list[Section]:
        window = feed.window.after(self._next_step(feed.keys))
        if feed.keys["model"] in (NOISE, OU_NOISE):
            return list(self._begin_noise(feed, window))
        return [Section(feed, feed.reach, feed.keys, window)]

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

    def _give_draws_and_names(self, sections: list[Section]) -> None:
        """NEST draws only while a generator sends, so the same seed gives the same noise from there on."""
        settings, drawing = self._settings, []
        for section in sections:
            free = self._free_names[section.feed.name]
            self._names_given += not free
            section.name = free.pop() if free else f"{section.feed.name}_{self._names_given}"
            if not section.is_held and (first := self._first_draw(section.keys, section.window)) is not None:
                section.draws_start = first
                drawing.append(section)
        for section in sorted(drawing, key=attrgetter("draws_start")):
            reach = section.reach
            if shares_train(section.keys):
                train = settings.train(int(reach.link.sources[reach.rows[0]]))
                section.draws, section.draws_start = settings.draws_of(train.stream, 1), train.first_step
            else:
                section.draws = settings.draws("noise", reach.first_id)

    def _first_draw(self, table: Table, window: Window) -> int | None:
        """When a section begins to send something random; for Poisson spikes, as the `start` that does it.

        So the usual start of 0 stays a multiple of four steps, from which the program draws fastest.
        """
        if table["model"] == NOISE:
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

    def _without_past(self, first_step: int) -> list[Section]:
        kept = []
        for section in self.sections:
            start, stop = section.window
            if start < stop and stop + 1 + section.reach.longest_delay > first_step:
                kept.append(section)
            else:
                self._free_names[section.feed.name].append(section.name)
        return kept
