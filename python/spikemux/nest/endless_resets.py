"""Refuses the neurons of nest_rules/resets.py."""

from functools import partial

from ..nest_rules.resets import endless_reset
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
            if each.model.rules.definition and not each.model.is_in_library:
                continue
            if found := endless_reset(each.model.original, partial(each.column, settings=settings)):
                raise unsupported(found)
        self._seen, self._changed = len(populations), {}
