"""Finding, signalling and waiting for a run's processes, by what Linux tells about them."""

import contextlib
import ctypes
import errno
import ipaddress
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

CLONE_NEWNS = 0x20000
CLONE_NEWNET = 0x40000000
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
ALL_THREADS = 0x40000000
PATIENCE_S = 120.0


class StuckError(Exception):
    """The run did not get to where it should."""


def wait_until(condition: Callable[[], bool], what: str, period_s: float = 0.05) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise StuckError(f"waited {PATIENCE_S:.0f} s for {what}")
        time.sleep(period_s)


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def threads_of(pids: list[int]) -> list[int]:
    """Without each process's first thread, whose death its launcher would not see while it is stalled."""
    found = []
    for pid in pids:
        with contextlib.suppress(OSError):
            found += [int(name) for name in sorted(os.listdir(f"/proc/{pid}/task")) if int(name) != pid]
    return found


@contextlib.contextmanager
def stalled(thread: int) -> Iterator[None]:
    """Holds one thread, as a debugger does. A signal would stop its whole process."""
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.ptrace(PTRACE_SEIZE, thread, None, None) != 0:
        if Path(f"/proc/{thread}/exe").exists() and ctypes.get_errno() != errno.ESRCH:
            raise OSError(f"cannot hold a thread: {os.strerror(ctypes.get_errno())}")
        yield
        return
    libc.ptrace(PTRACE_INTERRUPT, thread, None, None)
    status = os.waitpid(thread, ALL_THREADS)[1]
    try:
        yield
    finally:
        # A signal that came first is handed on, and a thread that was killed meanwhile is reaped.
        number = os.WSTOPSIG(status) if status >> 16 == 0 else 0
        if os.WIFSTOPPED(status) and libc.ptrace(PTRACE_DETACH, thread, None, ctypes.c_long(number)) != 0:
            os.waitpid(thread, ALL_THREADS)


def unshare(kind: int) -> None:
    """Gives this process and its later children a namespace of their own."""
    if ctypes.CDLL(None, use_errno=True).unshare(kind) != 0:
        raise OSError(f"no private namespace: {os.strerror(ctypes.get_errno())}")


def private_network() -> None:
    """Moves this process and its later children to a loopback of their own."""
    unshare(CLONE_NEWNET)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def processes_of(folder: Path, program: Path) -> list[int]:
    """The living launcher and ranks of the run in `folder`, found without asking the program."""
    found = []
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            arguments = set(os.fsdecode((entry / "cmdline").read_bytes()).split("\0"))
            ours = str(folder) in arguments and not arguments & {"status", "spikes", "traces"}
            if ours and (entry / "exe").readlink() == program:
                found.append(int(entry.name))
    return found


def network_neighbours(keeper: int) -> list[int]:
    """The other living processes on the private network of `keeper`."""
    network = os.readlink(f"/proc/{keeper}/ns/net")
    assert network != os.readlink("/proc/self/ns/net")
    found = []
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if int(entry.name) != keeper and os.readlink(entry / "ns/net") == network:
                found.append(int(entry.name))
    return found


def _address(text: str) -> str:
    host, port = text.split(":")
    words = (int(host[i : i + 8], 16).to_bytes(4, sys.byteorder) for i in range(0, len(host), 8))
    return f"{ipaddress.ip_address(b''.join(words))}:{int(port, 16)}"


def listening_addresses(pids: list[int]) -> list[str]:
    """HOST:PORT for each TCP socket on which one of the processes listens."""
    sockets = set()
    for pid in pids:
        with contextlib.suppress(OSError):
            for descriptor in Path(f"/proc/{pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    sockets.add(str(descriptor.readlink()))
    tables = (path.read_text().splitlines()[1:] for path in Path("/proc/net").glob("tcp*"))
    rows = (line.split() for table in tables for line in table)
    return sorted(_address(row[1]) for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets)
