"""The requests that have brought a simulation to the script's clock, with which another can get there too.

A kept run's also has its questions, so that a folder which has lost their answers gets them again.
"""

import os
import struct
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from weakref import finalize

from .messages import Request
from .patience import patient

HEAD = struct.Struct("<IQ")


def nameless_file() -> int:
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())


def write_at(file: int, offset: int, requests: list[Request]) -> int:
    """Returns their size."""
    text = memoryview(b"".join(HEAD.pack(each.verb, len(each.body)) + each.body for each in requests))
    written = 0
    while written < len(text):
        written += os.pwrite(file, text[written:], offset + written)
    return written


class Transcript:
    """They are in a file, since a long loop of trials may give each its own arrays.

    A forked child has those up to its fork.
    """

    def __init__(self) -> None:
        self._size = 0
        self._questions_from = self._earlier_questions_from = 0
        self._file, self._owner = -1, 0  # The first addition makes the file.

    @contextmanager
    def adding(self, requests: list[Request]) -> Iterator[None]:
        """They are written at once, but count only if the block ends well."""
        written = self._write(requests)
        yield
        self._size += written

    @patient
    def _write(self, requests: list[Request]) -> int:
        if self._owner != os.getpid():
            inherited, file = list(self), nameless_file()
            finalize(self, os.close, file).atexit = False
            self._size, self._questions_from = write_at(file, 0, inherited), 0
            self._file, self._owner = file, os.getpid()
        return write_at(self._file, self._size, requests)

    def drop_questions(self) -> None:
        """Those so far belong to another folder."""
        self._earlier_questions_from, self._questions_from = self._questions_from, self._size

    def recall_questions(self) -> None:
        """On the way back to that folder."""
        self._questions_from = self._earlier_questions_from

    def __iter__(self) -> Iterator[Request]:
        if self._size == 0:
            return
        with open(f"/proc/self/fd/{self._file}", "rb") as file:  # With a position of its own.
            while file.tell() < self._size:
                verb, size = HEAD.unpack(file.read(HEAD.size))
                request = Request(verb, file.read(size))
                if request.is_logged or file.tell() > self._questions_from:
                    yield request
