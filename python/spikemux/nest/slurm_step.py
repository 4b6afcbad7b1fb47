"""Makes a machine of each task of a step of Slurm's. Jobs share nodes, so the tasks must agree on free ports.

Each task claims a range of ports on its node, by binding the first. The first task listens there, and tells
each of the others the addresses and ports of all. Only the first asks Slurm, which limits a user's requests.
"""

import hmac
import json
import os
import re
import socket
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from threading import TIMEOUT_MAX
from typing import Any, BinaryIO

from ..errors import InputError, RunStopped
from ..model import Table

# These lie below the ports that Linux hands out.
FIRST_PORT, PORTS_APART, RANGES = 10_000, 100, 200
# The jobs of an array take neighbouring ranges, so the next try is far off.
TRIES, RANGES_APART = 16, 77
DEFAULT_TIMEOUT_S = 300.0
PATIENCE_WITH_STRANGERS_S = 2.0
MOST_LINE_BYTES = 1 << 20


def machines_of_tasks(tasks: int, options: Table) -> Table:
    """The options that say so. It waits for the other tasks."""
    variable = os.environ.get
    if not variable("SLURM_STEP_NUM_NODES") == variable("SLURM_STEP_NUM_TASKS") == str(tasks):
        raise InputError(
            "start a script once on each machine, with srun --ntasks-per-node=1 or with --hosts; "
            "--processes gives it more processes"
        )
    if not options["secret_file"]:
        return {}  # which the caller refuses
    nodes, index = names_in(os.environ["SLURM_STEP_NODELIST"]), int(os.environ["SLURM_NODEID"])
    out = options["out"] and Path(options["out"])
    meeting = Meeting(nodes, Path(options["secret_file"]), out)
    timeout = seconds(options["timeout"]) or DEFAULT_TIMEOUT_S
    verdict = meeting.attend(index, timeout) if index else meeting.lead(timeout)
    if "refusal" in verdict:
        raise InputError(verdict["refusal"])
    return {"hosts": verdict["hosts"], "host_index": str(index)}


def seconds(option: str | None) -> float:
    """0 unless it is a positive number. The program checks its options later."""
    with suppress(ValueError):
        return max(0.0, float(option or 0))
    return 0.0


def names_in(node_list: str) -> list[str]:
    """Expands a list as Slurm writes it, such as cn[08-10,12],gpu7."""
    names = []
    for stem, spans in re.findall(r"([^,[]+)(?:\[(.*?)])?", node_list):
        for first, _, last in (span.partition("-") for span in spans.split(",")):
            numbers = map(str, range(int(first), int(last or first) + 1)) if first else [""]
            names += [stem + number.zfill(len(first)) for number in numbers]
    return names


def addresses_of(nodes: list[str]) -> list[str]:
    """A node's name need not be a host name. It has to do if scontrol is missing or does not tell."""
    command = ["scontrol", "--all", "--oneliner", "show", "node", os.environ["SLURM_STEP_NODELIST"]]
    try:
        shown = subprocess.run(command, stdout=subprocess.PIPE, errors="replace", check=False).stdout
    except OSError:
        return nodes
    addresses = dict(re.findall(r"^NodeName=(\S+).*? NodeAddr=(\S+)", shown, re.MULTILINE))
    return [addresses.get(name, name) for name in nodes]


def look_anew(folder: Path) -> None:
    """NFS remembers that a name was missing until the folder is opened."""
    os.scandir(folder).close()


class Meeting:
    def __init__(self, nodes: list[str], secret_file: Path, out: Path | None) -> None:
        job, step = int(os.environ["SLURM_JOB_ID"]), int(os.environ["SLURM_STEP_ID"])
        self._nodes = nodes
        self._out = out
        self._step = f"{job}.{step}"
        self._note = secret_file.with_name(f".first-node-of-{self._step}")
        self._ranges = [
            FIRST_PORT + PORTS_APART * ((job + 101 * step + RANGES_APART * each) % RANGES)
            for each in range(TRIES)
        ]
        try:
            with secret_file.open("rb") as file:
                self._key = f"{self._step} ".encode() + file.read(MOST_LINE_BYTES).rstrip()
        except OSError as error:
            raise InputError(f"cannot read the secret file {secret_file}: {error.strerror}") from None
        self._claim = self._claim_range()
        self._port: int = self._claim.getsockname()[1] + 1
        # Never closed, and kept by the program that takes this process's place.
        os.set_inheritable(os.dup(self._claim.fileno()), True)

    def lead(self, limit: float) -> Table:
        hosts = addresses_of(self._nodes)
        sign = self._leave_sign()
        with self._claim, ExitStack() as ending:
            if sign:
                ending.callback(sign.unlink, missing_ok=True)
            if hosts[0] != self._nodes[0]:
                with suppress(OSError):  # The node's name may do.
                    self._note.write_bytes(self._signed(json.dumps(hosts[0]).encode()))
                    ending.callback(self._note.unlink, missing_ok=True)
            members, answers = self._gather(limit, sign, ending)
            if missing := [host for index, host in enumerate(hosts) if index not in answers]:
                raise self._silence_of(missing, limit)
            verdict = self._judge(hosts, answers)
            for member in members:
                with suppress(OSError):
                    self._send(member, verdict)
        return verdict

    def attend(self, index: int, limit: float) -> Table:
        self._claim.close()
        deadline = time.monotonic() + limit
        while time.monotonic() < deadline:
            host = self._first_host()
            for port in self._ranges:
                with (
                    suppress(OSError),
                    socket.create_connection((host, port), PATIENCE_WITH_STRANGERS_S) as first,
                    first.makefile("rb") as lines,
                ):
                    sign = self._receive(lines)  # Nothing is sent to another job's port.
                    self._send(first, {"index": index, "port": self._port, "shares": self._sees(sign)})
                    first.settimeout(min(limit, TIMEOUT_MAX))
                    return dict(self._receive(lines))
                if time.monotonic() > deadline:
                    break
            time.sleep(0.2)
        raise self._silence_of(self._nodes[:1], limit)

    def _gather(
        self, limit: float, sign: Path | None, connections: ExitStack
    ) -> tuple[list[socket.socket], dict[int, Table]]:
        members, answers = [], {0: {"port": self._port, "shares": True}}
        deadline = time.monotonic() + limit
        self._claim.listen(len(self._nodes))
        self._claim.settimeout(0.2)
        while len(answers) < len(self._nodes) and time.monotonic() < deadline:
            with suppress(OSError), ExitStack() as unless_member:
                caller = unless_member.enter_context(self._claim.accept()[0])
                caller.settimeout(PATIENCE_WITH_STRANGERS_S)
                self._send(caller, sign.name if sign else "")
                with caller.makefile("rb") as lines:
                    if isinstance(answer := self._receive(lines), dict) and "index" in answer:
                        answers[answer["index"]] = answer
                        members.append(caller)
                        connections.push(unless_member.pop_all())
        self._claim.shutdown(socket.SHUT_RDWR)  # It stays bound.
        return members, answers

    def _judge(self, hosts: list[str], answers: dict[int, Table]) -> Table:
        if apart := [node for index, node in enumerate(self._nodes) if not answers[index]["shares"]]:
            return {
                "refusal": f"{self._out} is another folder on {self._nodes[0]} than on "
                f"{', '.join(apart)}, so one side may lack the mount; for a folder on each node, "
                "give --hosts and --host-index"
            }
        names = [f"[{host}]" if ":" in host else host for host in hosts]
        return {"hosts": ",".join(f"{name}:{answers[index]['port']}" for index, name in enumerate(names))}

    def _first_host(self) -> str:
        with suppress(OSError):
            look_anew(self._note.parent)
            with self._note.open("rb") as lines:
                return str(self._receive(lines))
        return self._nodes[0]

    def _leave_sign(self) -> Path | None:
        """A node that lacks the mount may be able to write below the mount point."""
        if not self._out:
            return None
        sign = self._out / f".step-{self._step}-{os.urandom(8).hex()}"
        try:
            self._out.mkdir(parents=True, exist_ok=True)
            sign.touch()
        except OSError as error:
            raise InputError(f"cannot write to {self._out}: {error.strerror}") from None
        return sign

    def _sees(self, sign: str) -> bool:
        if not self._out:
            return True
        with suppress(OSError):
            for folder in (self._out.parent, self._out):
                look_anew(folder)
            return (self._out / sign).is_file()
        return False

    def _claim_range(self) -> socket.socket:
        has_ipv6 = socket.has_dualstack_ipv6()
        claim = socket.socket(socket.AF_INET6 if has_ipv6 else socket.AF_INET)
        if has_ipv6:
            claim.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        for port in self._ranges:
            with suppress(OSError):
                claim.bind(("", port))
                return claim
        claim.close()
        raise RunStopped(
            f"none of the ports {self._ranges} is free; give --hosts and --host-index to choose others"
        )

    def _signed(self, text: bytes) -> bytes:
        return b"%s %s\n" % (hmac.new(self._key, text, "sha256").hexdigest().encode(), text)

    def _send(self, peer: socket.socket, message: object) -> None:
        peer.sendall(self._signed(json.dumps(message).encode()))

    def _receive(self, lines: BinaryIO) -> Any:
        line = lines.readline(MOST_LINE_BYTES)
        text = line.rstrip(b"\n").partition(b" ")[2]
        if not hmac.compare_digest(line, self._signed(text)):
            raise ConnectionError
        return json.loads(text)

    @staticmethod
    def _silence_of(hosts: list[str], limit: float) -> RunStopped:
        return RunStopped(f"no word from {', '.join(hosts)} for {limit:g} s, or none with the same secret")
