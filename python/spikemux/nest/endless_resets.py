"""An aeif neuron that its reset leaves at its threshold would fire without end.

NEST then fires once in each step of its solver, whose number no other solver has.
"""

import numpy as np

from .errors import unsupported
from .neurons import Neurons
from .settings import Settings


class EndlessResets:
    """Looks only at a Simulate, since a script may pass through such values while it sets others."""

    def __init__(self) -> None:
        self._seen = 0
        self._changed: dict[Neurons, None] = {}

    def note_set(self, population: Neurons) -> None:
        self._changed[population] = None

    def refuse(self, populations: list[Neurons], settings: Settings) -> None:
        for each in (*self._changed, *populations[self._seen :]):
            if _has_one(each, settings):
                raise unsupported(
                    f"{each.model.name} with a Delta_T and a t_ref of 0, and a V_reset that is not below V_th"
                )
        self._seen, self._changed = len(populations), {}


def _has_one(population: Neurons, settings: Settings) -> bool:
    model = population.model
    if not model.original.startswith("aeif_") or (model.rules.definition and not model.is_in_library):
        return False
    offsets = np.arange(population.size)
    for key in "Delta_T", "t_ref":
        offsets = offsets[population.column(key, settings)[offsets] == 0]
        if len(offsets) == 0:
            return False
    reset, threshold = (population.column(key, settings)[offsets] for key in ("V_reset", "V_th"))
    return bool(np.any(reset >= threshold))
