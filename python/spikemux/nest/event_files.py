"""The files into which a recorder writes from one Prepare to the next."""

from collections.abc import Iterable
from pathlib import Path

from .errors import NESTError


class EventFiles:
    """One for each thread."""

    def __init__(self, names: list[str], head: str, may_overwrite: bool) -> None:
        self._paths = [Path(name).absolute() for name in names]
        self._head = head
        for name, path in zip(names, self._paths, strict=True):
            if not may_overwrite and path.exists():
                raise NESTError(f"the file {name} exists, and nest.overwrite_files is False")

    def begin(self) -> None:
        """NEST begins its files anew with each Simulate or Prepare."""
        for path in self._paths:
            path.write_text(self._head)

    def append(self, lines_by_thread: Iterable[Iterable[str]]) -> None:
        for path, lines in zip(self._paths, lines_by_thread, strict=False):
            with path.open("a", encoding="ascii") as file:
                file.writelines(lines)
