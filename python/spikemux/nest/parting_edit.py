"""The changes since the last Simulate, left where the program finds them if a signal ends the script."""

import os
import struct
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from ..interrupts import uninterrupted
from .understudy import Understudy

VARIABLE = "SPIKEMUX_PARTING_EDIT"  # See src/launch/serving/client.hpp.
MOST_SETS_IN_A_ROW = 32  # Each writes all changes so far. For more, a fork is cheaper.

# Gives what does a call again in a copy of the script's process, if anything can.
Repetition = Callable[[], Callable[[], None] | None]


class PartingEdit:
    def __init__(self) -> None:
        self._file: Path | None = None
        self._content = b""
        self._step = 0
        self._sets_in_a_row = 0  # At that step.
        self._understudies: dict[int, Understudy] = {}  # By process, since a forked child has none.

    def move_to(self, folder: Path) -> dict[str, str]:
        """Returns the environment for the program that is to find it there."""
        self._file = folder / "parting-edit"
        self._write(self._content)
        return {VARIABLE: str(self._file)}

    def delegate(self, step: int, repetition: Repetition | None, leave: Callable[[], None]) -> bool:
        """After a change. True if an understudy has it, and will call `leave` when the file is needed."""
        understudy = self._understudies.get(os.getpid())
        self._sets_in_a_row = self._sets_in_a_row + 1 if repetition and step == self._step else 0
        self._step = step
        if self._file and repetition and self._sets_in_a_row >= MOST_SETS_IN_A_ROW:
            if (call := repetition()) and understudy and understudy.tell(call):
                return True
            if call and not understudy:
                leave()  # In case none can be started.
                with suppress(OSError), uninterrupted():
                    self._understudies[os.getpid()] = Understudy(self._file.with_suffix(".bell"), leave)
                return True
            self._sets_in_a_row = 0
        self.take_back()
        return False

    def take_back(self) -> None:
        """From the understudy."""
        if self._file and os.getpid() in self._understudies:
            with uninterrupted(), suppress(FileNotFoundError):
                self._understudies.pop(os.getpid()).dismiss()
                self._content = self._file.read_bytes()

    def leave(self, step: int, text: str) -> None:
        self.take_back()
        content = struct.pack("<I", step) + text.encode() if text else b""
        if content != self._content:
            self._write(content)
        if self._file:  # A killed understudy has left its own.
            self._file.with_suffix(".bell").unlink(missing_ok=True)

    def _write(self, content: bytes) -> None:
        if self._file:
            with open(draft := self._file.with_suffix(".new"), "wb") as file:
                if content:  # Or ext4 would write the file to its disk as it is renamed.
                    os.posix_fallocate(file.fileno(), 0, len(content))
                file.write(content)
            draft.replace(self._file)
            self._content = content
