"""What an earlier start of the script has left in --out."""

import fcntl
import json
import os
from contextlib import ExitStack, suppress
from functools import cached_property
from multiprocessing.util import Finalize
from pathlib import Path
from weakref import finalize

from ..interrupts import uninterrupted
from .pending import on_failure


class EarlierStart:
    """Only the script's own process goes on from it, since workers take their runs in any order."""

    def __init__(self, out: Path | None) -> None:
        self.refusal: Exception | None = None  # Once the script cannot have its earlier answers.
        self._out = out
        self._process = os.getpid()
        self._set_aside: set[Path] = set()
        self._at_exit: Finalize | None = None

    def has_left(self, run: Path) -> bool:
        return self._is_ours() and (run / "run.json").exists()

    def note_run(self, run: Path, only_repeats: bool) -> None:
        """Such a one has started anew, though the run before it is sound, and has simulated nothing new."""
        if self._is_ours():
            with suppress(OSError):  # Either run gives the right answers.
                _mark_of(run).touch() if only_repeats else _mark_of(run).unlink()

    def only_repeats(self, run: Path) -> bool:
        return self.has_left(run) and _mark_of(run).exists()

    def make_way(self, file: Path, pending: ExitStack) -> None:
        """A recorder may replace its earlier file once, but a script that is refused must not cost that."""
        if not (self._is_ours() and str(file) in self._files):
            return
        with uninterrupted(), suppress(FileNotFoundError):
            self._files.remove(str(file))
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

    def note_written(self, file: Path) -> None:
        if self._out and self._is_ours():
            with open(self._out / "recorders-files", "a", encoding="ascii") as names:
                names.write(f"\n{json.dumps(str(file))}")

    def _is_ours(self) -> bool:
        return self._process == os.getpid() and self._has_lock

    @cached_property
    def _has_lock(self) -> bool:
        """Not while another script lives. A file system that cannot tell leaves that to the runs' locks."""
        if self._out is None:
            return False
        try:
            self._out.mkdir(parents=True, exist_ok=True)
            close = finalize(self, os.close, folder := os.open(self._out, os.O_RDONLY))
        except OSError:  # The program says what is wrong with it.
            return False
        close.atexit = False
        os.register_at_fork(after_in_child=close)  # A worker may outlive a killed script.
        with suppress(OSError):
            try:
                fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return False
        return True

    @cached_property
    def _files(self) -> set[str]:
        assert self._out is not None
        names, files = self._out / "recorders-files", set()
        if not any(self._out.glob("run-*/run.json")):  # The files are then all that is left of those runs.
            names.unlink(missing_ok=True)
        for line in names.read_bytes().splitlines() if names.exists() else ():
            with suppress(ValueError):  # A kill may have cut it off.
                files.add(json.loads(line))
        return files


def _mark_of(run: Path) -> Path:
    return run.with_name(f".{run.name}-only-repeats")


def _aside(file: Path) -> Path:
    return file.with_name(f".{file.name}.earlier")
