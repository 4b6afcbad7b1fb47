"""The files into which a recorder writes from one Prepare to the next."""

from collections.abc import Iterable
from pathlib import Path

from .errors import NESTError


class EventFiles:
    """One for each thread. A host that takes the first's place writes them late, and may share its folder.

    Until this host has come to the Run, the first host's files hold no more than their head.
    """

    def __init__(self, names: list[str], head: str, may_overwrite: bool, is_first_host: bool) -> None:
        self._paths = {name: Path(name).absolute() for name in names}
        self._head = head
        self._is_begun = False
        # Those that may be begun, whoever has written to them by then.
        self._free = {
            name for name in names if may_overwrite or (not is_first_host and _holds_at_most(name, head))
        }

    def check(self) -> None:
        for name, path in self._paths.items():
            if not self._is_begun and name not in self._free and path.exists():
                raise NESTError(f"the file {name} exists, and nest.overwrite_files is False")

    def begin(self) -> None:
        """NEST begins its files anew with each Simulate or Prepare."""
        for path in () if self._is_begun else self._paths.values():
            path.write_text(self._head)
        self._is_begun = True

    def append(self, lines_by_thread: Iterable[Iterable[str]]) -> None:
        for path, lines in zip(self._paths.values(), lines_by_thread, strict=False):
            with path.open("a", encoding="ascii") as file:
                file.writelines(lines)


def _holds_at_most(name: str, text: str) -> bool:
    try:
        with open(name, "rb") as file:
            return text.encode().startswith(file.read(len(text.encode()) + 1))
    except OSError as error:
        return isinstance(error, FileNotFoundError)
