"""Gives a script its own modules, and this package Python's modules of the same names.

A spawned worker runs this by its path before the script's folder is hidden, so it imports only what Python's
start does.
"""

import os
import sys
from collections.abc import Iterator, Set
from contextlib import contextmanager
from importlib import import_module
from importlib.machinery import BuiltinImporter, FrozenImporter, PathFinder
from types import ModuleType

SCRIPT_FOLDER = "SPIKEMUX_SCRIPT_FOLDER"


def _is_in(folder: str, name: str) -> bool:
    own = PathFinder.find_spec(name, [folder])
    return bool(
        own and own.origin and not (BuiltinImporter.find_spec(name) or FrozenImporter.find_spec(name))
    )


def forget_namesakes(folder: str, names: Set[str]) -> dict[str, ModuleType]:
    """Takes those that the folder has too out of `sys.modules`. Whoever has imported them keeps them."""
    packages = {each: each.partition(".")[0] for each in list(sys.modules)}
    namesakes = {each for each in names & set(packages.values()) if _is_in(folder, each)}
    return {each: sys.modules.pop(each) for each, package in packages.items() if package in namesakes}


@contextmanager
def hidden_in_worker() -> Iterator[None]:
    """Around the package's first import, which a pickle may cause as well as an `import nest`.

    In a worker, the script's folder is on the path already, and the script may have imported from it.
    """
    folder, path = os.environ.get(SCRIPT_FOLDER, ""), sys.path[:]
    if not any(os.path.realpath(each) == folder for each in path):
        yield
        return
    own = forget_namesakes(folder, sys.stdlib_module_names)
    sys.path.sort(key=lambda each: os.path.realpath(each) == folder)
    try:
        yield
        if any(_is_in(folder, name) for name in sys.stdlib_module_names):
            import_module("spikemux.nest.provision")  # Later it would get second copies of Python's modules.
    finally:
        sys.path[:] = path
        forget_namesakes(folder, sys.stdlib_module_names)
        sys.modules.update(own)
