"""Runs short commands in a program that stays loaded, since loading it takes longer than they do.

src/cli/questions.hpp says how it is reached.
"""

import atexit
import os
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from io import BytesIO
from typing import IO

from ..errors import InputError, error_for
from ..program import PathLike, file_for_messages
from .detached import exit_status_in, has_news, start_detached


class _Program:
    """It ends, with any command, when it is closed or this process ends."""

    def __init__(self) -> None:
        with ExitStack() as stack:
            self._output = stack.enter_context(file_for_messages())
            self._messages = stack.enter_context(file_for_messages())
            number = self._output.fileno()
            self._socket, _ = start_detached(["--questions", number], self._messages, (number,))
            stack.enter_context(self._socket)
            self.close = stack.pop_all().close

    @property
    def is_ready(self) -> bool:
        """Not in a forked child, nor after a signal has ended it."""
        return self._socket.fileno() >= 0 and not has_news(self._socket, 0)

    def ask(self, arguments: tuple[PathLike, ...]) -> bytes:
        self._socket.send(b"".join(os.fsencode(each) + b"\0" for each in arguments), socket.MSG_NOSIGNAL)
        status = exit_status_in(self._socket.recv(16))
        output, messages = map(_emptied, (self._output, self._messages))
        if status != 0:
            raise error_for(status, messages.decode(errors="replace"))
        return output


def _emptied(file: IO[bytes]) -> bytes:
    file.seek(0)
    content = file.read()
    file.truncate(file.seek(0))
    return content


_idle: list[_Program] = []  # A question takes one out, so threads never share one.


def _take() -> _Program:
    with suppress(IndexError):
        while not (program := _idle.pop()).is_ready:
            program.close()
        return program
    return _Program()


@contextmanager
def answer_to(*arguments: PathLike) -> Iterator[IO[bytes]]:
    """Like `stream`, but the whole output is held in memory, and paths must be absolute."""
    program = _take()
    try:
        output = program.ask(arguments)
    except InputError:
        _idle.append(program)
        raise
    except BaseException:  # Its reply would be taken for that to the next question.
        program.close()
        raise
    _idle.append(program)
    yield BytesIO(output)


@atexit.register
def dismiss() -> None:
    while _idle:
        _idle.pop().close()
