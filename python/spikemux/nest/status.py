"""The dict of all values that a `get` without keys returns."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

from .boundary import entries
from .errors import UnknownName


@dataclass(frozen=True)
class Later:
    """A value that is settled, but takes a start of the program to learn. Most scripts never look at it."""

    fetch: Callable[[], Any]


@entries
class Status(dict[str, Any]):
    """It asks `other` for a key that it lacks, so that one of NEST's is refused by name."""

    def __init__(self, values: Mapping[str, Any], other: Callable[[str], Any]) -> None:
        super().__init__(values)
        self._other = other

    def __getitem__(self, key: str) -> Any:
        if key not in self:
            return self._other(key)
        if isinstance(value := super().__getitem__(key), Later):
            value = self[key] = value.fetch()
        return value

    def get(self, key: str, default: Any = None) -> Any:
        try:
            return self[key]
        except UnknownName:
            return default

    def __iter__(self) -> Iterator[str]:
        """Without a method of its own here, `dict(status)` and `**status` would pass by `__getitem__`."""
        return super().__iter__()

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (dict(self),)


def _after_fetching(name: str) -> Callable[..., Any]:
    def method(self: Status, *arguments: Any) -> Any:
        for each in (self, *arguments):
            if isinstance(each, Status):
                each.update(dict(each))
        return getattr(dict, name)(self, *arguments)

    return method


for _name in ("items", "values", "pop", "popitem", "setdefault", "__eq__", "__ne__", "__repr__"):
    setattr(Status, _name, _after_fetching(_name))
