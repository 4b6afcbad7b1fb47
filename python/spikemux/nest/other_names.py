"""Refuses, by name, the modules and functions that this package lacks."""

import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from types import FunctionType, ModuleType
from typing import Any

from ..nest_rules.names import KERNEL_ATTRIBUTES, OTHER_NAMES
from .boundary import entries, entry
from .errors import missing_module, missing_name


def is_in_nest(name: str) -> bool:
    """For a name that begins with `nest.`."""
    own = name.removeprefix("nest.")
    return own in OTHER_NAMES | KERNEL_ATTRIBUTES or (own.startswith("NESTErrors.") and own[11].isupper())


@entries
class _Submodule(ModuleType):
    def __getattr__(self, name: str) -> Any:
        if name == "__path__":  # As a package, it leaves `from nest.random import X` to the finder.
            return []
        name = f"{self.__name__.removeprefix('spikemux.')}.{name}"
        raise missing_name(name, is_in_nest(name))


@entries
class _Finder:
    """`from nest import X` asks it too, once the package has no such attribute."""

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        package = sys.modules[str(__package__)]
        parent = sys.modules.get(name.rpartition(".")[0])
        if parent is not package and not isinstance(parent, _Submodule):
            return None
        if name.startswith(package.__name__) and PathFinder.find_spec(name, path):
            return None
        name = name.removeprefix("spikemux.")
        raise missing_module(name, is_in_nest(name))


def made_module(name: str, **members: Any) -> ModuleType:
    module = _Submodule(f"nest.{name}")
    vars(module).update(members)
    return module


def open_to_scripts(package: ModuleType, *submodules: ModuleType) -> None:
    """Makes entries of their functions, and refuses all other names."""
    for module in (package, *submodules):
        for name, member in list(vars(module).items()):
            if isinstance(member, FunctionType) and name in getattr(module, "__all__", ()):
                vars(module)[name] = call = entry(member)
                call.__module__, call.__qualname__ = module.__name__, name  # Where pickle looks for it.
    sys.meta_path.insert(0, _Finder())
    for module in submodules:
        module.__class__ = _Submodule
