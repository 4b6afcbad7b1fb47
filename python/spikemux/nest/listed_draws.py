"""Random values that a model lists, and that another seed of it must not keep in silence."""

from __future__ import annotations

import hashlib
import re
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..model import Table
from ..toml_text import format_document
from .errors import script_line

FIRST_STREAM = 2**31  # Between the streams that count up and those that count down.
END_OF_EDIT = re.compile(rb"\n\[\[listed_draws]]\nseed = \d+\nlines = .*\n")


class ListedDraws:
    """Knows the law of some lists. For all other draws, it knows the script's lines."""

    def __init__(self) -> None:
        self.takes_laws = False  # Only a written model has them.
        self._lines: dict[str, None] = {}
        self._laws: dict[tuple[str, str, bytes], Callable[[], Any]] = {}
        self._watched: tuple[np.random.Generator, Any, str] | None = None

    def note(self, line: str | None = None) -> None:
        """The model may have something that follows from a draw, and no law says how."""
        self._lines[line or script_line()] = None

    def watch(self, rng: np.random.Generator) -> None:
        """Notes the present line if it draws from that. Many calls take one and draw nothing."""
        self.stop_watching()
        self._watched = rng, rng.bit_generator.state, script_line()

    def stop_watching(self) -> None:
        if self._watched:
            rng, state, line = self._watched
            if rng.bit_generator.state != state:
                self.note(line)
        self._watched = None

    def add_law(self, population: str, key: str, values: NDArray[Any], law: Callable[[], Any]) -> None:
        """`law` gives it as a file has it. That needs the model's seed, which is not settled yet."""
        self._laws[_identity(population, key, values)] = law

    def note_use(self, population: str, key: str, values: Any) -> None:
        """The script reads such values, or replaces some."""
        if self._laws and self._law_of(population, key, values):
            self.note()

    def lines(self) -> list[str]:
        self.stop_watching()
        return list(self._lines)

    def with_laws(self, population: Table, seed: int) -> Table:
        """Only if all draws have a law. Otherwise values could follow a new seed, and their copies not."""
        if self.lines():
            return population

        def written(key: str, values: Any) -> Any:
            law = self._law_of(population["name"], key, values)
            return {"listed": values, "seed": seed, "otherwise": law()} if law else values

        return population | {
            "params": {key: written(key, each) for key, each in (population["params"] or {}).items()} or None,
            "tau_minus_at_spikes": written("tau_minus", population.get("tau_minus_at_spikes")),
        }

    def table(self, seed: int) -> Table | None:
        """The model's `listed_draws`."""
        return {"seed": seed, "lines": lines} if (lines := self.lines()) else None

    def end_of_edit(self, document: Table) -> str:
        """Any change may follow from a draw. It depends on what the script reads, and changes no result."""
        table = self.table(document["simulation"]["seed"])
        return "\n" + format_document({"listed_draws": [table]}) if table else ""

    def _law_of(self, population: str, key: str, values: Any) -> Callable[[], Any] | None:
        return self._laws.get(_identity(population, key, values)) if isinstance(values, np.ndarray) else None


def _identity(population: str, key: str, values: NDArray[Any]) -> tuple[str, str, bytes]:
    """By content, since each stage of a script has its own copy."""
    return population, key, hashlib.sha256(values.tobytes()).digest()
