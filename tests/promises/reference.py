"""The single-process reference, as the checks need it."""

import hashlib
import json
import subprocess
import tempfile
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any


@dataclass
class Reference:
    report: dict[str, Any]
    text: bytes

    @classmethod
    def compute(cls, program: Path, model: Path, duration_ms: float) -> "Reference":
        with tempfile.TemporaryDirectory() as scratch:
            out = Path(scratch) / "reference"
            options = ["--out", str(out), "--audit", "--duration", f"{duration_ms:.1f}"]
            subprocess.run([program, "reference", model, *options], check=True, capture_output=True)
            text = subprocess.run([program, "spikes", out], check=True, capture_output=True).stdout
            return cls(json.loads((out / "report.json").read_text()), text)

    def prefixes(self, steps: Iterable[int]) -> dict[int, tuple[int, str]]:
        """For each step, the number of lines and the hash of the record up to it."""
        found = {}
        lines = self.text.splitlines(keepends=True)
        digest, count = hashlib.sha256(), 0
        for step in sorted(set(steps)):
            while count < len(lines) and int(lines[count].split()[1]) <= step:
                digest.update(lines[count])
                count += 1
            found[step] = (count, digest.hexdigest())
        return found
