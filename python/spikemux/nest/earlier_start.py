"""What an earlier start of the script has left in --out."""

import json
import os
from contextlib import ExitStack, suppress
from functools import cached_property
from multiprocessing.util import Finalize
from pathlib import Path

from ..interrupts import uninterrupted
from .crew import Crew
from .out_lock import OutLock
from .pending import on_failure

NAMES = "recorders-files"
COPIED_NAMES = "recorders-files.copy"  # Of a job in which another machine was the first.


class EarlierStart:
    """Only the script's own process goes on from it, since workers take their runs in any order."""

    def __init__(self, out: Path | None) -> None:
        self.refusal: Exception | None = None  # Once the script cannot have its earlier answers.
        self.crew: Crew | None = None  # On the first of several machines.
        self._out = out
        self._process = os.getpid()
        self._set_aside: set[Path] = set()
        self._made: set[str] = set()  # The recorders' files that this start has noted.
        self._at_exit: Finalize | None = None

    def is_ours(self) -> bool:
        """Not in a worker, nor while another script lives."""
        return self._process == os.getpid() and self._has_lock

    def make_way(self, file: Path, pending: ExitStack) -> None:
        """A recorder may replace its earlier file once, but a script that is refused must not cost that."""
        if not (self.is_ours() and str(file) in self._files):
            return
        with uninterrupted(), suppress(FileNotFoundError):
            self._files.remove(str(file))
            self._made.add(str(file))
            on_failure(pending, lambda: self._files.add(str(file)))
            if _aside(file).exists():  # A start was killed before it had got as far.
                file.unlink(missing_ok=True)
            else:
                file.rename(_aside(file))
            self._set_aside.add(file)
            on_failure(pending, lambda: self._settle(file, puts_back=True))
            self._at_exit = self._at_exit or Finalize(None, self.settle_files, exitpriority=-1)

    def settle_files(self) -> None:
        """Once the script has had all its earlier answers, or has ended."""
        for file in list(self._set_aside) if self._process == os.getpid() else ():
            self._settle(file, puts_back=self.refusal is not None)

    def _settle(self, file: Path, puts_back: bool) -> None:
        self._set_aside.discard(file)
        with suppress(FileNotFoundError):
            _aside(file).replace(file) if puts_back else _aside(file).unlink()

    def note_files(self, files: list[Path]) -> None:
        """Before a recorder makes them, or a power loss could leave files that bar the script."""
        if not (self._out and self.is_ours()):
            return
        names = [name for name in map(str, files) if name not in self._made]
        unknown = [name for name in names if name not in self._files]
        new = [name for name in unknown if not os.path.lexists(name)]
        # This machine's disk may be new, and so may another's.
        found = (
            self.crew.share_files([name for name in unknown if name not in new], adds=False)
            if self.crew
            else []
        )
        if new or found:
            _append_for_good(self._out / NAMES, "".join(f"\n{json.dumps(name)}" for name in new + found))
        self._files.update(found)
        if self.crew:
            self.crew.share_files(new + [name for name in names if name in self._files], adds=True)
        self._made.update(new)

    @cached_property
    def _has_lock(self) -> bool:
        return self._out is not None and OutLock(self._out).take()

    @cached_property
    def _files(self) -> set[str]:
        """Those that earlier starts have made, and this one has not yet replaced."""
        assert self._out is not None
        lists, files = [each for name in (NAMES, COPIED_NAMES) if (each := self._out / name).exists()], set()
        for line in (line for each in lists for line in each.read_bytes().splitlines()):
            with suppress(ValueError):  # A kill may have cut it off.
                files.add(json.loads(line))
        if not any(self._out.glob("run-*/run.json")) and any(map(_has_events, files)):
            for each in lists:  # The user has removed the runs, and those files are all that is left of them.
                each.unlink(missing_ok=True)
            return set()
        return files


def _append_for_good(file: Path, text: str) -> None:
    with file.open("a", encoding="ascii") as opened:
        is_new = opened.tell() == 0
        opened.write(text)
        opened.flush()
        os.fsync(opened.fileno())
    for folder in file.parents[:2] if is_new else ():
        with suppress(OSError), ExitStack() as stack:  # Some file systems cannot, and need not.
            stack.callback(os.close, descriptor := os.open(folder, os.O_RDONLY))
            os.fsync(descriptor)


def _has_events(name: str) -> bool:
    with suppress(OSError), open(name, "rb") as file:
        return any(line[:1].isdigit() for line in file)
    return False


def _aside(file: Path) -> Path:
    return file.with_name(f".{file.name}.earlier")
