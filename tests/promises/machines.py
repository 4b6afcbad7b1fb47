"""Several "machines" on this one: each is a folder, some loopback ports and a recorder."""

import contextlib
import json
import os
import secrets
import signal
import subprocess
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from disks import Disks
from layouts import Layout
from network import Network
from ports import reserve_ports
from processes import processes_of, send, wait_until

HERE = Path(__file__).resolve().parent
PORTS_PER_MACHINE = 16


def new_secret(path: Path) -> Path:
    path.touch(0o600)
    path.write_text(secrets.token_hex(16))
    return path


def with_recorders(model: Path, folder: Path) -> Path:
    """Writes a copy of the model with recorders into the folder."""
    copy = folder / model.name
    copy.write_text(model.read_text() + (HERE / "recorders.toml").read_text())
    return copy


@dataclass
class Machine:
    index: int
    program: Path
    folder: Path
    history: Path
    host_options: list[str]
    group: int | None
    recorder: "subprocess.Popen[bytes] | None" = None

    def boot(self, recorder_options: list[str], options: list[str]) -> None:
        self.history.with_suffix(".hold").unlink(missing_ok=True)
        own = ["--program", self.program, "--folder", self.folder, "--history", self.history]
        command = [sys.executable, HERE / "recorder.py", *own, "--machine", self.index, *recorder_options]
        command += ["--", *options, *self.host_options]
        self.recorder = subprocess.Popen(list(map(str, command)), start_new_session=True, group=self.group)

    def hold(self) -> None:
        """Its command is not repeated before the next boot."""
        self.history.with_suffix(".hold").touch()

    def is_up(self) -> bool:
        return self.recorder is not None and self.recorder.poll() is None

    def crash(self) -> None:
        if self.recorder is not None and self.is_up():
            os.killpg(self.recorder.pid, signal.SIGKILL)
            self.recorder.wait()
        while pids := self.processes():
            send(pids, signal.SIGKILL)

    def processes(self) -> list[int]:
        return processes_of(self.folder, self.program)

    def status(self) -> dict[str, Any]:
        answer = subprocess.run([self.program, "status", self.folder, "--json"], capture_output=True)
        return json.loads(answer.stdout) if answer.returncode == 0 else {"state": "absent", "pids": []}

    def times_said(self, words: str) -> int:
        return self.history.read_text().count(words)

    def ranks(self) -> list[int]:
        """The pids in rank order; only such as really belong to this run."""
        ours = self.processes()
        return [pid for pid in self.status()["pids"] if pid in ours]


class Site:
    """Those of a run's `count` machines that are on this computer, and the options that they start with."""

    def __init__(self, model: Path, root: Path, count: int, layout: Layout) -> None:
        self.model = model
        self.root = root
        self.count = count
        self.layout = layout
        self.machines: list[Machine] = []
        self.hosts: list[str] = []
        self.network: Network | None = None
        self.disks: Disks | None = None
        self.launcher: str | None = None
        self.common_options: list[str] = []
        self.recorder_options: list[str] = []
        self.witness: str | None = None
        self.absent: list[Machine] = []  # Kept down or asleep.
        self.outside: list[Machine] = []  # Spares and evicted machines, as of the last save that was awaited.
        self.held = contextlib.ExitStack()

    def add_all_on_loopback(self, program: Path, privileged: bool, disk_mb: int = 128) -> None:
        if privileged:
            self.network, self.disks = Network(), Disks()
        secret = new_secret(self.root / "secret")
        first = reserve_ports(self.count * PORTS_PER_MACHINE, self.held)
        ports = [first + i * PORTS_PER_MACHINE for i in range(self.count)]
        self.hosts = [f"127.0.0.1:{port}" for port in ports]
        for i, port in enumerate(ports):
            joint = ["--hosts", ",".join(self.hosts), "--host-index", str(i), "--secret-file", str(secret)]
            group = self.network.add_machine(port, port + PORTS_PER_MACHINE - 1) if self.network else None
            disk = self.root / f"disk{i}"
            disk.mkdir()
            if self.disks:
                self.disks.add(disk, disk_mb)
            files = (disk / "run", self.root / f"machine{i}.jsonl")
            self.machines.append(Machine(i, program, *files, joint if self.count > 1 else [], group))

    def options(self) -> list[str]:
        processes = [] if self.launcher else ["--processes", str(self.layout.processes)]
        witness = ["--witness", self.witness] if self.witness else []
        return [*self.common_options, *self.layout.options(), *processes, *witness]

    def boot(self, machine: Machine, fresh: bool = False, flags: Sequence[str] = ()) -> None:
        wrapper = ["--wrapper", f"{self.launcher} -n {self.layout.processes}"] if self.launcher else []
        own = [*wrapper, *self.recorder_options, "--model", str(self.model), *["--fresh"] * fresh]
        machine.boot([*own, *(f"--once={flag}" for flag in flags)], self.options())

    def boot_all(self, fresh: bool = False) -> None:
        for machine in self.machines:
            self.boot(machine, fresh)

    def install(self, program: Path) -> None:
        for machine in self.machines:
            machine.program = program

    def close(self) -> None:
        for machine in self.machines:
            machine.crash()
            if self.disks:
                self.disks.unmount(machine.folder.parent)
        self.held.close()

    def members(self) -> list[Machine]:
        return [machine for machine in self.machines if machine not in self.absent + self.outside]

    def ranks(self) -> list[int]:
        return [pid for machine in self.members() for pid in machine.ranks()]

    def pids_by_rank(self) -> dict[int, int]:
        """Without the machines that are starting, whose ranks cannot be told yet."""
        share, extra = divmod(self.layout.processes, self.count)
        found: dict[int, int] = {}
        first = 0
        for machine in self.members():
            pids, ours, count = machine.status()["pids"], machine.processes(), share + (machine.index < extra)
            if len(pids) == count:
                found |= {rank: pid for rank, pid in enumerate(pids, first) if pid in ours}
            first += count
        return found

    def saved_step(self) -> int:
        return max(machine.status().get("last_saved_step", 0) for machine in self.machines)

    def wait_for_a_new_save(self, unless: Callable[[], bool] = lambda: False) -> None:
        """By all machines that are not absent, or by as many as the spares leave places for."""
        before = self.saved_step()
        most_outside = max(self.layout.spares or 0, len(self.absent))
        left_out_by: dict[int, list[int]] = {}

        def have_saved() -> bool:
            outside = []
            for machine in self.machines:
                if machine not in self.absent and machine.index not in left_out_by:
                    status = machine.status()
                    if status["state"] == "running" and status["last_saved_step"] > before:
                        left_out_by[machine.index] = status.get("evicted", [])
                outside += [machine.index] * (machine.index not in left_out_by)
                if len(outside) > most_outside:
                    return False
            if any(named != outside for named in left_out_by.values()):
                left_out_by.clear()
                return False
            self.outside = [self.machines[index] for index in outside]
            return True

        wait_until(lambda: have_saved() or unless(), f"a save after step {before}")

    def wait_for_the_end(self) -> None:
        wait_until(lambda: not any(machine.is_up() for machine in self.members()), "all commands to end")
