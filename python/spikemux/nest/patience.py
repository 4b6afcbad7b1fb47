"""Lets a call that writes temporary files outlast a few seconds of disk errors."""

import errno
import os
import time
from collections.abc import Callable
from functools import wraps
from typing import ParamSpec, TypeVar

from ..errors import RunStopped, SpikemuxError

PATIENCE_S = 10

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


def _is_disks_fault(error: Exception) -> bool:
    """The program tells its errors in the system's words."""
    return error.errno == errno.EIO if isinstance(error, OSError) else os.strerror(errno.EIO) in str(error)


def patient(function: Callable[Arguments, Result]) -> Callable[Arguments, Result]:
    """For a function that may be repeated after it has failed."""

    @wraps(function)
    def repeating(*arguments: Arguments.args, **keywords: Arguments.kwargs) -> Result:
        waited_s = 0
        while True:
            try:
                return function(*arguments, **keywords)
            except (OSError, SpikemuxError) as error:
                if not _is_disks_fault(error):
                    raise
                if waited_s == PATIENCE_S:
                    raise RunStopped(f"cannot use the script's temporary files: {error}") from error
            time.sleep(1)
            waited_s += 1

    return repeating
