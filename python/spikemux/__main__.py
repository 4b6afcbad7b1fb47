"""The `spikemux` command of an installed package."""

import os
import signal
import sys
from pathlib import Path

from .program import program_path


def main() -> None:
    """Becomes the program, so that signals and the exit status are its own."""
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # Python ignores it, and the program would inherit that.
    # The PATH and SPIKEMUX_PROGRAM may both lead back to this command. So it takes the installed program
    # even if a checkout hides that package, and follows the variable only once.
    path = program_path(Path(folder, "spikemux") for folder in sys.path)
    os.environ.pop("SPIKEMUX_PROGRAM", None)
    os.execv(path, [path, *sys.argv[1:]])


if __name__ == "__main__":
    main()
