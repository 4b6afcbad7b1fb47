"""A user who gives single commands, and the claims that their answers must meet."""

import contextlib
import json
import re
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from machines import HERE, PORTS_PER_MACHINE, free_ports, new_secret
from processes import PATIENCE_S, wait_until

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
        wrong = self.seen[:-1] or [0] if isinstance(self.seen, list) else 10 * self.seen + 1000
        return Claim(self.promise, wrong, self.wanted)


Claims = Iterator[Claim]


class Command:
    def __init__(self, arguments: list[str], folder: Path) -> None:
        self._logs = Path(tempfile.mkdtemp(dir=folder))
        with (self._logs / "output").open("w") as output, (self._logs / "words").open("w") as words:
            self.process = subprocess.Popen(arguments, cwd=folder, stdout=output, stderr=words)
        self.output = self.words = ""

    def finish(self) -> "Command":
        self.process.wait(PATIENCE_S)
        self.output, self.words = ((self._logs / name).read_text() for name in ("output", "words"))
        return self

    @property
    def status(self) -> int:
        return self.process.wait(PATIENCE_S)


class Client(contextlib.ExitStack):
    """Works in a folder of its own, and kills what it started when it is closed."""

    def __init__(self, program: Path, earlier: Path | None) -> None:
        super().__init__()
        self.program = program
        self.earlier = earlier
        self.root = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="promises-")))
        self._first_port = free_ports(6 * PORTS_PER_MACHINE)
        new_secret(self.root / "secret")
        (self.root / "model.toml").write_text(MODEL.read_text())

    def start(self, line: str, program: Path | None = None, wrapper: str = "") -> Command:
        command = Command([*wrapper.split(), str(program or self.program), *line.split()], self.root)
        self.callback(command.process.wait)
        self.callback(command.process.kill)
        return command

    def do(self, line: str) -> Command:
        return self.start(line).finish()

    def host_options(self, index: int, count: int) -> str:
        hosts = ",".join(f"127.0.0.1:{self._first_port + i * PORTS_PER_MACHINE}" for i in range(count))
        return f"--hosts {hosts} --host-index {index} --secret-file secret"

    def start_everywhere(self, line: str, count: int) -> list[Command]:
        """`{}` stands for the host index."""
        return [self.start(f"{line.format(i)} {self.host_options(i, count)}") for i in range(count)]

    def do_everywhere(self, line: str, count: int) -> list[Command]:
        return [command.finish() for command in self.start_everywhere(line, count)]

    def status(self, folder: str) -> dict[str, Any]:
        return json.loads(self.do(f"status {folder} --json").output or '{"state": "absent"}')

    def wait_for(self, state: str, folder: str) -> list[int]:
        """Returns the ranks' pids."""
        wait_until(lambda: self.status(folder)["state"] == state, f"the state {state}")
        return self.status(folder)["pids"]

    def report(self, folder: str) -> dict[str, Any]:
        return json.loads((self.root / folder / "report.json").read_text())

    def stored(self, folder: str, pattern: str = "*.s[tp]*") -> list[Path]:
        return sorted((self.root / folder).rglob(pattern))

    def is_right(self, folder: str, duration_ms: float, model: str = "model.toml") -> Claims:
        reference = f"reference-{model}-{duration_ms}"
        self.do(f"reference {model} --out {reference} --duration {duration_ms} --audit")
        digests = [self.report(name)["delivery_digest"] for name in (folder, reference)]
        records = [self.do(f"spikes {name}").output.splitlines() for name in (folder, reference)]
        yield Claim("the deliveries are the reference's", *digests)
        yield Claim("the record is the reference's", *records)
