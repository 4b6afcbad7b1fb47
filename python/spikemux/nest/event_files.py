"""The files into which a recorder writes from one Prepare to the next."""

import os
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from ..interrupts import uninterrupted
from ..sigterm import sigterm_passed_on_to
from .earlier_start import EarlierStart
from .errors import NESTError
from .pending import on_failure

PIECE_BYTES = 1 << 16


class EventFiles:
    """One for each thread. What a method does is undone if the `pending` call fails."""

    def __init__(
        self, names: list[str], head: str, may_overwrite: bool, earlier: EarlierStart, pending: ExitStack
    ) -> None:
        """NEST begins its files anew with each Simulate or Prepare. Here, old ones stay for now."""
        self._paths = [Path(name).absolute() for name in names]
        self._head = head
        self._old: dict[Path, int] = {}  # With the size of the old text, once `write` has found it.
        for name, path in zip(names, self._paths, strict=True):
            try:
                if not may_overwrite:
                    earlier.make_way(path, pending)
                self._claim(path, may_overwrite, pending)
                if not may_overwrite:
                    earlier.note_written(path)
            except FileExistsError:
                raise NESTError(f"the file {name} exists, and nest.overwrite_files is False") from None
            except (FileNotFoundError, NotADirectoryError, IsADirectoryError, PermissionError) as error:
                raise NESTError(f"the file {name} cannot be written: {error.strerror}") from None

    def _claim(self, path: Path, may_overwrite: bool, pending: ExitStack) -> None:
        if may_overwrite and os.path.lexists(path):
            self._old[path] = 0
            if path.is_file() or path.is_dir():
                path.open("a").close()  # It must not fail only after a long simulation.
            return
        with uninterrupted(), path.open("x", encoding="ascii") as file:
            on_failure(pending, lambda: path.unlink(missing_ok=True))
            file.write(self._head)

    def hold(self, until: ExitStack) -> None:
        """NEST keeps them open, so they get the events also under another name."""
        for at, path in enumerate(self._paths):
            until.callback(os.close, descriptor := os.open(path, os.O_PATH))
            self._paths[at] = Path(f"/proc/self/fd/{descriptor}")

    def write(self, lines_by_thread: Iterable[Iterable[str]], pending: ExitStack) -> None:
        """Behind any old text."""
        if self._old:  # A SIGTERM must not leave both texts in a file.
            pending.enter_context(sigterm_passed_on_to(lambda: None))
        for path, lines in zip(self._paths, lines_by_thread, strict=False):
            size = pending.enter_context(_extending(path))
            with path.open("a", encoding="ascii") as file:
                if path in self._old:
                    self._old[path] = size
                    file.write(self._head)
                file.writelines(lines)

    def replace_old_text(self, pending: ExitStack) -> None:
        for path, size in self._old.items():
            if size > 0:
                pending.enter_context(_without_first(size, path))
        self._old.clear()


@contextmanager
def _without_first(size: int, path: Path) -> Iterator[None]:
    """In place, since the script may have it open. That takes room if a copy shares the file's blocks."""
    overwritten, moved = bytearray(), 0
    try:
        with path.open("r+b", buffering=0) as file:
            while piece := os.pread(file.fileno(), PIECE_BYTES, size + moved):
                old = os.pread(file.fileno(), min(len(piece), max(size - moved, 0)), moved)
                with uninterrupted():
                    count = file.write(piece)
                    overwritten += old[:count]
                moved += count
        yield
    except BaseException:
        with uninterrupted(), path.open("r+b") as restored:
            restored.truncate(size)  # First, to make room.
            restored.write(overwritten)
        raise
    os.truncate(path, moved)


@contextmanager
def _extending(path: Path) -> Iterator[int]:
    """Gives the size so far."""
    size = path.stat().st_size if path.exists() else 0
    try:
        yield size
    except BaseException:
        if path.is_file() and path.stat().st_size > size:
            os.truncate(path, size)
        raise
