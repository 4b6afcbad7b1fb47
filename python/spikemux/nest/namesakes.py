"""Gives a script its own modules, and this package Python's modules of the same names.

A spawned worker runs this file by its path, before the package, so it may import nothing of that.
"""

import os
import sys
from collections.abc import Set
from importlib import import_module
from importlib.machinery import BuiltinImporter, FrozenImporter, PathFinder
from types import ModuleType

SCRIPT_FOLDER = "SPIKEMUX_SCRIPT_FOLDER"


def forget_namesakes(folder: str, names: Set[str]) -> dict[str, ModuleType]:
    """Takes those that the folder has too out of `sys.modules`. Whoever has imported them keeps them."""

    def is_in_folder(name: str) -> bool:
        own = PathFinder.find_spec(name, [folder])
        return bool(
            own and own.origin and not (BuiltinImporter.find_spec(name) or FrozenImporter.find_spec(name))
        )

    packages = {each: each.partition(".")[0] for each in list(sys.modules)}
    namesakes = set(filter(is_in_folder, names & set(packages.values())))
    return {each: sys.modules.pop(each) for each, package in packages.items() if package in namesakes}


def import_in_worker(name: str) -> ModuleType:
    """There, the script's folder is first on the path already, and the script may have imported from it."""
    folder, path = os.environ[SCRIPT_FOLDER], sys.path[:]
    own = forget_namesakes(folder, sys.stdlib_module_names)
    sys.path.sort(key=lambda each: os.path.realpath(each) == folder)
    try:
        return import_module(name)
    finally:
        sys.path[:] = path
        forget_namesakes(folder, sys.stdlib_module_names)
        sys.modules.update(own)
