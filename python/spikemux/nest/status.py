"""The dict of all values that a `get` without keys returns."""

from collections.abc import Callable, Container, Iterator, KeysView, Mapping
from contextlib import suppress
from copy import deepcopy
from functools import cache
from importlib import import_module
from typing import Any, NoReturn

from .boundary import entries
from .errors import UnknownName, missing_name


def refusal(what: str, in_nest: Container[str]) -> Callable[[str], NoReturn]:
    """For the keys that a Status lacks. It holds no kernel, since a sweep may keep one of each trial."""

    def refuse(key: str) -> NoReturn:
        raise missing_name(f"reading {key} of {what}", key in in_nest)

    return refuse


@entries
class Status(dict[str, Any]):
    """Any question for a key that only NEST has is refused by name, also whether it is there."""

    def __new__(cls, values: Any, refuse: Callable[[str], NoReturn] | None = None) -> Any:
        """`dataclasses.asdict` and the like copy a dict by calling its type. They get a plain one."""
        return super().__new__(cls) if refuse else dict(values)

    def __init__(self, values: Mapping[str, Any], refuse: Callable[[str], NoReturn]) -> None:
        """`refuse` raises UnknownName for a key that NEST lacks too."""
        super().__init__(values)
        self._refuse = refuse
        _introduce_to_yaml()

    def with_values(self, values: Mapping[str, Any]) -> "Status":
        return Status(values, self._refuse)

    def __contains__(self, key: Any) -> bool:
        if super().__contains__(key):
            return True
        with suppress(UnknownName):
            self._refuse(key)
        return False

    def __getitem__(self, key: str) -> Any:
        if not super().__contains__(key):
            self._refuse(key)
        return super().__getitem__(key)

    def get(self, key: str, default: Any = None) -> Any:
        return self[key] if key in self else default  # noqa: SIM401

    def pop(self, key: str, *default: Any) -> Any:
        """With a default, scripts only strip the keys that cannot be set, so that is no question."""
        if super().__contains__(key) or not default:
            self[key]
        return super().pop(key, *default)

    def setdefault(self, key: str, default: Any = None) -> Any:
        self.get(key)
        return super().setdefault(key, default)

    def keys(self) -> Any:
        return _Keys(self)

    def copy(self) -> "Status":
        return self.with_values(self)

    __copy__ = copy

    def __deepcopy__(self, memo: dict[int, Any]) -> "Status":
        return self.with_values(deepcopy(dict(self), memo))

    def __or__(self, other: Any) -> Any:
        return self.with_values(dict(self) | other)

    def __ror__(self, other: Any) -> Any:
        return self.with_values(other | dict(self))

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (dict(self),)


@cache
def _introduce_to_yaml() -> None:
    """PyYAML goes by the exact type, and a script may import it only later."""
    with suppress(ImportError):
        yaml = import_module("yaml")
        for name in ("SafeDumper", "Dumper", "CSafeDumper", "CDumper"):
            if dumper := getattr(yaml, name, None):
                dumper.add_representer(Status, dumper.represent_dict)


@entries
class _Keys(KeysView[str]):
    def __init__(self, status: Status) -> None:
        super().__init__(status)
        self._status = status

    def __contains__(self, key: object) -> bool:
        return key in self._status

    def __reversed__(self) -> Iterator[str]:
        return reversed(self._status)

    def __repr__(self) -> str:
        return repr(dict.keys(self._status))
