"""A connection between two hosts' scripts. Each message is signed with the run's secret."""

import hmac
import io
import ipaddress
import json
import os
import socket
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

DEFAULT_PORT = 7600
GREETING = b"spikemux.nest 1\n"
NONCE_BYTES = 16
SIGNATURE_BYTES = 32

Message = list[Any]
Rows = NDArray[Any] | None


def address_of(host: str) -> tuple[str, int]:
    name, colon, port = host.rpartition(":")
    if not colon or host.endswith("]"):
        name, port = host, str(DEFAULT_PORT)
    return name.strip("[]"), int(port)


def listen_as(host: str) -> socket.socket:
    """On all interfaces, unless the host is given as one of loopback."""
    name, port = address_of(host)
    with suppress(socket.gaierror):  # It is a name.
        literal = "127.0.0.1" if name == "localhost" else name
        family, *_, address = socket.getaddrinfo(literal, port, flags=socket.AI_NUMERICHOST)[0]
        ip = ipaddress.ip_address(address[0])
        mapped = getattr(ip, "ipv4_mapped", None)
        if (mapped or ip).is_loopback:
            return socket.create_server(
                address, family=family, backlog=socket.SOMAXCONN, dualstack_ipv6=bool(mapped)
            )
    both = socket.has_dualstack_ipv6()
    family = socket.AF_INET6 if both else socket.AF_INET
    return socket.create_server(("", port), family=family, backlog=socket.SOMAXCONN, dualstack_ipv6=both)


def answers(host: str, patience_s: float) -> bool:
    """Whether a script or its run is at the host's port. Of a paused one, only the kernel takes the call."""
    try:
        connection = socket.create_connection(address_of(host), patience_s)
    except OSError:
        return False
    with connection:
        try:
            connection.shutdown(socket.SHUT_WR)
            connection.recv(1)
        except OSError as error:
            return not isinstance(error, TimeoutError)
    return True


@contextmanager
def _as_connection_error() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise ConnectionError(str(error)) from None


class HostLink:
    """Any failure, a wrong signature and a silence beyond the socket's timeout are a ConnectionError."""

    def __init__(self, connection: socket.socket, secret: bytes, is_caller: bool) -> None:
        self.socket = connection
        self._is_caller = is_caller
        self._sent = self._received = 0
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        own = os.urandom(NONCE_BYTES)
        connection.sendall(GREETING + own)
        if self._read(len(GREETING)) != GREETING:
            raise ConnectionError("the other end is no script")
        other = self._read(NONCE_BYTES)
        self._key = hmac.digest(secret, GREETING + (own + other if is_caller else other + own), "sha256")

    def send(self, message: Message, rows: Rows = None) -> None:
        body = io.BytesIO()
        body.write(json.dumps(message).encode() + b"\n")
        if rows is not None:
            np.save(body, rows, allow_pickle=False)
        with _as_connection_error():
            for part in (struct.pack("<Q", body.tell()), body.getvalue()):
                data = memoryview(part + self._signature(self._is_caller, self._sent, part))
                while data:  # The timeout of a sendall would be for all of it.
                    data = data[self.socket.send(data) :]
                self._sent += 1

    def receive(self) -> tuple[Message, Rows]:
        [size] = struct.unpack("<Q", self._read_signed(8))
        text, _, rest = self._read_signed(size).partition(b"\n")
        return json.loads(text), np.load(io.BytesIO(rest), allow_pickle=False) if rest else None

    def _signature(self, from_caller: bool, number: int, part: bytes) -> bytes:
        return hmac.digest(self._key, struct.pack("<?Q", from_caller, number) + part, "sha256")

    def _read_signed(self, size: int) -> bytes:
        part, signature = self._read(size), self._read(SIGNATURE_BYTES)
        if not hmac.compare_digest(signature, self._signature(not self._is_caller, self._received, part)):
            raise ConnectionError("the other end has another secret")
        self._received += 1
        return part

    def _read(self, size: int) -> bytes:
        data = bytearray()
        while len(data) < size:
            with _as_connection_error():
                more = self.socket.recv(min(size - len(data), 1 << 20))
            if not more:
                raise ConnectionError("the other end has gone")
            data += more
        return bytes(data)
