"""The changes since the last Simulate, left in the kept run's folder in case a signal ends the script.

See src/launch/folder/files/parting_edit.hpp.
"""

import hashlib
import mmap
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from ..interrupts import uninterrupted
from .errors import say

MOST_CHANGES = 100  # Each works out all before it, so a longer loop would take quadratic time.
END_NAME = "ended-after-changes"
ONLY_PATCHES = "[order]\n"  # The text before them, if there is no other change.


class PartingEdit:
    def __init__(self) -> None:
        self._folder: Path | None = None
        self._step = 0
        self._text: str | None = ""  # None for changes that are not worked out.
        self._patches: list[str] = []  # They follow the text.
        self._arrays: set[Any] = set()
        self._changes = 0, 0  # A step, and how many were made at it.
        self._made = 0, 0  # The same, with patches, and never restarted.
        self._has_warned = False

    def move_to(self, folder: Path | None) -> None:
        """The run before keeps its file."""
        self._folder = folder
        self._write()

    def take_over(self, folder: Path) -> None:
        """From the script's earlier start, whose last changes no longer count."""
        for file in (*folder.glob("unsent-changes-*"), folder / END_NAME):
            file.unlink(missing_ok=True)
        self.move_to(folder)

    def note_change(self, step: int) -> None:
        last, count = self._made
        self._made = step, count + 1 if step == last else 1

    def note_end(self, step: int) -> None:
        """So that a later start can make as many changes again without the program."""
        if self._folder is not None and self._made[0] == step:
            with suppress(OSError):
                (self._folder / END_NAME).write_text("{} {}\n".format(*self._made), encoding="ascii")

    def is_within_end_of(self, folder: Path) -> bool:
        """Whether the earlier start has ended that run after at least as many changes."""
        with suppress(OSError, ValueError):
            step, count = map(int, (folder / END_NAME).read_bytes().split())
            return step == self._made[0] and self._made[1] <= count
        return False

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
        self._arrays.clear()
        if (step, text) == (self._step, self._text) and not self._patches:
            return
        with uninterrupted():
            self._patches.clear()
            if step != self._step and self._text != "":
                self._text = ""
                self._write()
            is_new, self._step, self._text = self._text == "", step, text
            self._write(is_new)

    def before_sending(self, step: int, text: str) -> None:
        """By the same text, the program knows that it has these changes. Patches alone may act twice."""
        if not (step == self._step and self._text == ONLY_PATCHES):
            self.leave(step, text)

    def arrays_at(self, step: int) -> set[Any]:
        """The parameters that its patches have made arrays."""
        if step != self._step:
            self.leave(step, "")
        return self._arrays

    def extend(self, step: int, patch: str) -> bool:
        """False if the changes before it are not worked out."""
        if self._text is None:
            return False
        self._patches.append(patch)
        if self._text == "":
            self._text = ONLY_PATCHES
            self._write(is_new=True)
        elif self._folder is not None and not _append(
            f"{self._folder}/unsent-changes-{step}", patch.encode()
        ):
            self._write()
        return True

    @contextmanager
    def being_sent(self) -> Iterator[None]:
        """It is dropped unless the block fails, which undoes the call."""
        yield
        self.leave(self._step, "")

    def _write(self, is_new: bool = False) -> None:
        """A failure does not stop the script, whose next Simulate or end sends the changes anyway."""
        if self._folder is None:
            return
        file = self._folder / f"unsent-changes-{self._step}"
        try:
            if self._text == "":
                file.unlink(missing_ok=True)
                return
            content = _with_checksum("".join([self._text or "", *self._patches]).encode())
            if not ((is_new and _create(file, content)) or _replace(file, content)):
                file.write_bytes(b"")  # That needs no room.
        except OSError as error:
            if not self._has_warned:
                say(f"if a signal ends the script, {self._folder} lacks its last changes: {error}")
            self._has_warned = True


def _with_checksum(edit: bytes) -> bytes:
    return edit and f"# sha256 {hashlib.sha256(edit).hexdigest()}\n".encode() + edit


def _create(file: Path, content: bytes) -> bool:
    """Without a draft, which takes several times as long. No signal cuts off the write of a single page."""
    if len(content) <= mmap.PAGESIZE:
        with suppress(OSError), open(file, "xb") as opened:
            return opened.write(content) == len(content)
    return False


def _append(file: str, patch: bytes) -> bool:
    """An empty file says that changes are lost, and must stay so."""
    piece = f"#+ sha256 {hashlib.sha256(patch).hexdigest()}\n".encode() + patch
    try:
        descriptor = os.open(file, os.O_WRONLY)
        try:
            return os.lseek(descriptor, 0, os.SEEK_END) > 0 and os.write(descriptor, piece) == len(piece)
        finally:
            os.close(descriptor)
    except OSError:
        return False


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
