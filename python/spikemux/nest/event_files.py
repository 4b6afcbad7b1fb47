"""The files into which a recorder writes from one Prepare to the next."""

import os
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from ..interrupts import uninterrupted
from ..sigterm import sigterm_passed_on_to
from .earlier_start import EarlierStart
from .errors import NESTError
from .pending import on_failure


class EventFiles:
    """One for each thread. What a method does is undone if the `pending` call fails."""

    def __init__(
        self, names: list[str], head: str, may_overwrite: bool, earlier: EarlierStart, pending: ExitStack
    ) -> None:
        """NEST begins its files anew with each Simulate or Prepare. Here, old ones stay for now."""
        self._paths = [Path(name).absolute() for name in names]
        self._head = head
        self._old: set[Path] = set()  # Those whose text the next `write` replaces.
        self._new: dict[Path, bytes] = {}  # Their new text, until the call is final.
        if not may_overwrite:
            earlier.note_files(self._paths)
        for name, path in zip(names, self._paths, strict=True):
            try:
                if not may_overwrite:
                    earlier.make_way(path, pending)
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

    def hold(self, until: ExitStack) -> None:
        """NEST keeps them open, so they get the events also under another name."""
        for at, path in enumerate(self._paths):
            until.callback(os.close, descriptor := os.open(path, os.O_PATH))
            self._paths[at] = Path(f"/proc/self/fd/{descriptor}")

    def write(self, lines_by_thread: Iterable[Iterable[str]], pending: ExitStack) -> None:
        if self._old:  # A SIGTERM must not leave some files old and others new.
            pending.enter_context(sigterm_passed_on_to(lambda: None))
        for path, lines in zip(self._paths, lines_by_thread, strict=False):
            head = self._head if path in self._old else ""
            if head and path.is_file():
                self._new[path] = "".join([head, *lines]).encode("ascii")
                continue
            pending.enter_context(_extending(path))
            with path.open("a", encoding="ascii") as file:
                file.write(head)
                file.writelines(lines)

    def replace_old_text(self, pending: ExitStack) -> None:
        while self._new:
            pending.enter_context(_replacing(*self._new.popitem()))
        self._old.clear()


@contextmanager
def _replacing(path: Path, text: bytes) -> Iterator[None]:
    """In place, since the script may have it open. It is emptied first, so no kill leaves a mix of both."""
    with ExitStack() as room:
        try:
            spare = room.enter_context(tempfile.TemporaryFile(dir=path.resolve().parent))
        except PermissionError:  # The file may be all that the user may write there.
            room.enter_context(_extending(path))
            with path.open("ab") as file:
                file.write(b"\n" * len(text))  # A kill leaves these, and readers of tables skip them.
        else:
            os.posix_fallocate(spare.fileno(), 0, len(text))
        yield
    os.truncate(path, 0)
    with path.open("ab") as file:
        file.write(text)


@contextmanager
def _extending(path: Path) -> Iterator[None]:
    size = path.stat().st_size if path.exists() else 0
    try:
        yield
    except BaseException:
        if path.is_file() and path.stat().st_size > size:
            os.truncate(path, size)
        raise
