"""What the command line says about how a script's Simulates are carried out."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from typing import Any


@dataclass(frozen=True)
class Options:
    out: Path | None = None  # Keeps the runs. Without it, they are in a temporary folder.
    write_model: Path | None = None  # Then nothing is simulated.
    progress: bool = False
    run_options: dict[str, Any] = field(default_factory=dict)  # The keywords of `spikemux.run`.
    run_numbers: Iterator[int] = field(default_factory=lambda: count(1))  # They go on after a ResetKernel.

    @property
    def host_index(self) -> int:
        return int(self.run_options.get("host_index") or 0)

    @property
    def may_run_ahead(self) -> bool:
        """Kept runs end with the script, hosts must decide alike, and a branch needs a checkpoint."""
        given = self.run_options
        return self.out is None and not given.get("hosts") and given.get("checkpoint_every") != "never"
