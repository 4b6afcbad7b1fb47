"""The sections of a script's multimeters, whose windows may change between two Simulates.

NEST judges a slice's samples by the window at the start of the next slice. So a new window also holds for the
samples that are not handed on yet.
"""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

from ..model import Table
from .meter_names import MeterNames
from .model_files import content
from .settings import Settings
from .windows import Window, window_of


@dataclass(frozen=True)
class Probe:
    """A multimeter's connections of one time onto one population."""

    node: int
    population: str
    connected_step: int


@dataclass(eq=False)
class MeterSection:
    node: int
    table: Table
    window: Window


class Meters:
    def __init__(self, settings: Settings) -> None:
        self.sections: list[MeterSection] = []
        self._settings = settings
        self._names = MeterNames()
        self._of_probe: dict[Probe, list[MeterSection]] = defaultdict(list)
        self._wanted: dict[Probe, tuple[str, Window]] = {}

    def tables(self) -> list[Table]:
        self._names.make_distinct([each.table for each in self.sections])
        return self._tables()

    def _tables(self) -> list[Table]:
        return [each.table | each.window.keys(self._settings) for each in self.sections if each.window]

    def update(self, wanted: Mapping[Probe, Table], passed_step: int) -> None:
        now = self._settings.step
        for probe, table in wanted.items():
            text, window = content([table]), window_of(table, self._settings)
            old_text, old_window = self._wanted.get(probe, ("", window))
            if text == old_text:
                continue
            self._wanted[probe] = text, window
            first = max(passed_step, probe.connected_step)
            # Where both windows agree, the samples are there, and need not be taken again.
            step = (
                now
                if len({each.after(first).before(now) or None for each in (old_window, window)}) == 1
                else first
            )
            for section in self._of_probe[probe]:
                section.window = section.window.before(step)
            if window.after(step):
                name = f"{table['name']}_{len(self.sections) + 1}"
                self.sections.append(MeterSection(probe.node, table | {"name": name}, window.after(step)))
                self._of_probe[probe].append(self.sections[-1])


class LiveMeters(Meters):
    """A live simulation sends the samples of a Run's last slice whatever the window."""

    def _tables(self) -> list[Table]:
        return [each.table for each in self.sections]

    def update(self, wanted: Mapping[Probe, Table], passed_step: int) -> None:
        for probe, table in wanted.items():
            if not self._of_probe[probe]:
                name = f"{table['name']}_{len(self.sections) + 1}"
                self.sections.append(MeterSection(probe.node, {"name": name}, Window(0)))
                self._of_probe[probe] = self.sections[-1:]
            [section] = self._of_probe[probe]
            window = window_of(table, self._settings).after(probe.connected_step)
            section.window = Window(window.start, max(window.start, window.stop))
            section.table = table | {"name": section.table["name"]} | section.window.keys(self._settings)
