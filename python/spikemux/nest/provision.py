"""Makes `import nest` give this package, in a script and in the workers that it spawns."""

import os
import sys
from pathlib import Path

from ..namesakes import SCRIPT_FOLDER, forget_namesakes
from .errors import PACKAGE
from .kernel import current
from .options import VARIABLE, Options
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


def provide(options: Options, script: Path) -> None:
    _take_the_name()
    os.environ[SCRIPT_FOLDER] = folder = str(script.resolve().parent)
    forget_namesakes(
        folder, {each.partition(".")[0] for each in sys.modules} - {"__main__", "nest", "spikemux"}
    )
    sys.path[:0] = [folder, ON_PATH]  # Other pools only hand this list on.
    sys.path.append(str(Path(PACKAGE).parent))  # It may have been found in the working folder.
    os.environ[VARIABLE] = options.for_workers()
    prepare_workers()


def provide_in_worker() -> None:
    _take_the_name()
    current()  # The worker may have used it already, under the package's own name.


def _take_the_name() -> None:
    package = sys.modules[str(__package__)]
    sys.modules |= {"nest": package} | {f"nest.{name}": getattr(package, name) for name in SUBMODULES}
