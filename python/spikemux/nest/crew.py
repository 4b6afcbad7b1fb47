"""The links between the first host's script and the others'.

They are made on the first host's own port while no run uses that, and stay open beside the runs.
"""

import contextlib
import select
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from ..errors import InputError, RunStopped
from .host_link import HostLink, Message, address_of, listen_as

RETRY_S = 0.05
HANDSHAKE_S = 5.0
SIGNS_OF_LIFE = 8  # Within the timeout.


class Crew:
    """On the first host `links` has all others, by their index. On those it has the first."""

    def __init__(self, hosts: dict[int, str], index: int, secret: bytes, timeout_s: float) -> None:
        self.links: dict[int, HostLink] = {}
        self._secret = secret
        self._timeout_s = timeout_s
        self._closed = threading.Event()
        deadline, first = time.monotonic() + timeout_s, min(hosts)
        if index == first:
            threading.Thread(target=self._show_life, daemon=True).start()
            self._gather(hosts, deadline)
        else:
            self.links[first] = self._call(hosts, index, deadline)

    def tell_all(self, message: Message) -> None:
        """One that is gone shows when it is next listened to."""
        for link in list(self.links.values()):
            with contextlib.suppress(OSError):
                link.send(message)

    def receive_from(self, index: int, since: float) -> Message:
        """The timeout counts from `since`, so that many silent hosts take no longer than one."""
        link = self.links[index]
        if not _has_data(link.socket, since + self._timeout_s - time.monotonic()):
            raise ConnectionError("timed out")
        return link.receive()[0]

    def drop(self, index: int) -> None:
        self.links.pop(index).socket.close()

    def close(self) -> None:
        self._closed.set()
        for index in list(self.links):
            self.drop(index)

    def _gather(self, hosts: dict[int, str], deadline: float) -> None:
        def admit(connection: socket.socket) -> None:
            try:
                link = HostLink(connection, self._secret, is_caller=False)
                (index, listed), _ = link.receive()
                link.send([fits := listed == list(hosts) and index != min(hosts) and index in hosts])
            except OSError:
                connection.close()
                return
            connection.settimeout(self._timeout_s)
            if fits:
                self.links[index] = link
            else:
                connection.close()

        try:
            server = listen_as(hosts[min(hosts)])
        except OSError as error:
            raise InputError(f"cannot listen as {hosts[min(hosts)]}: {error}") from None
        with server, ThreadPoolExecutor(32) as greeters:
            server.settimeout(RETRY_S)
            while len(self.links) < len(hosts) - 1 and time.monotonic() < deadline:
                with contextlib.suppress(TimeoutError, ConnectionError):
                    connection, _ = server.accept()
                    connection.settimeout(HANDSHAKE_S)
                    greeters.submit(admit, connection)

    def _call(self, hosts: dict[int, str], index: int, deadline: float) -> HostLink:
        first = min(hosts)
        while True:
            with contextlib.ExitStack() as attempt:
                try:
                    connection = socket.create_connection(address_of(hosts[first]), HANDSHAKE_S)
                    attempt.enter_context(connection)
                    link = HostLink(connection, self._secret, is_caller=True)
                    link.send([index, list(hosts)])
                    if link.receive()[0] != [True]:
                        raise InputError(f"host {first} has another list of hosts")
                    connection.settimeout(self._timeout_s)
                    attempt.pop_all()
                    return link
                except OSError as error:
                    if time.monotonic() > deadline:
                        raise RunStopped(
                            f"no word from the script on host {first} for {self._timeout_s:g} s: {error}"
                        ) from None
            time.sleep(RETRY_S)

    def _show_life(self) -> None:
        """The first host's script may compute for any time, while the others wait for it."""
        while not self._closed.wait(self._timeout_s / SIGNS_OF_LIFE):
            self.tell_all(["alive"])


def _has_data(connection: socket.socket, wait_s: float) -> bool:
    poll = select.poll()
    poll.register(connection, select.POLLIN)
    return bool(poll.poll(max(wait_s, 0) * 1000))
