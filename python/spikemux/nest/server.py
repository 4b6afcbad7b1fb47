"""All of a script's requests to one run pass here. src/launch/serving/client.hpp says how it is reached.

If the script was started before, the kept run's answers come first, and the program starts only after them.
"""

import os
import select
import signal
import socket
import struct
import sys
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, suppress
from typing import NamedTuple

import numpy as np

from ..errors import InputError, RunStopped, SpikemuxError, error_for
from ..forks import no_fork
from ..interrupts import uninterrupted
from ..model import Table
from ..program import KEPT_LINES, POLL_S, PathLike, file_for_messages
from .detached import exit_status_in, has_news, keep_from_children, start_detached
from .last_spikes import LastSpikes
from .messages import ADVANCE, EVENTS, REFUSED, Request, last_step_in, read_state, take_summaries
from .recollection import Recollection

REQUEST_HEAD, REPLY_HEAD = struct.Struct("<IIQQ"), struct.Struct("<QQ")
STOP_SIGNALS = (signal.SIGHUP, signal.SIGINT, signal.SIGTERM, signal.SIGUSR1)


class Command(NamedTuple):
    arguments: list[PathLike]
    held: tuple[int, ...]  # Descriptors.
    check_start: Callable[[], None] | None  # It is called again and again until the ranks have met.


class Server:
    """It finishes its run when this process ends, in whatever way."""

    def __init__(
        self,
        command: Callable[[Table], AbstractContextManager[Command]],
        last_spikes: LastSpikes,
        earlier: Recollection | None,
        when_used_up: Callable[[int], None],
    ) -> None:
        """`command` gets the options that say how far the script has come with the `earlier` answers.

        Before that, `when_used_up` gets their last step. If it raises, the server is of no use.
        """
        self._when_used_up = when_used_up
        self.step = 0  # Up to which its events have come.
        self.last_spikes = last_spikes  # Up to that step.
        self.earlier = earlier  # Until they run out.
        self.has_answered = False  # The program itself.
        self.echoes = False
        self.was_killed = False  # Whether `finish` has found that, by a signal that asks for no stop.
        self._command = command
        self._entries = 0
        self._is_terminated = False
        self._status: int | None = None
        self._control: socket.socket | None = None
        self._stream: socket.socket | None = None
        self._echoed = 0
        self._check_start: Callable[[], None] | None = None

    @property
    def has_started(self) -> bool:
        return self._control is not None

    @property
    def is_open(self) -> bool:
        """Not in a forked child."""
        if self._control is None:
            return self.earlier is not None and self.earlier.is_open
        return self._control.fileno() >= 0

    @property
    def is_behind_earlier(self) -> bool:
        return self.earlier is not None and self.earlier.has_simulated_further

    @property
    def awaits_machines(self) -> bool:
        return self._check_start is not None

    def start(self) -> None:
        place = {}
        if earlier := self.earlier:
            self._when_used_up(self.step)
            place = {"script_entries": self._entries, "script_step": self.step}
            place |= {"asked_entries": earlier.asked_entries, "script_run": earlier.run_id}
            self.earlier = None
            earlier.close()
        self._refuse_if_terminated()
        with self._command(place) as command, uninterrupted():
            self._refuse_if_terminated()  # The command may have waited for other machines.
            self._lines = file_for_messages()
            self._check_start = command.check_start
            self._control, self._group = start_detached([*command.arguments], self._lines, command.held)

    def _refuse_if_terminated(self) -> None:
        if self._is_terminated:
            raise RunStopped("a signal has ended the script's simulation")

    def ask(self, request: Request) -> Iterator[bytearray]:
        """Gives the replies. Any exception but the InputError of a refusal leaves the server of no use."""
        for kind, body in self._replies(request):
            if kind == REFUSED:
                raise InputError(body.decode(errors="replace"))
            if kind == EVENTS:
                self.last_spikes.add(take_summaries(body))
                self.step = last_step_in(body)
            yield body
            if request.verb != ADVANCE or self.step == last_step_in(request.body):
                break
        self._entries += request.is_logged
        self._echo()

    def _replies(self, request: Request) -> Iterator[tuple[int, bytearray]]:
        if self.earlier:
            yield from self.earlier.replies(request)
            self.start()
        while True:
            try:
                stream = self._send(request)
                while True:
                    kind, size = REPLY_HEAD.unpack(self._receive(stream, REPLY_HEAD.size))
                    self.has_answered = True
                    yield kind, self._receive(stream, size)
            except ConnectionError:  # A rank has died. The program goes back, and takes the request again.
                self._hang_up()

    def _send(self, request: Request) -> socket.socket:
        if self._stream is None and not self._connect():
            self.finish()
            raise RunStopped("a signal has ended the script's simulation")
        assert self._stream is not None
        head = REQUEST_HEAD.pack(request.verb, self.step, self._entries, len(request.body))
        self._stream.sendall(head + request.body, socket.MSG_NOSIGNAL)
        return self._stream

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
        assert self._control is not None
        while self._status is None:
            self._await(self._control)
            with no_fork:
                packet, descriptors, *_ = socket.recv_fds(self._control, 16, 1)
                if descriptors:
                    self._stream = socket.socket(fileno=descriptors[0])
                    keep_from_children(self._stream)
                    self._stream.set_inheritable(False)
                    self._stream.settimeout(None)
                    self._check_start = None
                    return True
            self._status = exit_status_in(packet)
        return False

    def _await(self, source: socket.socket) -> None:
        while not has_news(source, POLL_S):
            self._echo()
            if self._check_start:
                self._check_start()

    def _echo(self) -> None:
        if self._control is None:
            return
        size = os.fstat(self._lines.fileno()).st_size
        if self.echoes and size > self._echoed:
            print(self._text(self._echoed, size), end="", file=sys.stderr, flush=True)
        self._echoed = size

    def _text(self, first: int, end: int) -> str:
        return os.pread(self._lines.fileno(), end - first, first).decode(errors="replace")

    def terminate(self) -> None:
        """It saves and stops, or does not start."""
        self._is_terminated = True
        self._signal(signal.SIGTERM)

    def kill(self) -> None:
        self._signal(signal.SIGKILL)
        self._wait()

    def require_whole_log(self) -> None:
        """Only a request's number shows the program that its log has lost entries. Any answer will do."""
        if self.earlier:
            self.start()
        try:
            deque(self.ask(read_state(np.array([1]), "V_m")), 0)
        except SpikemuxError:
            # Otherwise it has refused the question, or a signal has finished its run.
            if self._status or (self._status is None and self.awaits_machines):
                raise

    def finish(self) -> None:
        """Between two requests its run ends there. Otherwise it saves and stops, which raises RunStopped."""
        last_lines = self._wait()
        if self._status:
            self.was_killed = self._status < 0 and -self._status not in STOP_SIGNALS
            raise error_for(self._status, last_lines)

    def _signal(self, number: signal.Signals) -> None:
        """Once all of its processes have ended, their group's number may be another's."""
        if self._control and self.is_open and not has_news(self._control, 0, select.POLLHUP):
            with suppress(ProcessLookupError):
                os.killpg(self._group, number)

    def _wait(self) -> str:
        if self.earlier:
            self.earlier.close()
        if not (self._control and self.is_open):
            return ""
        self._check_start = None
        self._hang_up()
        while self._connect():
            self._hang_up()
        self._echo()
        lines = self._text(max(self._echoed - (1 << 16), 0), self._echoed).splitlines()
        self._lines.close()
        self._control.close()
        return "\n".join(lines[-KEPT_LINES:])

    def _hang_up(self) -> None:
        stream, self._stream = self._stream, None
        if stream is not None:
            stream.close()
