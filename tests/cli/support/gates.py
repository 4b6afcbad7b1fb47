"""Holds system calls back through mocks/gates.cpp, so that a test decides how long a phase takes."""

import contextlib
import shutil

import pytest
from lab import MOCKS, MODEL, SANITIZED, until

needs_gates = pytest.mark.skipif(SANITIZED, reason="a sanitizer's library must be loaded first")


class Gates:
    """Acts on all commands that are started after it."""

    def __init__(self, lab, monkeypatch):
        self.folder = lab.path / "gates"
        self.folder.mkdir()
        monkeypatch.setenv("MOCK_GATES", str(self.folder))
        monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libgates.so"))

    @contextlib.contextmanager
    def closed(self, call, part, passes=0, error=None):
        """`call` is sync, write, mkdir, remove, read or pread. Gives a wait until one with `part` is held.

        So many calls as `passes` go through first. With an `error`, the others fail and do not wait.
        """
        gate, reached = self.folder / call, self.folder / f"{call}.reached"
        for earlier in self.folder.glob(f"{call}.*"):
            earlier.unlink()
        (self.folder / f"{call}.passes").symlink_to(str(passes))
        if error:
            (self.folder / f"{call}.error").symlink_to(str(error))
        gate.symlink_to(part)
        try:
            yield lambda: until(reached.is_symlink, f"a {call} of {part}")
        finally:
            gate.unlink()

    def held(self, call):
        """The path of the first call that was held, if any."""
        reached = self.folder / f"{call}.reached"
        return reached.readlink() if reached.is_symlink() else None


def model_in(lab, folder):
    """A copy that only one machine reads."""
    (lab.path / folder).mkdir()
    shutil.copy(MODEL.with_name("plastic_edges.csv"), lab.path / folder)
    return shutil.copy(MODEL, lab.path / folder)
