"""The requests that have brought a simulation to the script's clock, with which another can get there too."""

import os
import struct
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from weakref import finalize

from .messages import Request

HEAD = struct.Struct("<IQ")


def nameless_file() -> int:
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())


class Transcript:
    """They are in a file, since a long loop of trials may give each its own arrays.

    A forked child has those up to its fork.
    """

    def __init__(self) -> None:
        self._size = 0
        self._take_file()

    def _take_file(self) -> None:
        self._file, self._owner = nameless_file(), os.getpid()
        finalize(self, os.close, self._file).atexit = False

    @contextmanager
    def adding(self, requests: list[Request]) -> Iterator[None]:
        """They are written at once, but count only if the block ends well."""
        if self._owner != os.getpid():
            requests, self._size = [*self, *requests], 0
            self._take_file()
        text = memoryview(b"".join(HEAD.pack(each.verb, len(each.body)) + each.body for each in requests))
        written = 0
        while written < len(text):
            written += os.pwrite(self._file, text[written:], self._size + written)
        yield
        self._size += written

    def __iter__(self) -> Iterator[Request]:
        with open(f"/proc/self/fd/{self._file}", "rb") as file:  # With a position of its own.
            while file.tell() < self._size:
                verb, size = HEAD.unpack(file.read(HEAD.size))
                yield Request(verb, file.read(size))
