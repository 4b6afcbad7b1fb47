"""What the command line says about how a script's Simulates are carried out."""

import fcntl
import json
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from .crew import Crew
from .earlier_start import EarlierStart
from .transcript import nameless_file
from .workers import is_nest_ours

VARIABLE = "SPIKEMUX_SCRIPT_OPTIONS"  # Hands them to the script's workers.

FOR_SEVERAL_MACHINES = ("hosts", "host_index", "secret_file", "interface", "evict_after")


class Options:
    """They outlast a ResetKernel."""

    def __init__(
        self,
        out: Path | None = None,
        write_model: Path | None = None,
        progress: bool = False,
        run_options: dict[str, Any] | None = None,
        accepts_any_order: bool = False,
        wiring: str | None = None,
    ) -> None:
        self.out = out  # Keeps the runs. Without it, they are in a temporary folder.
        self.write_model = write_model  # Then nothing is simulated.
        self.progress = progress
        self.accepts_any_order = accepts_any_order  # Of connections that a script sets by position.
        self.wiring = wiring  # As in a model file.
        given = run_options or {}  # The keywords of `spikemux.run`.
        self.has_several_machines = not write_model and "," in (given.get("hosts") or "")
        # For the runs that it goes on with.
        self.consent = {
            key: True for key in ("accept_lost_steps", "accept_earlier_results") if given.get(key)
        }
        unused = (
            "accept_lost_steps",
            "accept_earlier_results",
            *(() if self.has_several_machines else FOR_SEVERAL_MACHINES),
        )
        self.run_options = {key: value for key, value in given.items() if key not in unused}
        self.crew: Crew | None = None  # On the first of several machines.
        self.may_simulate = True
        self._tally = nameless_file() if out else None  # A byte for each, also the workers'.
        self.earlier_start = EarlierStart(out)

    def next_run_number(self) -> int:
        """Runs that are not kept have a folder of their own."""
        if self._tally is None:
            return 1
        with open(f"/proc/self/fd/{self._tally}", "ab", buffering=0) as tally:
            tally.write(b".")
            return tally.tell()

    @contextmanager
    def holding_kept_runs(self) -> Iterator[tuple[int, ...]]:
        """`await_kept_runs` waits for the processes that inherit these descriptors."""
        if self._tally is None:
            yield ()
            return
        with open(f"/proc/self/fd/{self._tally}", "rb") as tally:
            fcntl.flock(tally, fcntl.LOCK_SH)
            yield (tally.fileno(),)

    def await_kept_runs(self) -> None:
        """A pool ends its workers by a signal, and their programs then finish by themselves."""
        if self._tally is not None:
            fcntl.flock(self._tally, fcntl.LOCK_EX)
            fcntl.flock(self._tally, fcntl.LOCK_UN)

    def for_workers(self) -> str:
        is_plain = not (self.write_model or self.has_several_machines)
        tally = self.out and f"/proc/{os.getpid()}/fd/{self._tally}"
        given = {"out": self.out, "progress": self.progress, "run_options": self.run_options, "tally": tally}
        return json.dumps([self.accepts_any_order, self.wiring, given if is_plain else None], default=str)

    @classmethod
    def of_this_process(cls) -> "Options":
        """For its first kernel. A script's worker has the command's, by either name of the package."""
        return cls.of_worker(os.environ[VARIABLE]) if VARIABLE in os.environ and is_nest_ours() else cls()

    @classmethod
    def of_worker(cls, text: str) -> "Options":
        accepts_any_order, wiring, given = json.loads(text)
        if given is None:
            options = cls(accepts_any_order=accepts_any_order, wiring=wiring)
            options.may_simulate = False
            return options
        out = given["out"] and Path(given["out"])
        options = cls(out, None, given["progress"], given["run_options"], accepts_any_order, wiring)
        options.earlier_start = EarlierStart(None)
        if options._tally is not None:
            os.close(options._tally)
            options._tally = os.open(given["tally"], os.O_WRONLY)
        return options
