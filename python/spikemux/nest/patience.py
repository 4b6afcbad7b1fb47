"""Lets a call that writes temporary files outlast a few seconds of disk errors."""

import errno
import time
from collections.abc import Callable
from functools import wraps
from typing import ParamSpec, TypeVar

from ..errors import RunStopped

PATIENCE_S = 10

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


def patient(function: Callable[Arguments, Result]) -> Callable[Arguments, Result]:
    """For a function that may be repeated after it has failed."""

    @wraps(function)
    def repeating(*arguments: Arguments.args, **keywords: Arguments.kwargs) -> Result:
        waited_s = 0
        while True:
            try:
                return function(*arguments, **keywords)
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
                if waited_s == PATIENCE_S:
                    raise RunStopped(f"cannot use the script's temporary files: {error}") from error
            time.sleep(1)
            waited_s += 1

    return repeating
