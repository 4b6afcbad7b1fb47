"""Every call of a script passes here, so that no refusal is lost and no error of Python's stands for one."""

import json
import os
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import wraps
from types import FunctionType
from typing import ParamSpec, TypeVar

from ..errors import InputError, SpikemuxError
from ..program import file_for_messages
from .errors import PACKAGE, Mistake, PartlyDone, script_line, unsupported

VARIABLE = "SPIKEMUX_SCRIPT_REFUSALS"  # The file that takes them, also those of a pool's workers.
# What Python and NumPy raise for a value that no check has foreseen.
RAW_ERRORS = (TypeError, ValueError, LookupError, AttributeError, ArithmeticError)

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")
Class = TypeVar("Class", bound=type)

_noted: set[str] = set()
_turn = threading.RLock()


def turn() -> threading.RLock:
    """A thread holds it for a whole call. As in NEST, calls never overlap."""
    return _turn


def _free_turn() -> None:
    global _turn
    _turn = threading.RLock()


os.register_at_fork(after_in_child=_free_turn)


def entry(function: Callable[Arguments, Result]) -> Callable[Arguments, Result]:
    takes_turns = function.__name__ != "find_spec"  # Every import passes that, with the import lock held.

    @wraps(function)
    def call(*args: Arguments.args, **kwargs: Arguments.kwargs) -> Result:
        try:
            if not takes_turns:
                return function(*args, **kwargs)
            with _turn:
                return function(*args, **kwargs)
        except RecursionError:
            refusal = unsupported("a Parameter, or another value, that is nested so deeply")
            _note(refusal)
            raise refusal from None
        except PartlyDone as error:
            _note(error)
            raise
        except RAW_ERRORS as error:
            is_own_call = sys._getframe(1).f_code.co_filename.startswith(PACKAGE)
            # The signatures are NEST's, so arguments that do not fit one are a TypeError there too.
            has_begun = error.__traceback__ is not None and error.__traceback__.tb_next is not None
            if is_own_call or not has_begun:
                raise
            if isinstance(error, SpikemuxError):
                _note(error)
                raise
            refusal = unsupported(f"this call of {function.__qualname__} ({type(error).__name__}: {error})")
            _note(refusal)
            raise refusal from error

    return call


def entries(cls: Class) -> Class:
    """Makes an entry of each method that a script can call."""
    for name, method in list(vars(cls).items()):
        if isinstance(method, FunctionType) and (name.endswith("__") or not name.startswith("_")):
            setattr(cls, name, entry(method))
    return cls


def _note(error: SpikemuxError) -> None:
    is_refusal = isinstance(error, PartlyDone if isinstance(error, Mistake) else InputError)
    if is_refusal and VARIABLE in os.environ and str(error) not in _noted:
        _noted.add(str(error))
        # A worker may outlive the script, and with it the file.
        with suppress(FileNotFoundError), open(os.environ[VARIABLE], "a", encoding="ascii") as file:
            file.write(json.dumps([str(error), script_line()]) + "\n")


@contextmanager
def noting_refusals() -> Iterator[dict[str, str]]:
    """After the block, the dict has the message of each refusal in it, and the line where it came first."""
    refusals: dict[str, str] = {}
    _noted.clear()
    with file_for_messages() as file:
        os.environ[VARIABLE] = path = f"/proc/{os.getpid()}/fd/{file.fileno()}"
        try:
            yield refusals
        finally:
            del os.environ[VARIABLE]
            # A forked child that comes here shares the position in `file`.
            with suppress(FileNotFoundError), open(path, encoding="ascii") as lines:
                for message, line in map(json.loads, lines):
                    refusals.setdefault(message, line)
