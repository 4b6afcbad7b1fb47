"""Several machines on one computer: network namespaces on a bridge, with links of a limited speed."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator
from typing import NamedTuple

INSIDE = "SPIKEMUX_BENCH_OWN_NETWORK"


class Node(NamedTuple):
    address: str
    prefix: list[str]  # runs a command there


def enter_own_network() -> None:
    """Starts this program anew in a private network, so that the computer's own stays as it is."""
    if INSIDE not in os.environ:
        words = ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv]
        os.execvpe(words[0], words, os.environ | {INSIDE: "1"})


def call(prefix: list[str], command: str) -> None:
    subprocess.run([*prefix, *command.split()], check=True)


@contextlib.contextmanager
def slow_network(machines: int, link_mb_s: float) -> Iterator[list[Node]]:
    """Each link carries `link_mb_s` in either direction. Call enter_own_network() first."""
    limit = f"root tbf rate {link_mb_s * 8}mbit burst 256kb limit 8mb"
    call([], "ip link add switch up type bridge")
    with contextlib.ExitStack() as holders:
        nodes = []
        for index in range(machines):
            # It keeps the namespace alive until its input is closed.
            words = ["unshare", "--net", "sh", "-c", "echo; cat"]
            holder = holders.enter_context(
                subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            )
            assert holder.stdout
            holder.stdout.readline()
            node = Node(
                f"10.0.{index // 250}.{index % 250 + 1}", ["nsenter", "--target", str(holder.pid), "--net"]
            )
            call([], f"ip link add port{index} up master switch type veth peer name eth0 netns {holder.pid}")
            call([], f"tc qdisc add dev port{index} {limit}")
            call(node.prefix, f"ip address add {node.address}/16 dev eth0")
            call(node.prefix, "ip link set eth0 up")
            call(node.prefix, "ip link set lo up")
            call(node.prefix, f"tc qdisc add dev eth0 {limit}")
            nodes.append(node)
        yield nodes
