"""Machines with networks of their own, so that two can have one address. Needs root, `ip` and `nft`.

Each calls from an address that only it has, and is called at that of its host index. A private router
decides which machine gets those calls.
"""

import os
import signal
import subprocess
from pathlib import Path

from client import Client, Command
from processes import network_neighbours, private_network, send, wait_until

ROUTER = "198.51.100.254"


def _execute(*lines: str) -> None:
    for line in lines:
        subprocess.run(line.split(), check=True)


def _address(index: int) -> str:
    return f"192.0.2.{index + 1}"


class Box:
    """One machine, with a disk and a network of its own."""

    def __init__(self, client: Client, number: int, index: int, count: int) -> None:
        self._client, self._index = client, index
        self._link, self._own_address = f"box{number}", f"198.51.100.{number + 1}"
        hosts = ",".join(map(_address, range(count)))
        self._options = f"--hosts {hosts} --host-index {index}"
        self.folder = str(client.root.resolve() / self._link)
        self.command: Command
        self._connect()
        self.take_address()

    def _connect(self) -> None:
        keeper = self._client.start("--net sleep infinity", Path("unshare")).process.pid
        wait_until(lambda: not os.path.samefile(f"/proc/{keeper}/ns/net", "/proc/self/ns/net"), "a network")
        self._keeper = keeper
        self._inside = f"nsenter --target {keeper} --net"
        _execute(
            f"ip link add {self._link} up type veth peer name eth0 netns {keeper}",
            f"ip address add {ROUTER} peer {self._own_address} dev {self._link}",
            f"{self._inside} ip link set lo up",
            f"{self._inside} ip link set eth0 up",
            f"{self._inside} ip address add {_address(self._index)}/32 dev lo",
            f"{self._inside} ip address add {self._own_address} peer {ROUTER} dev eth0",
            f"{self._inside} ip route add default via {ROUTER} src {self._own_address}",
        )

    def take_address(self) -> None:
        _execute(f"ip route replace {_address(self._index)} via {self._own_address}")

    def start(self, line: str, within: str = "") -> None:
        """`{}` stands for the folder. `within` is a command that executes the program."""
        words = f"{line.format(self.folder)} {self._options} --secret-file {self._client.secret}"
        self.command = self._client.start(words, wrapper=f"{self._inside} {within}")

    def start_script(self, options: str, script: str) -> None:
        words = f"{options} {self._options} --secret-file {self._client.secret} {script}"
        self.command = self._client.start_script(words, self._inside)

    def take_list(self, boxes: list["Box"]) -> None:
        hosts = ",".join(_address(box._index) for box in boxes)
        self._options = f"--hosts {hosts} --host-index {boxes.index(self)}"

    def take_shorter_list(self) -> None:
        """The one that its last command has printed."""
        printed = self.command.with_shorter_list().partition("--hosts")[2]
        self._options = "--hosts" + printed.partition("--secret-file")[0]

    def cut_off(self) -> None:
        _execute(f"nft add element ip router silent {{ {self._link} }}")

    def cut_link_to(self, other: "Box") -> None:
        """For good, and only in this direction."""
        _execute(f"nft add rule ip router through iifname {self._link} oifname {other._link} drop")

    def sleep(self, silent: bool = True) -> None:
        """Unless it is silent, its kernel goes on receiving."""
        send(self.processes(), signal.SIGSTOP)
        if silent:
            self.cut_off()

    def wake(self) -> None:
        _execute(*(f"nft {verb} element ip router silent {{ {self._link} }}" for verb in ("add", "delete")))
        send(self.processes(), signal.SIGCONT)

    def kill_a_rank(self, folder: str | None = None) -> None:
        pids = self._client.status(folder or self.folder).get("pids", [])
        send([pid for pid in pids if pid in self.processes()][-1:], signal.SIGKILL)

    def crash(self) -> None:
        while pids := self.processes():
            send(pids, signal.SIGKILL)
        self.command.finish()

    def processes(self) -> list[int]:
        return network_neighbours(self._keeper)


class Subnet:
    """Makes this process the router, on a network of its own."""

    def __init__(self, client: Client, count: int) -> None:
        private_network()
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        _execute(
            "nft add table ip router",
            "nft add set ip router silent { type ifname ; }",
            "nft add chain ip router through { type filter hook forward priority 0 ; }",
            *(f"nft add rule ip router through {end} @silent drop" for end in ("iifname", "oifname")),
        )
        self._client = client
        self._built = count
        self.boxes = [Box(client, index, index, count) for index in range(count)]

    def replace(self, index: int) -> Box:
        """The new machine has an empty disk, and gets the calls from now on."""
        self.boxes[index] = Box(self._client, self._built, index, len(self.boxes))
        self._built += 1
        return self.boxes[index]
