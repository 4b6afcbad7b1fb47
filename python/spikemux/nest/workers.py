"""Makes the Pythons that `multiprocessing` starts find this `nest`, whatever their `sys.path` comes to hold.

Each of them runs this file first, by its path and outside the package, so it may import nothing of that.
"""

import sys
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from importlib.util import find_spec
from multiprocessing import util
from pathlib import Path
from typing import Any

ON_PATH = str(Path(__file__).with_name("on_path"))
PLACES = {"nest": ON_PATH, "spikemux": str(Path(__file__).parents[2])}
PRELUDE = f"__import__('runpy').run_path({__file__!a}, run_name='__worker__'); "


class _Finder:
    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        return PathFinder.find_spec(name, [PLACES[name]]) if name in PLACES else None


def is_nest_ours() -> bool:
    """Whether `import nest` gives this package, as it does only in a script and its workers."""
    spec = find_spec("nest")
    return bool(spec and spec.origin and Path(spec.origin).is_relative_to(Path(__file__).parent))


def prepare_workers() -> None:
    """Spawned workers and fork servers both start through this function, as `python -c`."""
    start = util.spawnv_passfds

    def start_with_prelude(program: Any, arguments: Sequence[Any], descriptors: Sequence[int]) -> int:
        pairs = zip([None, *arguments], arguments, strict=False)
        return start(program, [PRELUDE + each if last == "-c" else each for last, each in pairs], descriptors)

    util.spawnv_passfds = start_with_prelude  # type: ignore[assignment]


if __name__ == "__worker__":
    sys.meta_path.insert(0, _Finder())
    prepare_workers()
