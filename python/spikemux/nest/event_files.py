"""The files into which a recorder writes from one Prepare to the next."""

import os
import shutil
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from ..interrupts import uninterrupted
from .errors import NESTError
from .pending import on_failure


class EventFiles:
    """One for each thread. What a method does is undone if the `pending` call fails."""

    def __init__(self, names: list[str], head: str, may_overwrite: bool, pending: ExitStack) -> None:
        """NEST begins its files anew with each Simulate or Prepare. Here, `write` replaces old ones."""
        self._paths = [Path(name).absolute() for name in names]
        self._head = head
        self._old: set[Path] = set()
        for name, path in zip(names, self._paths, strict=True):
            try:
                self._claim(path, may_overwrite, pending)
            except FileExistsError:
                raise NESTError(f"the file {name} exists, and nest.overwrite_files is False") from None
            except (FileNotFoundError, NotADirectoryError, IsADirectoryError, PermissionError) as error:
                raise NESTError(f"the file {name} cannot be written: {error.strerror}") from None

    def _claim(self, path: Path, may_overwrite: bool, pending: ExitStack) -> None:
        if may_overwrite and os.path.lexists(path):
            self._old.add(path)
            if path.is_file() or path.is_dir():
                path.open("a").close()  # It must not fail only after a long simulation.
            return
        with uninterrupted(), path.open("x", encoding="ascii") as file:
            on_failure(pending, lambda: path.unlink(missing_ok=True))
            file.write(self._head)

    def write(self, lines_by_thread: Iterable[Iterable[str]], pending: ExitStack) -> None:
        for path, lines in zip(self._paths, lines_by_thread, strict=False):
            is_old = path in self._old
            target = pending.enter_context(_replacing(path) if is_old else _extending(path))
            with target.open("a", encoding="ascii") as file:
                file.write(self._head if is_old else "")
                file.writelines(lines)
        self._old.clear()


@contextmanager
def _replacing(path: Path) -> Iterator[Path]:
    """In place, since the script may have it open. The new text lies behind the old until it is final."""
    size = path.stat().st_size if path.is_file() else 0
    with _extending(path):
        yield path
    if size > 0:
        with path.open("rb") as new, path.open("r+b") as file:
            new.seek(size)
            shutil.copyfileobj(new, file)
            file.truncate()


@contextmanager
def _extending(path: Path) -> Iterator[Path]:
    size = path.stat().st_size if path.exists() else 0
    try:
        yield path
    except BaseException:
        if path.is_file():
            os.truncate(path, size)
        raise
