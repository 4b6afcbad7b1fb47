"""A running `spikemux serve`. src/launch/serving/client.hpp says how it is reached."""

import os
import select
import signal
import socket
import struct
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from weakref import WeakSet

from ..cores import on_all_cores
from ..errors import InputError, RunStopped, error_for
from ..forks import no_fork
from ..program import KEPT_LINES, POLL_S, PathLike, at_a_prompt, program_path
from .messages import ADVANCE, EVENTS, REFUSED, Request, last_step_in

# It goes into the background of a shell that ends at once, since a script may wait for all its children. So
# its exit status comes as the last packet.
DETACHED = '{ trap : TERM; "$@" <&1 >&2; echo $?; } &'
REQUEST_HEAD, REPLY_HEAD = struct.Struct("<IIQQ"), struct.Struct("<QQ")

_servers: "WeakSet[Server]" = WeakSet()


class Server:
    """It finishes its run when this process ends, in whatever way."""

    def __init__(self, arguments: list[PathLike], held: tuple[int, ...]) -> None:
        """It keeps the descriptors that are `held` open until its end."""
        self.step = 0  # Up to which its events have come.
        self.echoes = False
        self._entries = 0
        self._status: int | None = None
        self._stream: socket.socket | None = None
        self._lines = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
        self._echoed = 0
        with on_all_cores(), no_fork:
            self._control, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            self._control.settimeout(None)
            _servers.add(self)
            with theirs:
                shell = subprocess.Popen(
                    ["/bin/sh", "-c", DETACHED, "sh", program_path(), "serve", *arguments],
                    stdin=subprocess.DEVNULL,
                    stdout=theirs.fileno(),
                    stderr=self._lines,
                    env=os.environ | at_a_prompt(),
                    pass_fds=held,
                    start_new_session=True,
                )
        shell.wait()
        self._group = shell.pid

    @property
    def is_open(self) -> bool:
        """Not in a forked child."""
        return not self._lines.closed

    def ask(self, request: Request) -> Iterator[bytearray]:
        """Gives the replies. Any exception but the InputError of a refusal leaves the server of no use."""
        while True:
            try:
                yield from self._ask_once(request)
                return
            except ConnectionError:  # A rank has died. The program goes back, and takes the request again.
                self._hang_up()

    def _ask_once(self, request: Request) -> Iterator[bytearray]:
        if self._stream is None and not self._connect():
            self.finish()
            raise RunStopped("a signal has ended the script's simulation")
        assert self._stream is not None
        head = REQUEST_HEAD.pack(request.verb, self.step, self._entries, len(request.body))
        self._stream.sendall(head + request.body, socket.MSG_NOSIGNAL)
        is_whole = False
        while not is_whole:
            kind, size = REPLY_HEAD.unpack(self._receive(self._stream, REPLY_HEAD.size))
            body = self._receive(self._stream, size)
            if kind == REFUSED:
                raise InputError(body.decode(errors="replace"))
            if kind == EVENTS:
                self.step = last_step_in(body)
            is_whole = request.verb != ADVANCE or self.step == last_step_in(request.body)
            yield body
        self._entries += request.is_logged
        self._echo()

    def _receive(self, stream: socket.socket, size: int) -> bytearray:
        rest = memoryview(body := bytearray(size))
        while rest:
            self._await(stream)
            if not (count := stream.recv_into(rest)):
                raise ConnectionResetError
            rest = rest[count:]
        return body

    def _connect(self) -> bool:
        """False once the program has ended."""
        while self._status is None:
            self._await(self._control)
            with no_fork:
                packet, descriptors, *_ = socket.recv_fds(self._control, 16, 1)
                if descriptors:
                    self._stream = socket.socket(fileno=descriptors[0])
                    self._stream.set_inheritable(False)
                    self._stream.settimeout(None)
                    return True
            status = int(packet or 128 + signal.SIGKILL)
            self._status = status if status < 128 else 128 - status
        return False

    def _await(self, source: socket.socket) -> None:
        while not _has_news(source, POLL_S):
            self._echo()

    def _echo(self) -> None:
        size = os.fstat(self._lines.fileno()).st_size
        if self.echoes and size > self._echoed:
            print(self._text(self._echoed, size), end="", file=sys.stderr, flush=True)
        self._echoed = size

    def _text(self, first: int, end: int) -> str:
        return os.pread(self._lines.fileno(), end - first, first).decode(errors="replace")

    def terminate(self) -> None:
        """It saves and stops."""
        self._signal(signal.SIGTERM)

    def kill(self) -> None:
        self._signal(signal.SIGKILL)
        self._wait()

    def finish(self) -> None:
        """Between two requests its run ends there. Otherwise it saves and stops, which raises RunStopped."""
        last_lines = self._wait()
        if self._status:
            raise error_for(self._status, last_lines)

    def _signal(self, number: signal.Signals) -> None:
        """Once all of its processes have ended, their group's number may be another's."""
        if self.is_open and not _has_news(self._control, 0, select.POLLHUP):
            with suppress(ProcessLookupError):
                os.killpg(self._group, number)

    def _wait(self) -> str:
        if not self.is_open:
            return ""
        self._hang_up()
        while self._connect():
            self._hang_up()
        self._echo()
        lines = self._text(max(self._echoed - (1 << 16), 0), self._echoed).splitlines()
        self._let_go()
        return "\n".join(lines[-KEPT_LINES:])

    def _hang_up(self) -> None:
        stream, self._stream = self._stream, None
        if stream is not None:
            stream.close()

    def _let_go(self) -> None:
        self._lines.close()
        self._hang_up()
        self._control.close()


def _has_news(source: socket.socket, patience_s: float, events: int = select.POLLIN) -> bool:
    watch = select.poll()
    watch.register(source, events)
    return bool(watch.poll(patience_s * 1000))


def _leave_to_parent() -> None:
    for server in list(_servers):
        server._let_go()


os.register_at_fork(after_in_child=_leave_to_parent)
