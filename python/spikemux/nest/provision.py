"""Makes `import nest` give this package, in a script and in the workers that it spawns."""

import os
import sys
from importlib.machinery import BuiltinImporter, FrozenImporter, PathFinder
from pathlib import Path

from .errors import PACKAGE
from .kernel import start
from .options import Options
from .workers import ON_PATH, prepare_workers

SUBMODULES = (
    "ll_api",
    "logic",
    "math",
    "random",
    "raster_plot",
    "spatial",
    "spatial_distributions",
    "voltage_trace",
)
VARIABLE = "SPIKEMUX_SCRIPT_OPTIONS"


def provide(options: Options, script: Path) -> None:
    _take_the_name()
    _forget_namesakes(folder := str(script.resolve().parent))
    sys.path[:0] = [folder, ON_PATH]  # Other pools only hand this list on.
    sys.path.append(str(Path(PACKAGE).parent))  # It may have been found in the working folder.
    os.environ[VARIABLE] = options.for_workers()
    prepare_workers()


def provide_in_worker() -> None:
    _take_the_name()
    start(Options.of_worker(os.environ[VARIABLE]))


def _forget_namesakes(folder: str) -> None:
    """So that the script gets its own modules. This package keeps those that it has imported."""
    for name in {each.partition(".")[0] for each in sys.modules} - {"__main__", "nest", "spikemux"}:
        own = PathFinder.find_spec(name, [folder])
        if own and own.origin and not (BuiltinImporter.find_spec(name) or FrozenImporter.find_spec(name)):
            for each in [each for each in sys.modules if each.partition(".")[0] == name]:
                del sys.modules[each]


def _take_the_name() -> None:
    package = sys.modules[str(__package__)]
    sys.modules |= {"nest": package} | {f"nest.{name}": getattr(package, name) for name in SUBMODULES}
