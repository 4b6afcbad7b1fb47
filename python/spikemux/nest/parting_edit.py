"""The changes since the last Simulate, left in the kept run's folder in case a signal ends the script.

See src/launch/folder/files/parting_edit.hpp.
"""

import hashlib
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from ..interrupts import uninterrupted
from .errors import say

MOST_CHANGES = 100  # Each works out all before it, so a longer loop would take quadratic time.


class PartingEdit:
    def __init__(self) -> None:
        self._folder: Path | None = None
        self._step = 0
        self._text: str | None = ""  # None for changes that are not worked out.
        self._changes = 0, 0  # A step, and how many were made at it.
        self._has_warned = False

    def move_to(self, folder: Path | None) -> None:
        """The run before keeps its file."""
        self._folder = folder
        self._write()

    def take_over(self, folder: Path) -> None:
        """From the script's earlier start, whose last changes no longer count."""
        for file in folder.glob("unsent-changes-*"):
            file.unlink()
        self.move_to(folder)

    def count_change(self, step: int) -> bool:
        """False if there are too many to work out their edit after each."""
        last, count = self._changes
        self._changes = step, count + 1 if step == last else 1
        return self._changes[1] <= MOST_CHANGES

    def restart_count(self) -> None:
        self._changes = 0, 0

    def exists_at(self, step: int) -> bool:
        return step == self._step and self._text != ""

    def leave(self, step: int, text: str | None) -> None:
        if (step, text) == (self._step, self._text):
            return
        with uninterrupted():
            if step != self._step and self._text != "":
                self._text = ""
                self._write()
            self._step, self._text = step, text
            self._write()

    @contextmanager
    def being_sent(self) -> Iterator[None]:
        """It is dropped unless the block fails, which undoes the call."""
        yield
        self.leave(self._step, "")

    def _write(self) -> None:
        """A failure does not stop the script, whose next Simulate or end sends the changes anyway."""
        if self._folder is None:
            return
        file = self._folder / f"unsent-changes-{self._step}"
        try:
            if self._text == "":
                file.unlink(missing_ok=True)
            elif not _replace(file, _with_checksum((self._text or "").encode())):
                file.write_bytes(b"")  # That needs no room.
        except OSError as error:
            if not self._has_warned:
                say(f"if a signal ends the script, {self._folder} lacks its last changes: {error}")
            self._has_warned = True


def _with_checksum(edit: bytes) -> bytes:
    return edit and f"# sha256 {hashlib.sha256(edit).hexdigest()}\n".encode() + edit


def _replace(file: Path, content: bytes) -> bool:
    draft = file.with_suffix(".tmp")
    try:
        with open(draft, "wb") as opened:
            with suppress(OSError):  # Without it, ext4 writes the file to its disk as it is renamed.
                os.posix_fallocate(opened.fileno(), 0, len(content))
            opened.write(content)
        draft.replace(file)
    except OSError:
        draft.unlink(missing_ok=True)
        return False
    return True
