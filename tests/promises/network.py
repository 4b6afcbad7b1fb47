"""Cuts between the "machines" of one site, on a private loopback. Needs root, `ip` and `nft`.

All machines have one address. A connection's caller is told by its group id, and the called by its port.
The callers are noted at each SYN; connection tracking would keep an old caller when a port is used again.
"""

import contextlib
import subprocess
from collections.abc import Iterator

from processes import private_network

FIRST_GROUP = 20_000


class Network:
    """Moves this process and its later children to a network of their own, so no rule touches any other."""

    def __init__(self) -> None:
        private_network()
        self._ports: list[str] = []
        self._apply(
            "add table ip cuts",
            "add chain ip cuts out { type filter hook output priority 0; }",
            "add chain ip cuts in { type filter hook input priority 0; }",
        )

    def add_machine(self, first_port: int, last_port: int) -> int:
        """Returns the group id that the machine's processes must have."""
        group = FIRST_GROUP + len(self._ports)
        self._ports.append(f"{first_port}-{last_port}")
        calls = f"calls{len(self._ports) - 1}"
        syn = "add rule ip cuts out tcp flags & (syn | ack) == syn"
        self._apply(
            f"add set ip cuts {calls} {{ type inet_service . inet_service; flags dynamic; size 1000000; }}",
            f"{syn} meta skgid == {group} add @{calls} {{ tcp sport . tcp dport }}",
            f"{syn} meta skgid != {group} delete @{calls} {{ tcp sport . tcp dport }}",
        )
        return group

    def add_server(self, port: int) -> int:
        """Returns its number in the links of a cut."""
        return self.add_machine(port, port) - FIRST_GROUP

    @contextlib.contextmanager
    def cut(self, links: list[tuple[int, int]], reset: bool = False) -> Iterator[None]:
        """Loses, or answers with a reset, all that goes from each link's first machine to its second."""
        verdict = "reject with tcp reset" if reset else "drop"
        rules = []
        for sender, receiver in links:
            calls = f"tcp dport {self._ports[receiver]} tcp sport . tcp dport @calls{sender}"
            answers = f"tcp sport {self._ports[sender]} tcp dport . tcp sport @calls{receiver}"
            rules += [f"add rule ip cuts in {packets} {verdict}" for packets in (calls, answers)]
            datagrams = f"udp sport {self._ports[sender]} udp dport {self._ports[receiver]}"
            rules.append(f"add rule ip cuts in {datagrams} drop")
        self._apply(*rules)
        try:
            yield
        finally:
            self._apply("flush chain ip cuts in")

    @staticmethod
    def _apply(*commands: str) -> None:
        subprocess.run(["nft", "-f", "-"], input="\n".join(commands) + "\n", text=True, check=True)
