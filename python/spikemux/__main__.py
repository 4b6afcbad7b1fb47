"""The `spikemux` command of an installed package."""

import os
import signal
import sys

from .program import program_path


def main() -> None:
    """Becomes the program, so that signals and the exit status are its own."""
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # Python ignores it, and the program would inherit that.
    path = program_path()
    os.execv(path, [path, *sys.argv[1:]])


if __name__ == "__main__":
    main()
