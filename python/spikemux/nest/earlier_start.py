"""What an earlier start of the script has left in --out."""

import fcntl
import json
import os
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from weakref import finalize


class EarlierStart:
    """Only the script's own process goes on from it, since workers take their runs in any order."""

    def __init__(self, out: Path | None) -> None:
        self.refusal: Exception | None = None  # Once the script has asked something else than it did then.
        self._out = out
        self._process = os.getpid()

    def has_left(self, run: Path) -> bool:
        return self._is_ours() and (run / "run.json").exists()

    def has_written(self, file: Path) -> bool:
        """A recorder may replace such a file once, whatever `overwrite_files` says."""
        is_earlier = self._is_ours() and str(file) in self._files
        if is_earlier:
            self._files.remove(str(file))
        return is_earlier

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
            finalize(self, os.close, folder := os.open(self._out, os.O_RDONLY)).atexit = False
        except OSError:  # The program says what is wrong with it.
            return False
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
