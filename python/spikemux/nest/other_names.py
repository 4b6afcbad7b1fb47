"""Refuses, by name, the modules and functions that NEST has and this package lacks."""

import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType
from typing import Any

from .errors import UnsupportedImport, unknown_name, unsupported


class _Submodule(ModuleType):
    def __getattr__(self, name: str) -> Any:
        if name == "__path__":  # As a package, it leaves `from nest.random import X` to the finder.
            return []
        raise unknown_name(f"{self.__name__.removeprefix('spikemux.')}.{name}")


class _Finder:
    """`from nest import X` asks it too, once the package has no such attribute."""

    @staticmethod
    def find_spec(
        name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        package = sys.modules[str(__package__)]
        parent = sys.modules.get(name.rpartition(".")[0])
        if parent is not package and not isinstance(parent, _Submodule):
            return None
        if name.startswith(package.__name__) and PathFinder.find_spec(name, path):
            return None
        raise UnsupportedImport(str(unsupported(name.removeprefix("spikemux."))))


def refuse_other_names(*submodules: ModuleType) -> None:
    sys.meta_path.insert(0, _Finder())
    for module in submodules:
        module.__class__ = _Submodule
