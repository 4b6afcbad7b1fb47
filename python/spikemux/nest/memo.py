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
        if old is None or len(old) != len(inputs) or not all(map(operator.is_, old, inputs)):
            value = make()
            self._kept[key] = inputs, value
        return value  # type: ignore[return-value]

    def forget(self, key: Hashable) -> None:
        self._kept.pop(key, None)
