"""Keeps a device's change between two Simulates from reaching into the past.

A branch treats a stimulus as if it had always been there, but in NEST what a generator has sent is sent. So a
changed device's old section stops at the change, and a new one starts there.
"""

from collections.abc import Hashable, Mapping

import numpy as np

from ..model import Table
from ..toml_text import COMMENT
from .errors import unsupported
from .model_files import content
from .settings import Settings

# A section that stops so many steps after step s sends last in s, and one that starts there sends next.
LAGS = {
    "spike_generator": 0,
    "multimeter": 0,
    "poisson_generator": -1,
    "inhomogeneous_poisson_generator": -1,
    "dc_generator": 1,
    "step_current_generator": 1,
    "noise_generator": 1,
}


class Timeline:
    def __init__(self, settings: Settings) -> None:
        self.sections: list[tuple[Hashable, Table]] = []  # All so far, each with its key.
        self._settings = settings
        self._open: dict[Hashable, tuple[str, Table | None]] = {}  # What was wanted, and its section.

    def update(self, wanted: Mapping[Hashable, Table]) -> None:
        """Makes these the sections from the next step on. A key always names the same device and targets."""
        before, self._open = self._open, {}
        for key, table in wanted.items():
            text = content([table])
            old_text, old = before.pop(key, ("", None))
            self._open[key] = (text, old if text == old_text else self._replace(key, old, table))
        for _, old in before.values():
            if old is not None:
                self._stop(old, self._next_step(old["model"]))

    def _replace(self, key: Hashable, old: Table | None, table: Table) -> Table | None:
        step = self._next_step(table["model"])
        start, stop = self._window(table)
        if old is not None:
            self._stop(old, max(step, min(self._next_noise(old, table, step), stop)))
            step = max(step, self._window(old)[1]) if table["model"] == "noise_generator" else step
        start = max(start, step)
        if start >= stop:
            return None
        name = f"{table['name']}_{len(self.sections) + 1}"
        section = table | {"name": name, "start": self._settings.file_ms(start) or None}
        if table["model"] != "multimeter":
            stream = self._settings.stream(len(self.sections))
            section["stream"] = None if stream == len(self.sections) else stream
        self.sections.append((key, section))
        return section

    def _stop(self, section: Table, step: int) -> None:
        if isinstance(section.get("weight"), Mapping) or isinstance(section.get("delay"), Mapping):
            raise unsupported(
                f"changing a generator with many drawn weights or delays after Simulate ({section[COMMENT]})"
            )
        start, stop = self._window(section)
        if step < stop:
            section["stop"] = self._settings.file_ms(max(start, step))

    def _next_step(self, model: str) -> int:
        return self._settings.step and self._settings.step + LAGS[model]

    def _next_noise(self, old: Table, new: Table, step: int) -> int:
        """A noise_generator holds its currents until its next draw, unless its synapses change."""
        first = max(self._window(old)[0], 1)
        if old["model"] != "noise_generator" or step <= first:
            return step
        if not all(np.array_equal(old[key], new[key]) for key in ("weight", "delay")):
            return step
        return step + (first - step) % self._settings.steps_in(old["dt"], "dt")

    def _window(self, table: Table) -> tuple[int, int]:
        start, stop = (table.get(key) for key in ("start", "stop"))
        in_steps = self._settings.steps_in
        return in_steps(start or 0, "start"), 1 << 62 if stop is None else in_steps(stop, "stop")
