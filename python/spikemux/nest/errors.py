"""What goes wrong in a script, and where. Each error is of the class that NEST raises, if NEST raises one."""

import contextlib
import functools
import inspect
import os
import re
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from ..errors import InputError, SpikemuxError, UnsupportedError

PACKAGE = f"{Path(__file__).parent.parent}/"  # The paths of its files begin so, and no others.


class Mistake(SpikemuxError):
    """NEST raises here too, so a script that catches it goes on as it does there."""

    __str__ = BaseException.__str__  # Also for a KeyError, which would quote its message.


class WrongValue(Mistake, InputError):
    pass


class WrongType(Mistake, TypeError):
    pass


class WrongIndex(Mistake, IndexError):
    pass


class WrongKey(Mistake, KeyError):
    pass


class WrongSign(Mistake, OverflowError):
    pass


class FailedCast(Mistake, RuntimeError):
    pass


class WrongObject(WrongType, AttributeError):
    """NEST does not check this type. It fails as it uses the object, with an AttributeError."""


class NESTError(Mistake):
    """The errors of NEST's kernel. A script that catches them does not catch what only NEST can do."""


class PartlyDone(NESTError):
    """NEST raises too, but may have done a part of the call. So to catch this one counts as a refusal."""


class DynamicModuleManagementError(NESTError):
    pass


class UnknownModelName(NESTError):
    pass


class UnaccessedDictionaryEntry(NESTError):
    pass


class UnsupportedName(UnsupportedError, AttributeError):
    """Also an AttributeError, so that `hasattr` says no."""


class UnknownName(Mistake, AttributeError, KeyError):
    """NEST has no such attribute or key either."""


class UnsupportedImport(UnsupportedError, ImportError):
    """Also an ImportError, so that a script can go on to show what else it lacks."""


class UnknownImport(Mistake, ModuleNotFoundError):
    pass


class ResultsNeeded(BaseException):
    """Ends a script that asks for results while only its model is written. No `except Exception` stops it."""


def _lacks(what: str) -> str:
    return f"spikemux.nest does not support {what}"


def unsupported(what: str) -> UnsupportedError:
    return UnsupportedError(_lacks(what))


def missing_name(what: str, is_in_nest: bool) -> UnsupportedName | UnknownName:
    return UnsupportedName(_lacks(what)) if is_in_nest else UnknownName(_lacks(what))


def missing_module(what: str, is_in_nest: bool) -> UnsupportedImport | UnknownImport:
    return UnsupportedImport(_lacks(what)) if is_in_nest else UnknownImport(_lacks(what))


def unaccessed(what: str) -> UnaccessedDictionaryEntry:
    """For a key that NEST does not take either. Libraries look for the first word in NEST's message."""
    return UnaccessedDictionaryEntry(f"Unaccessed key: neither NEST nor spikemux.nest supports {what}")


@contextmanager
def partly_done_if(condition: Callable[[], object]) -> Iterator[None]:
    """For a block that changes nothing if it raises."""
    try:
        yield
    except (NESTError, WrongObject) as error:
        if isinstance(error, PartlyDone) or not condition():
            raise
        raise PartlyDone(f"{error}; {_lacks('keeping the part of this call that NEST does first')}") from None


def without_place(error: InputError) -> str:
    """The program's message about a model file that the user never sees."""
    return re.sub(r"^spikemux: (.*model\.toml(:\d+)*: )?", "", str(error))


@contextmanager
def as_mistakes() -> Iterator[None]:
    """For layers and masks, of which the program rejects what NEST does."""
    try:
        yield
    except InputError as error:
        raise NESTError(without_place(error)) from None


def say(text: str) -> None:
    sys.stdout.flush()
    print(f"spikemux.nest: {text}", file=sys.stderr)


def script_line() -> str:
    """FILE:LINE of the call that led into this package."""
    frame = inspect.currentframe()
    while frame is not None:
        if name := _scripts_name(frame.f_code.co_filename):
            return f"{name}:{frame.f_lineno}"
        frame = frame.f_back
    return "?"


@functools.cache
def _scripts_name(file: str) -> str | None:
    own = (PACKAGE, "<frozen", functools.__file__, contextlib.__file__)  # Decorators call from those.
    return None if file.startswith(own) else os.path.basename(file)
