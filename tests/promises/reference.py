"""The single-process reference, as the checks need it."""

import hashlib
import json
import subprocess
import tempfile
import tomllib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

UNKNOWN = "unknown"  # In place of a value of the report that no program at hand can compute.


def readings(model: Path) -> dict[str | None, list[str]]:
    """The commands that print the parts of a record: the spikes, under None, and each recorder's samples."""
    names = [recorder["name"] for recorder in tomllib.loads(model.read_text()).get("recorder", [])]
    return {None: ["spikes"], **{name: ["traces", "--recorder", name] for name in names}}


def _output(*command: str | Path) -> bytes:
    return subprocess.run(command, check=True, capture_output=True).stdout


@dataclass
class Reference:
    report: dict[str, Any]
    texts: dict[str | None, bytes]  # With the keys of `readings`.

    @classmethod
    def compute(cls, program: Path, model: Path, duration_ms: float) -> "Reference":
        with tempfile.TemporaryDirectory() as scratch:
            out = Path(scratch) / "reference"
            _output(program, "reference", model, "--out", out, "--audit", "--duration", f"{duration_ms:.1f}")
            return cls.read(program, model, out)

    @classmethod
    def read(cls, program: Path, model: Path, folder: Path) -> "Reference":
        texts = {name: _output(program, *command, folder) for name, command in readings(model).items()}
        return cls(json.loads((folder / "report.json").read_text()), texts)

    def prefixes(self, steps: Iterable[int], recorder: str | None = None) -> dict[int, tuple[int, str]]:
        """For each step, the number of lines and the hash of the spikes or a recorder's samples up to it."""
        found = {}
        lines = list(self._lines_with_steps(recorder))
        digest, count = hashlib.sha256(), 0
        for step in sorted(set(steps)):
            while count < len(lines) and lines[count][1] <= step:
                digest.update(lines[count][0])
                count += 1
            found[step] = (count, digest.hexdigest())
        return found

    def _lines_with_steps(self, recorder: str | None) -> Iterator[tuple[bytes, int]]:
        lines = self.texts[recorder].splitlines(keepends=True)
        if recorder is None:
            yield from ((line, int(line.split()[1])) for line in lines)
            return
        yield lines[0], 0
        column = lines[0].split(b",").index(b"time_ms")
        for line in lines[1:]:
            yield line, round(float(line.split(b",")[column]) / self.report["step_ms"])
