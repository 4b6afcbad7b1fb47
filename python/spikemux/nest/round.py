"""The talk of the hosts' scripts between two runs, on the first host's own port, which runs use otherwise.

The others call the first host, and say what they wait for, or only that they live. Each request can be
repeated, so a link that ends costs only a new one. A round ends with the first host's order.
"""

import resource
import socket
import threading
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass

from ..errors import InputError
from .host_link import HostLink, Message, Rows, address_of, answers, listen_as

RETRY_S = 0.05
BEAT_S = 0.5  # The longest time between two words of a host that lives.
LINK_S = 5.0  # A link that is silent for so long is made anew.
RELINK_S = 2 * LINK_S  # The longest time that a new link may take.
ALIVE = ["alive"]
DONE = ["done"]
FAILED = ["failed"]


@dataclass(frozen=True)
class Round:
    number: int
    hosts: dict[int, str]  # By their index in the script's list.
    secret: bytes
    timeout_s: float

    @property
    def name(self) -> Message:
        return [self.number, list(self.hosts)]


def is_gone(host: str, silence_s: float) -> bool:
    """Whether neither its script nor its run answers for so long."""
    deadline = time.monotonic() + silence_s
    while not answers(host, LINK_S):
        if time.monotonic() > deadline:
            return True
        time.sleep(RETRY_S)
    return False


class Desk:
    """The first host's side. Threads answer the others, whatever its script does meanwhile."""

    def __init__(self, own: Round, failed: Collection[int] = (), barred: Collection[int] = ()) -> None:
        self._round = own
        lock = threading.Lock()
        self._arrived = threading.Condition(lock)  # The script waits for it,
        self._changed = threading.Condition(lock)  # and the threads for this.
        self._returned = float("-inf")  # When a host last spoke again after a silence.
        self.failed = set(failed) & own.hosts.keys()  # Those whose scripts have said so.
        self._heard = {index: time.monotonic() for index in list(own.hosts)[1:] if index not in barred}
        self._unheard = set(self._heard)  # Those that have not yet said a word in this round.
        self._requests: dict[int, Message] = {}
        self._answers: dict[str, Rows] = {}
        self._order: Message | None = None
        self._is_open = True
        soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, min(hard, 1024 + 3 * len(own.hosts))), hard))
        first = own.hosts[min(own.hosts)]
        try:
            self._server = listen_as(first)
        except OSError as error:
            raise InputError(f"cannot listen as {first}: {error}") from None
        self._listener = threading.Thread(target=self._listen, daemon=True)
        self._listener.start()

    def gather(
        self,
        silence_s: float,
        is_urgent: Callable[[Message], bool],
        suffice: Callable[[Collection[int]], bool],
    ) -> dict[int, Message]:
        """The requests, once one is urgent, or enough have come and the rest are silent, or time is up."""

        def has_urgent() -> bool:
            return any(map(is_urgent, self._requests.values()))

        def is_complete() -> bool:
            awaited = self._heard.keys() - self._requests.keys() - self.failed
            if has_urgent() or not awaited:
                return True
            # One that has not been heard since then may be cut off with the rest.
            gone_at = self._gone_at(awaited, silence_s)
            return suffice([index for index in self._requests if self._heard[index] > gone_at])

        with self._arrived:
            if self._wait_for(is_complete, self._round.timeout_s) and not has_urgent():
                # A roll call: a host may have died or been paused since its request.
                self._requests.clear()
                self._changed.notify_all()
                self._wait_for(is_complete, self._round.timeout_s)
            elif not has_urgent():
                return {
                    index: each
                    for index, each in self._requests.items()
                    if not self._is_silent(index, silence_s)
                }
            return dict(self._requests)

    def hears_all_but(self, most: int) -> bool:
        """Waits for their first words. Only one that has the same hosts in this round can say any."""
        with self._arrived:
            return self._wait_for(lambda: len(self._unheard) <= most, self._round.timeout_s)

    def call_the_silent(self) -> None:
        """A script says nothing while it waits for its run, so until it comes, that run's answer counts."""

        def call(index: int) -> None:
            while self._is_open and index not in self._requests:
                if answers(self._round.hosts[index], LINK_S):
                    with self._changed:
                        self._heard[index] = time.monotonic()
                time.sleep(BEAT_S)

        for index in self._heard:
            threading.Thread(target=call, args=[index], daemon=True).start()

    def answer(self, question: Message, rows: Rows) -> None:
        with self._changed:
            self._answers[repr(question)] = rows
            self._requests = {index: each for index, each in self._requests.items() if each != question}
            self._changed.notify_all()

    def close(
        self,
        order: Message,
        indices: list[int],
        patience_s: float,
        suffice: Callable[[Collection[int]], bool] = lambda _: False,
        silence_s: float = 0,
    ) -> None:
        """Gives the order to these of its hosts, or to enough if the rest are silent. Later none gets it."""

        def all_have_it() -> bool:
            have = {index for index in indices if self._requests.get(index) == DONE}
            awaited = (self._heard.keys() & indices) - have - self.failed
            return not awaited or (time.monotonic() > self._gone_at(awaited, silence_s) and suffice(have))

        with self._changed:
            self._order = order
            self._changed.notify_all()
            self._wait_for(all_have_it, patience_s)
            self._is_open = False
        with suppress(OSError):
            self._server.shutdown(
                socket.SHUT_RDWR
            )  # It frees the port, also if a forked child has the socket.
        self._listener.join()
        self._server.close()

    def _is_silent(self, index: int, silence_s: float) -> bool:
        return time.monotonic() - self._heard[index] > silence_s

    def _gone_at(self, indices: Collection[int], silence_s: float) -> float:
        """From when these count as gone. After an outage, the links do not all come back at once."""
        last_word = max(self._heard[index] for index in indices)
        return max(last_word + silence_s, self._returned + min(silence_s, RELINK_S))

    def _wait_for(self, condition: Callable[[], bool], patience_s: float) -> bool:
        """The condition may also come true by time alone."""
        deadline = time.monotonic() + patience_s
        while not (holds := condition()) and time.monotonic() < deadline:
            self._arrived.wait(BEAT_S)
        return holds

    def _listen(self) -> None:
        self._server.settimeout(BEAT_S)
        while self._is_open:
            with suppress(OSError):
                threading.Thread(target=self._serve, args=[self._server.accept()[0]], daemon=True).start()

    def _serve(self, connection: socket.socket) -> None:
        with connection, suppress(OSError):
            connection.settimeout(LINK_S)
            link = HostLink(connection, self._round.secret, is_caller=False)
            while self._is_open:
                (index, name, request), _ = link.receive()
                if name != self._round.name or index not in self._heard:
                    return
                link.send(*self._reply(index, request))

    def _reply(self, index: int, request: Message) -> tuple[Message, Rows]:
        with self._changed:
            now = time.monotonic()
            if now - self._heard[index] > 3 * BEAT_S:
                self._returned = now
            self._heard[index] = now
            if index in self._unheard:
                self._unheard.remove(index)
                self._arrived.notify()
            if request == FAILED:
                self.failed.add(index)
                self._requests.pop(index, None)
                self._arrived.notify()
            if request in (ALIVE, FAILED):
                return self._order or ALIVE, None
            if repr(request) not in self._answers and self._requests.get(index) != request:
                self._requests[index] = request
                self._arrived.notify()
            if request == DONE:
                return DONE, None
            self._changed.wait_for(
                lambda: self._order or index not in self._requests or repr(request) in self._answers, BEAT_S
            )
            if repr(request) in self._answers:
                return ["answer"], self._answers[repr(request)]
            return self._order or ALIVE, None


class Caller:
    """Another host's side. A thread shows that it lives."""

    def __init__(self, own: Round, index: int) -> None:
        self._round = own
        self._index = index
        self._link: HostLink | None = None
        self._calling = threading.Lock()
        self._order: Message | None = None
        self._is_confirmed = False  # Whether the first host knows that the order is here.
        self._closed = threading.Event()
        threading.Thread(target=self._show_life, daemon=True).start()

    def request(self, request: Message) -> tuple[Message, Rows]:
        """Gives the answer or the order. A silence beyond the timeout is a ConnectionError."""
        heard = time.monotonic()
        with self._calling:
            while self._order is None:
                try:
                    # A new link first gets a word at once, in case it does not last either.
                    reply, rows = self._call(request if self._link else ALIVE)
                    if reply == ["answer"]:
                        return reply, rows
                    heard = time.monotonic()
                except OSError as error:
                    if time.monotonic() - heard > self._round.timeout_s:
                        raise ConnectionError(f"for {self._round.timeout_s:g} s: {error}") from None
                    time.sleep(RETRY_S)
            return self._order, None

    def close(self, last_word: Message | None = None) -> None:
        """The first host's script may be a little later than this one, so a last word waits for it."""
        self._closed.set()
        deadline = time.monotonic() + min(self._round.timeout_s, RELINK_S)
        with self._calling:
            while last_word and self._order is None and time.monotonic() < deadline:
                with suppress(OSError):
                    self._call(last_word)
                    break
                time.sleep(RETRY_S)
            self._hang_up()

    def _call(self, request: Message) -> tuple[Message, Rows]:
        try:
            if self._link is None:
                connection = socket.create_connection(
                    address_of(self._round.hosts[min(self._round.hosts)]), LINK_S
                )
                try:
                    self._link = HostLink(connection, self._round.secret, is_caller=True)
                except OSError:
                    connection.close()
                    raise
            self._link.send([self._index, self._round.name, request])
            reply, rows = self._link.receive()
        except BaseException:
            self._hang_up()
            raise
        if reply == DONE:
            self._is_confirmed = True
            self._hang_up()
        elif reply not in (ALIVE, ["answer"]):
            self._order = reply
            with suppress(OSError):
                self._call(DONE)
        return reply, rows

    def _hang_up(self) -> None:
        if self._link is not None:
            self._link.socket.close()
            self._link = None

    def _show_life(self) -> None:
        # The first host's script may be waiting for the first word.
        while not self._closed.wait(BEAT_S if self._link else RETRY_S):
            with self._calling, suppress(OSError):
                if self._order is None and not self._closed.is_set():
                    self._call(ALIVE)
        deadline = time.monotonic() + self._round.timeout_s
        while self._order and not self._is_confirmed and time.monotonic() < deadline:
            with self._calling, suppress(OSError):
                self._call(DONE)
            time.sleep(BEAT_S)
