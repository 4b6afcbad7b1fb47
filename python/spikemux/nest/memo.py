"""Spares a short Simulate the work for what the script has not changed."""

import operator
from collections.abc import Callable, Hashable, Sequence
from typing import Any, TypeVar

Value = TypeVar("Value")


class Memo:
    def __init__(self) -> None:
        self._kept: dict[Hashable, tuple[Sequence[object], Any]] = {}

    def get(self, key: Hashable, inputs: Sequence[object], make: Callable[[], Value]) -> Value:
        """It is made anew unless the inputs are the very objects of last time."""
        old, value = self._kept.get(key, (None, None))
        if not _are_same(old, inputs):
            value = make()
            self._kept[key] = inputs, value
        return value  # type: ignore[return-value]

    def known(self, key: Hashable, inputs: Sequence[object]) -> Any:
        """None if it would have to be made."""
        old, value = self._kept.get(key, (None, None))
        return value if _are_same(old, inputs) else None

    def forget(self, key: Hashable) -> None:
        self._kept.pop(key, None)


def _are_same(old: Sequence[object] | None, inputs: Sequence[object]) -> bool:
    return old is not None and len(old) == len(inputs) and all(map(operator.is_, old, inputs))
