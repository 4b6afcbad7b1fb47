"""What the command line says about how a script's Simulates are carried out."""

import multiprocessing
from pathlib import Path
from typing import Any

from .hosts import Hosts


class Options:
    """They outlast a ResetKernel."""

    def __init__(
        self,
        out: Path | None = None,
        write_model: Path | None = None,
        progress: bool = False,
        run_options: dict[str, Any] | None = None,
    ) -> None:
        self.out = out  # Keeps the runs. Without it, they are in a temporary folder.
        self.write_model = write_model  # Then nothing is simulated.
        self.progress = progress
        given = run_options or {}  # The keywords of `spikemux.run`.
        self.hosts = Hosts({} if write_model else given)
        self.avoids_checkpoints = given.get("checkpoint_every") == "never"
        # Kept runs end with the script, hosts must decide alike, and a branch needs a checkpoint.
        self.may_run_ahead = out is None and not given.get("hosts") and not self.avoids_checkpoints
        self._kept_runs: Any = out and multiprocessing.Value("q")  # Forked workers count on together.

    def next_kept_folder(self) -> Path | None:
        if not (self.out and self._kept_runs):
            return None
        with self._kept_runs.get_lock():
            self._kept_runs.value += 1
            return self.out / f"run-{self._kept_runs.value}"
