"""Tries something out in a copy of this process, so that NEST's kernel stays as it is."""

import json
import os
import signal
from collections.abc import Callable
from contextlib import suppress
from threading import Thread
from typing import Any, NoReturn

from ..forks import no_fork


class TrialError(Exception):
    pass


def in_fork(trial: Callable[[], Any], patience_s: int) -> Any:
    """The result passes through JSON. If there is none, this raises TrialError."""
    with no_fork:
        reading, writing = os.pipe()
        try:
            if (child := os.fork()) == 0:
                _answer(trial, patience_s, writing)
        except OSError as error:
            os.close(reading)
            raise TrialError(error) from None
        finally:
            os.close(writing)
    try:
        with open(reading, encoding="ascii") as pipe:
            line = pipe.readline()
    except BaseException:
        os.kill(child, signal.SIGKILL)
        raise
    finally:
        with suppress(ChildProcessError):  # The script may ignore SIGCHLD.
            os.waitpid(child, 0)
    result, failure = json.loads(line) if line.endswith("\n") else (None, "it died or took too long")
    if failure is not None:
        raise TrialError(failure)
    return result


def _answer(trial: Callable[[], Any], patience_s: int, writing: int) -> NoReturn:
    def work() -> None:
        with open(writing, "w", encoding="ascii") as pipe:
            try:
                print(json.dumps([trial(), None]), file=pipe)
            except Exception as error:
                print(json.dumps([None, str(error)]), file=pipe)

    try:
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.alarm(min(patience_s, 1 << 30))
        # On this thread, OpenMP would wait for its team, which a fork does not copy.
        (thread := Thread(target=work)).start()
        thread.join()
    finally:
        os._exit(0)
