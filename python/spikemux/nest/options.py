"""What the command line says about how a script's Simulates are carried out."""

import json
import os
import tempfile
from pathlib import Path
from typing import Any

from .hosts import Hosts


def _nameless_file() -> int:
    with tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())


class Options:
    """They outlast a ResetKernel."""

    def __init__(
        self,
        out: Path | None = None,
        write_model: Path | None = None,
        progress: bool = False,
        run_options: dict[str, Any] | None = None,
        accepts_any_order: bool = False,
    ) -> None:
        self.out = out  # Keeps the runs. Without it, they are in a temporary folder.
        self.write_model = write_model  # Then nothing is simulated.
        self.progress = progress
        self.accepts_any_order = accepts_any_order  # Of connections that a script sets by position.
        given = run_options or {}  # The keywords of `spikemux.run`.
        self.hosts = Hosts({} if write_model else given)
        self.avoids_checkpoints = given.get("checkpoint_every") == "never"
        # Kept runs end with the script, hosts must decide alike, and a branch needs a checkpoint.
        self.may_run_ahead = out is None and not given.get("hosts") and not self.avoids_checkpoints
        self.may_simulate = True
        self._run_options = given
        self._tally = _nameless_file() if out else None  # A byte for each, also the workers'.

    def next_kept_folder(self) -> Path | None:
        if self.out is None:
            return None
        with open(f"/proc/self/fd/{self._tally}", "ab", buffering=0) as tally:
            tally.write(b".")
            return self.out / f"run-{tally.tell()}"

    def for_workers(self) -> str:
        is_plain = not (self.write_model or self.hosts.are_several)
        tally = self.out and f"/proc/{os.getpid()}/fd/{self._tally}"
        given = {"out": self.out, "progress": self.progress, "run_options": self._run_options, "tally": tally}
        return json.dumps([self.accepts_any_order, given if is_plain else None], default=str)

    @classmethod
    def of_worker(cls, text: str) -> "Options":
        accepts_any_order, given = json.loads(text)
        if given is None:
            options = cls(accepts_any_order=accepts_any_order)
            options.may_simulate = False
            return options
        out = given["out"] and Path(given["out"])
        options = cls(out, None, given["progress"], given["run_options"], accepts_any_order)
        if options._tally is not None:
            os.close(options._tally)
            options._tally = os.open(given["tally"], os.O_WRONLY)
        return options
