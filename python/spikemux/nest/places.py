"""Where a `Parameter` is evaluated: at some nodes, between pairs of them, or just so many times."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .errors import NESTError

AXES = "xyz"


@dataclass(frozen=True)
class Places:
    size: int
    # By their names in an expression. Each is worked out only if it is used.
    inputs: Mapping[str, Callable[[], NDArray[Any]]] = field(default_factory=dict)
    rows: Any = None  # Of the inputs, if not all.

    def __getitem__(self, name: str) -> NDArray[Any]:
        if name not in self.inputs:
            where = "for nodes" if name in AXES else "in a Connect of nodes"
            raise NESTError(f"the {name} of nest.spatial has a value only {where} with such positions")
        values = self.inputs[name]()
        return values if self.rows is None else np.asarray(values[self.rows])

    def only(self, rows: NDArray[Any]) -> Places:
        return replace(self, size=len(rows), rows=rows if self.rows is None else self.rows[rows])
