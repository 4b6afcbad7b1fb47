"""Witnesses the links between separate machines, so that no fault's times rest on the tool that caused it.

Each machine sends every other a datagram 40 times a second, and logs the gaps in what it gets, and the lags.
"""

import argparse
import contextlib
import math
import socket
import struct
import time
from pathlib import Path
from typing import NamedTuple

from history import Lags, Log, Silence

PERIOD_S = 0.025
LOG_LAGS_EVERY_S = 5.0
SHORTEST_SILENCE_S = 0.5
PACKED = struct.Struct("<iddd")


class Beacon(NamedTuple):
    """All times are by the sender's clock."""

    sender: int
    born: float
    previous: float
    sent: float


def silence_between(last: Beacon, new: Beacon, receiver: int) -> Silence | None:
    """From the last beacon that arrived to the last that did not. A late one is not a lost one."""
    if new.born != last.born:
        return Silence(new.sender, last.sent, new.born, receiver, restarted=True)
    if new.previous - last.sent >= SHORTEST_SILENCE_S:
        return Silence(new.sender, last.sent, new.previous, receiver, restarted=False)
    return None


class Witness:
    def __init__(self, machine: int, addresses: list[tuple[str, int]], log: Log) -> None:
        self._machine = machine
        self._peers = [address for i, address in enumerate(addresses) if i != machine]
        self._log = log
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind(addresses[machine])
        self._own = Beacon(machine, *[time.time()] * 3)
        self._last: dict[int, Beacon] = {}
        self._lags = [math.inf] * len(addresses)

    def watch(self) -> None:
        while True:
            begin = time.time()
            while time.time() < begin + LOG_LAGS_EVERY_S:
                self._send()
                self._receive_until(self._own.sent + PERIOD_S)
            self._log.add(Lags(self._machine, begin, time.time(), self._lags))
            self._lags = [math.inf] * len(self._lags)

    def _send(self) -> None:
        self._own = self._own._replace(previous=self._own.sent, sent=time.time())
        for peer in self._peers:
            with contextlib.suppress(OSError):
                self._socket.sendto(PACKED.pack(*self._own), peer)

    def _receive_until(self, deadline: float) -> None:
        while (left := deadline - time.time()) > 0:
            self._socket.settimeout(left)
            with contextlib.suppress(TimeoutError):
                self._note(Beacon(*PACKED.unpack(self._socket.recv(PACKED.size))))

    def _note(self, new: Beacon) -> None:
        self._lags[new.sender] = min(self._lags[new.sender], time.time() - new.sent)
        if silence := silence_between(self._last.get(new.sender, new), new, self._machine):
            self._log.add(silence)
        self._last[new.sender] = new


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", required=True, help="the machines' names, with commas")
    parser.add_argument("--port", type=int, required=True, help="for UDP")
    parser.add_argument("--machine", type=int, required=True, help="the host index")
    parser.add_argument("--history", type=Path, required=True, help="the file to append events to")
    settings = parser.parse_args()
    addresses = [(socket.gethostbyname(name), settings.port) for name in settings.hosts.split(",")]
    Witness(settings.machine, addresses, Log(settings.history)).watch()


if __name__ == "__main__":
    main()
