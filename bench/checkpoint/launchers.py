"""Starts a run's launchers on one machine, in a network of their own. That needs root."""

import json
import os
import secrets
import signal
import subprocess
import sys
from collections.abc import Callable, Mapping
from pathlib import Path
from types import TracebackType
from typing import Any, Self


def enter_own_network() -> None:
    """Runs the script again, with a loopback interface that nobody else uses."""
    if "IN_OWN_NETWORK" not in os.environ:
        words = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable]
        os.execvpe(words[0], [*words, "-u", *sys.argv], os.environ | {"IN_OWN_NETWORK": "1"})


def read_report(folder: Path) -> Any:
    return json.loads((folder / "report.json").read_text())


class Launchers:
    """`words_of` gives a launcher's command. All that still run are killed at the end of a `with`."""

    def __init__(
        self,
        work: Path,
        count: int,
        words_of: Callable[[int], list[object]],
        variables: Mapping[str, str] | None = None,
    ) -> None:
        secret = work / "secret"
        if not secret.exists():
            secret.touch(0o600)
            secret.write_text(secrets.token_hex(24))
        hosts = ",".join(f"127.0.{1 + i // 200}.{1 + i % 200}:{7000 + 4 * i}" for i in range(count))
        self.log = work / "log"
        with self.log.open("w") as log:
            self.processes = [
                subprocess.Popen(
                    list(
                        map(str, [*words_of(i), "--hosts", hosts, "--host-index", i, "--secret-file", secret])
                    ),
                    stdout=log,
                    stderr=log,
                    env=os.environ | dict(variables or {}),
                    start_new_session=True,
                )
                for i in range(count)
            ]

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        for process in self.processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

    def wait(self, status: int = 0, limit_s: float | None = None) -> None:
        """Raises TimeoutExpired if the first launcher outlasts the limit."""
        self.processes[0].wait(limit_s)
        if {process.wait() for process in self.processes} != {status}:
            sys.exit(self.log.read_text()[-3000:])
