"""Ports in a row, for tests that must name them before the program starts."""

import contextlib
import random
import resource
import socket
from pathlib import Path

LOWEST = 10_000
TRIES = 1000


def _candidates(count: int) -> range:
    """Outside the range from which the kernel gives ports to other programs, where that leaves room."""
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    spans = ((LOWEST, low), (high + 1, 1 << 16), (LOWEST, 1 << 16))
    return next(range(first, end - count) for first, end in spans if end - count - first >= TRIES)


def _hold(port: int, held: contextlib.ExitStack) -> None:
    """A bound socket keeps other tests and the kernel off its port. It takes no calls."""
    with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
        datagrams.bind(("127.0.0.1", port))
    holder = held.enter_context(socket.socket())
    holder.bind(("127.0.0.1", port))
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # now the program can bind it too


def reserve_ports(count: int, owner: contextlib.ExitStack) -> int:
    """The first of `count` ports that are free for TCP and UDP. They stay reserved until `owner` closes."""
    files, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(files + 2 * count, most_files), most_files))
    for first in random.SystemRandom().sample(_candidates(count), TRIES):
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(first, first + count):
                _hold(port, held)
            owner.push(held.pop_all())
            return first
    raise OSError(f"found no {count} free ports in a row")
