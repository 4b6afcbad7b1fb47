"""Makes a machine of each task of a step of Slurm's. Jobs share nodes, so the tasks must agree on free ports.

Each task claims a range of ports on its node, by binding the first. The first task listens there, and tells
each of the others the ports of all.
"""

import hmac
import os
import re
import socket
import subprocess
import time
from contextlib import ExitStack, suppress
from itertools import cycle
from pathlib import Path
from threading import TIMEOUT_MAX
from typing import BinaryIO

from ..errors import InputError, RunStopped
from ..model import Table

# These lie below the ports that Linux hands out.
FIRST_PORT, PORTS_APART, RANGES = 10_000, 100, 200
# The jobs of an array take neighbouring ranges, so the next try is far off.
TRIES, RANGES_APART = 16, 77
DEFAULT_TIMEOUT_S = 300.0
PATIENCE_WITH_STRANGERS_S = 2.0
MOST_LINE_BYTES = 1 << 17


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
    hosts, index = addresses_of(os.environ["SLURM_STEP_NODELIST"]), int(os.environ["SLURM_NODEID"])
    meeting = Meeting(hosts, Path(options["secret_file"]))
    timeout, evict_after = seconds(options["timeout"]) or DEFAULT_TIMEOUT_S, seconds(options["evict_after"])
    if index == 0:
        ports = meeting.lead(evict_after or timeout, needs_all=not evict_after)
    else:
        ports = meeting.attend(index, timeout)
    names = [f"[{host}]" if ":" in host else host for host in hosts]
    return {"hosts": ",".join(map("{}:{}".format, names, ports)), "host_index": str(index)}


def seconds(option: str | None) -> float:
    """0 unless it is a positive number. The program checks its options later."""
    with suppress(ValueError):
        return max(0.0, float(option or 0))
    return 0.0


def addresses_of(node_list: str) -> list[str]:
    """A node's name in Slurm need not be a host name. It has to do where Slurm keeps its nodes private."""

    def show(*words: str, check: bool) -> str:
        command = ["scontrol", *words, node_list]
        return subprocess.run(command, stdout=subprocess.PIPE, errors="replace", check=check).stdout

    nodes = show("--all", "--oneliner", "show", "node", check=False)
    addresses = dict(re.findall(r"^NodeName=(\S+).*? NodeAddr=(\S+)", nodes, re.MULTILINE))
    return [addresses.get(name, name) for name in show("show", "hostnames", check=True).split()]


class Meeting:
    def __init__(self, hosts: list[str], secret_file: Path) -> None:
        job, step = int(os.environ["SLURM_JOB_ID"]), int(os.environ["SLURM_STEP_ID"])
        self._hosts = hosts
        self._ranges = [
            FIRST_PORT + PORTS_APART * ((job + 101 * step + RANGES_APART * each) % RANGES)
            for each in range(TRIES)
        ]
        try:
            with secret_file.open("rb") as file:
                self._key = f"{job}.{step} ".encode() + file.read(MOST_LINE_BYTES).rstrip()
        except OSError as error:
            raise InputError(f"cannot read the secret file {secret_file}: {error.strerror}") from None
        self._claim = self._claim_range()
        self._port: int = self._claim.getsockname()[1] + 1
        # Never closed, and kept by the program that takes this process's place.
        os.set_inheritable(os.dup(self._claim.fileno()), True)

    def lead(self, limit: float, needs_all: bool) -> list[int]:
        ports = {0: self._port}
        deadline = time.monotonic() + limit
        with self._claim, ExitStack() as connections:
            self._claim.listen(len(self._hosts))
            self._claim.settimeout(0.2)
            members = []
            while len(ports) < len(self._hosts) and time.monotonic() < deadline:
                with suppress(OSError), ExitStack() as unless_member:
                    caller = unless_member.enter_context(self._claim.accept()[0])
                    caller.settimeout(PATIENCE_WITH_STRANGERS_S)
                    self._send(caller, [])
                    with caller.makefile("rb") as lines:
                        if len(numbers := self._receive(lines)) == 2:
                            ports[numbers[0]] = numbers[1]
                            members.append(caller)
                            connections.push(unless_member.pop_all())
            self._claim.shutdown(socket.SHUT_RDWR)  # It stays bound.
            if missing := [
                host for index, host in enumerate(self._hosts) if needs_all and index not in ports
            ]:
                raise self._silence_of(missing, limit)
            # A missing machine is evicted later, whatever its port.
            agreed = [ports.get(index, self._port) for index in range(len(self._hosts))]
            for member in members:
                with suppress(OSError):
                    self._send(member, agreed)
        return agreed

    def attend(self, index: int, limit: float) -> list[int]:
        self._claim.close()
        deadline = time.monotonic() + limit
        for port in cycle(self._ranges):
            if time.monotonic() > deadline:
                break
            with (
                suppress(OSError),
                socket.create_connection((self._hosts[0], port), PATIENCE_WITH_STRANGERS_S) as first,
                first.makefile("rb") as lines,
            ):
                self._receive(lines)  # Nothing is sent to another job's port.
                self._send(first, [index, self._port])
                first.settimeout(min(limit, TIMEOUT_MAX))
                return self._receive(lines)
            time.sleep(0.01)
        raise self._silence_of(self._hosts[:1], limit)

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

    def _send(self, peer: socket.socket, numbers: list[int]) -> None:
        peer.sendall(self._signed(" ".join(map(str, numbers)).encode()))

    def _receive(self, lines: BinaryIO) -> list[int]:
        line = lines.readline(MOST_LINE_BYTES)
        text = line.rstrip(b"\n").partition(b" ")[2]
        if not hmac.compare_digest(line, self._signed(text)):
            raise ConnectionError
        return [int(word) for word in text.split()]

    @staticmethod
    def _silence_of(hosts: list[str], limit: float) -> RunStopped:
        return RunStopped(f"no word from {', '.join(hosts)} for {limit:g} s, or none with the same secret")
