"""What goes wrong in a script, and where."""

import inspect
import sys
from pathlib import Path

from ..errors import InputError, UnsupportedError

PACKAGE = str(Path(__file__).parent.parent)


class NESTError(InputError):
    """A mistake that NEST refuses too. A script that catches it does not catch an UnsupportedError."""


class UnsupportedName(UnsupportedError, AttributeError):
    """Also an AttributeError, so that `hasattr` says no."""


class UnsupportedImport(UnsupportedError, ImportError):
    """Also an ImportError, so that a script can do without."""


class ResultsNeeded(BaseException):
    """Ends a script that asks for results while only its model is written. No `except Exception` stops it."""


def unsupported(what: str) -> UnsupportedError:
    return UnsupportedError(f"spikemux.nest does not support {what}")


def unknown_name(name: str) -> UnsupportedName:
    return UnsupportedName(str(unsupported(name)))


def say(text: str) -> None:
    sys.stdout.flush()
    print(f"spikemux.nest: {text}", file=sys.stderr)


def script_line() -> str:
    """FILE:LINE of the call that led into this package."""
    frame = inspect.currentframe()
    while frame is not None and frame.f_code.co_filename.startswith(PACKAGE):
        frame = frame.f_back
    return "?" if frame is None else f"{Path(frame.f_code.co_filename).name}:{frame.f_lineno}"
