"""A user who gives single commands, and the claims that their answers must meet."""

import contextlib
import hashlib
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from machines import HERE, PORTS_PER_MACHINE, new_secret
from ports import reserve_ports
from processes import PATIENCE_S, send, wait_until
from reference import readings

MODEL = HERE / "bursting.toml"
FAR_END = "--duration 10000000"


@dataclass(frozen=True)
class Claim:
    """`wanted` is a value, a pattern to find in a text, or a slice that bounds a number."""

    promise: str
    seen: Any
    wanted: Any

    def holds(self) -> bool:
        if isinstance(self.wanted, re.Pattern):
            return self.wanted.search(self.seen) is not None
        if isinstance(self.wanted, slice):
            return self.wanted.start <= self.seen <= self.wanted.stop
        return self.seen == self.wanted

    def doctored(self) -> "Claim":
        """With a wrong answer, which any claim that says something rejects."""
        if isinstance(self.seen, str):
            return Claim(self.promise, "spikemux: 1" if self.seen else "?", self.wanted)
        wrong = self.seen[:-1] or [-1] if isinstance(self.seen, list) else 10 * self.seen + 1000
        return Claim(self.promise, wrong, self.wanted)


Claims = Iterator[Claim]
Machines = int | Sequence[int]  # The first so many, or their numbers.


def _listed(machines: Machines) -> Sequence[int]:
    return range(machines) if isinstance(machines, int) else machines


def statuses(commands: list["Command"]) -> list[int]:
    return [command.status for command in commands]


class Command:
    def __init__(self, arguments: list[str], folder: Path) -> None:
        self._logs = Path(tempfile.mkdtemp(dir=folder, prefix=f"command-{time.time():.3f}-"))
        (self._logs / "command").write_text(" ".join(arguments) + "\n")
        with (self._logs / "output").open("w") as output, (self._logs / "words").open("w") as words:
            # In the caller's session, a paused rank would get SIGHUP and SIGCONT when the shell ends.
            self.process = subprocess.Popen(
                arguments, cwd=folder, stdout=output, stderr=words, start_new_session=True
            )
        self.output = self.words = ""

    def finish(self) -> "Command":
        self.process.wait(PATIENCE_S)
        self.output, self.words = self.bytes().decode(errors="surrogateescape"), self.words_so_far()
        return self

    def has_ended(self) -> bool:
        return self.process.poll() is not None

    def bytes(self) -> bytes:
        return (self._logs / "output").read_bytes()

    def words_so_far(self) -> str:
        return (self._logs / "words").read_text(errors="replace")

    def with_shorter_list(self) -> str:
        """The command that it has printed for leaving machines out, without the program."""
        return (
            "resume "
            + self.finish().words.partition(" there: ")[2].partition(" resume ")[2].partition("#")[0]
        )

    @property
    def status(self) -> int:
        return self.process.wait(PATIENCE_S)


class Client(contextlib.ExitStack):
    """Works in a folder of its own, which stays after a failure. Closing it kills what it started."""

    def __init__(self, program: Path, earlier: Path | None, seed: int) -> None:
        super().__init__()
        self.draws = random.Random(seed)
        self.program = program
        self.earlier = earlier
        self.root = Path(tempfile.mkdtemp(prefix="promises-"))
        self.has_failed = False
        self.push(self._remove_unless_failed)
        self.reserve_machines(6)
        self.secret = new_secret(self.root / "secret").name
        (self.root / "model.toml").write_text(MODEL.read_text())

    def _remove_unless_failed(self, error_type: type[BaseException] | None, *_: object) -> None:
        if self.has_failed or error_type:
            print(f"the logs and folders are in {self.root}", flush=True)
        else:
            shutil.rmtree(self.root)

    def start(self, line: str, program: Path | None = None, wrapper: str = "") -> Command:
        if self.earlier and not program and line.startswith(("run ", "resume ", "branch ")):
            line += " --accept-earlier-results"
        command = Command([*wrapper.split(), str(program or self.program), *line.split()], self.root)
        self.callback(command.process.wait)
        self.callback(command.process.kill)
        return command

    def start_script(self, line: str, wrapper: str = "") -> Command:
        package = os.environ.get("PYTHONPATH", HERE.parents[1] / "python")
        wrapper += f" env PYTHONPATH={package} SPIKEMUX_PROGRAM={self.program} TMPDIR={self.root}"
        return self.start(f"-B -m spikemux.nest {line}", Path(sys.executable), wrapper)

    def do(self, line: str, program: Path | None = None) -> Command:
        return self.start(line, program).finish()

    def compute(self, line: str, program: Path | None = None) -> None:
        """A yardstick, which meets no fault and may take as long as it needs."""
        self.start(line, program).process.wait()

    def reserve_machines(self, count: int) -> None:
        self._first_port = reserve_ports(count * PORTS_PER_MACHINE, self)

    def port(self, machine: int) -> int:
        return self._first_port + machine * PORTS_PER_MACHINE

    def host_options(self, machine: int, machines: Machines) -> str:
        listed = _listed(machines)
        hosts = ",".join(f"127.0.0.1:{self.port(other)}" for other in listed)
        return f"--hosts {hosts} --host-index {listed.index(machine)} --secret-file {self.secret}"

    def start_everywhere(self, line: str, machines: Machines, program: Path | None = None) -> list[Command]:
        """`{0}` stands for the machine's number."""
        lines = (f"{line.format(m)} {self.host_options(m, machines)}" for m in _listed(machines))
        return [self.start(words, program) for words in lines]

    def do_everywhere(self, line: str, machines: Machines, program: Path | None = None) -> list[Command]:
        return [command.finish() for command in self.start_everywhere(line, machines, program)]

    def crash(self, command: Command, folder: str) -> None:
        send([command.process.pid], signal.SIGKILL)
        command.finish()
        wait_until(lambda: not self.status(folder).get("pids"), "the ranks to die with their launcher")

    def status(self, folder: str) -> dict[str, Any]:
        return json.loads(self.do(f"status {folder} --json").output or '{"state": "absent"}')

    def wait_for(self, state: str, folder: str) -> list[int]:
        """Returns the ranks' pids."""
        wait_until(lambda: self.status(folder)["state"] == state, f"the state {state}")
        return self.status(folder)["pids"]

    def saved_step(self, folder: str) -> int:
        return int(self.status(folder).get("last_saved_step", 0))

    def wait_for_a_save(self, folder: str, past: int) -> None:
        wait_until(lambda: self.saved_step(folder) > past, f"a save after step {past}")

    def fingerprint(self, folder: str) -> list[tuple[Path, str]]:
        files = filter(Path.is_file, self.stored(folder, "*"))
        return [(path, hashlib.sha256(path.read_bytes()).hexdigest()) for path in files]

    def report(self, folder: str) -> dict[str, Any]:
        return json.loads((self.root / folder / "report.json").read_text())

    def stored(self, folder: str, pattern: str = "*.s[tp]*") -> list[Path]:
        return sorted((self.root / folder).rglob(pattern))

    def is_right(
        self, folder: str, duration_ms: float, model: str = "model.toml", program: Path | None = None
    ) -> Claims:
        """`program` computes the reference."""
        reference = f"reference-{model}-{duration_ms}"
        self.compute(f"reference {model} --out {reference} --duration {duration_ms} --audit", program)
        digests = [self.report(name)["delivery_digest"] for name in (folder, reference)]
        yield Claim("the deliveries are the reference's", *digests)
        if program is None:
            yield from self.has_the_weights_of(folder, reference)
        yield from self.has_the_record_of(folder, reference, model)

    def has_the_weights_of(self, folder: str, other: str) -> Claims:
        if digest := self.report(other).get("weights_digest"):
            yield Claim(
                f"{folder} has learned what {other} has",
                self.report(folder).get("weights_digest", ""),
                digest,
            )

    def has_the_record_of(self, folder: str, other: str, model: str = "model.toml") -> Claims:
        for command in map(" ".join, readings(self.root / model).values()):
            records = [self.do(f"{command} {name}").output.splitlines() for name in (folder, other)]
            yield Claim(f"`{command}` gives the same for {folder} as for {other}", *records)

    def use(self, model: str, recorders: bool = True) -> None:
        """Makes it this client's model.toml."""
        parts = [model, *["recorders.toml"] * recorders]
        (self.root / "model.toml").write_text("".join((HERE / part).read_text() for part in parts))

    def add_edges(self, distance: int, weight: float) -> None:
        """Gives model.toml an edge file, in which the first neurons each reach one so much further on."""
        with (self.root / "model.toml").open("a") as model:
            model.write('[[projection]]\nrule = "from_file"\nfile = "edges.csv"\n')
        rows = (f"{source},{source + distance},{weight},2.5\n" for source in range(1, 200))
        (self.root / "edges.csv").write_text("source,target,weight,delay\n" + "".join(rows))
