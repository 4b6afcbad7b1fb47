"""The machines that run a script together, and what their scripts say to each other.

Only the first host has a run's record, and reading the neurons' state or learned weights can take a run of
all hosts. So before each Simulate, and at the end, the scripts meet. Until all have come, the first host has
such runs made for whoever reads, and gives the answers. A single machine is the first, and meets nobody.
"""

import json
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Protocol

from numpy.typing import NDArray

from ..errors import InputError, RunStopped
from ..model import Table
from ..runs import Run
from .crew import Crew
from .host_link import Message, Rows, address_of

DEFAULT_TIMEOUT_S = 300.0
END = ["end"]


class Service(Protocol):
    def provide(self, kind: str) -> None:
        """All hosts call it, before the first answers a question of this kind."""

    def answer(self, kind: str, name: str) -> NDArray[Any]: ...


class Hosts:
    def __init__(self, options: Mapping[str, Any]) -> None:
        self._options = dict(options)
        listed = options.get("hosts") or ""
        self._members = dict(enumerate(listed.split(",")))  # By their index in the script's list.
        self._listed = len(self._members)
        self._index = int(options.get("host_index") or 0) if listed else 0
        self._crew: Crew | None = None
        self._provided: set[str] = set()  # Since the last meeting.
        self._denied: set[str] = set()  # What the script was not given, since this host was not the first.
        self._has_failed = False

    @property
    def are_several(self) -> bool:
        return self._listed > 1

    @property
    def is_first(self) -> bool:
        return self._index == min(self._members)

    @property
    def may_hold_lost_results(self) -> bool:
        """Whether the first host has gone, and its results may be nowhere but in this host's runs."""
        return self._has_failed or (self.is_first and bool(self._denied))

    def rank(self) -> int:
        self.note_reading("rank")
        return 0 if self.is_first else self._index

    def note_reading(self, what: str) -> None:
        if not self.is_first:
            self._denied.add(what)

    def run_options(self) -> Table:
        """Each machine that is left keeps its number of processes."""
        if len(self._members) == self._listed:
            return self._options
        each, extra = divmod(int(self._options.get("processes") or self._listed), self._listed)
        return self._options | {
            "hosts": ",".join(self._members.values()),
            "host_index": list(self._members).index(self._index),
            "processes": sum(each + (index < extra) for index in self._members),
        }

    def note_run(self, run: Run) -> None:
        """It may have evicted some."""
        if len(self._members) > 1:
            indices = list(self._members)
            history = json.loads((run.folder / f"generation-{indices.index(self._index)}.json").read_bytes())
            self._keep_only([indices[at] for at in history["ran"]["hosts"]])

    def ask(self, kind: str, name: str, service: Service) -> NDArray[Any]:
        with self._talking():
            rows = None
            while rows is None:
                rows = (
                    self._answer(kind, name, service)
                    if self.is_first
                    else self._request(["ask", kind, name], service)[1]
                )
            return rows

    def meet(self, occasion: Message, service: Service) -> None:
        """All scripts must name the same occasion."""
        with self._talking():
            reply = None
            while reply is None and len(self._members) > 1:
                reply = (
                    self._wait_for_all(occasion, service)
                    if self.is_first
                    else self._request(["meet", occasion], service)[0]
                )
            if reply is not None:
                if reply[1] != occasion:
                    raise RunStopped(
                        "the hosts' scripts have parted: not all have come to this Simulate, or to their end"
                    )
                self._keep_only(reply[2])
        self._provided.clear()

    def leave(self) -> None:
        """For a script that fails. The others may still end well."""
        if self._crew is not None:
            if self.is_first:
                self._crew.tell_all(["go", END, list(self._members)])
            self._crew.close()

    def check_events(self) -> None:
        """On the first host. Whatever its script has made of none, as one of the others, is wrong."""
        if "events" in self._denied:
            self._linked()  # So that the others hear of its end.
            self.check_results()

    def check_results(self) -> None:
        if self.is_first and self._denied:
            raise RunStopped(
                f"host {self._index} has taken the place of an evicted first host, but its script had "
                f"already read its {' and '.join(sorted(self._denied))} as one of the others"
            )

    @contextmanager
    def _talking(self) -> Iterator[None]:
        """A talk that breaks off cannot go on. The others notice that at once."""
        try:
            yield
        except BaseException:
            if self._crew is not None:
                self._crew.close()
            raise

    def _linked(self) -> Crew:
        if self._crew is None:
            if self._index not in self._members or not self._options.get("secret_file"):
                raise InputError(f"--hosts needs a --secret-file, and a --host-index below {self._listed}")
            try:
                secret = Path(self._options["secret_file"]).read_bytes().rstrip()
                timeout_s = float(self._options.get("timeout") or DEFAULT_TIMEOUT_S)
                address_of(self._members[min(self._members)])
            except (OSError, ValueError) as error:
                raise InputError(f"--hosts, --secret-file or --timeout cannot be used: {error}") from None
            self._crew = Crew(self._members, self._index, secret, timeout_s)
        return self._crew

    def _keep_only(self, indices: list[int]) -> None:
        first = min(self._members)
        self._members = {index: self._members[index] for index in indices}
        if self._crew is not None and first not in self._members:
            self._crew.close()
            self._crew = None
        for index in self._crew.links.keys() - self._members.keys() if self._crew else ():
            self._linked().drop(index)

    def _request(self, message: Message, service: Service) -> tuple[Message | None, Rows]:
        """Gives nothing if another host has become the first meanwhile."""
        first = min(self._members)
        try:
            if (link := self._linked().links.get(first)) is None:
                raise ConnectionError("an earlier call broke off")
            with suppress(ConnectionError):  # The first host may have left its last word.
                link.send(message)
            while first in self._members:
                reply, rows = link.receive()
                if reply[0] == "provide":
                    self._provided.add(reply[1])
                    service.provide(reply[1])
                elif reply[0] == "go" and message[0] != "meet":
                    raise RunStopped(f"the script on host {first} has ended, and cannot answer")
                elif reply[0] != "alive":
                    return reply, rows
        except ConnectionError as error:
            self._has_failed = True
            raise RunStopped(f"no word from the script on host {first}: {error}") from None
        return None, None

    def _answer(self, kind: str, name: str, service: Service) -> NDArray[Any]:
        if kind not in self._provided:
            if len(self._members) > 1:
                self._linked().tell_all(["provide", kind])
            service.provide(kind)
            self._provided.add(kind)
        return service.answer(kind, name)

    def _wait_for_all(self, occasion: Message, service: Service) -> Message:
        crew, occasions = self._linked(), {self._index: occasion}
        since = time.monotonic()
        for index, link in list(crew.links.items()):
            with suppress(ConnectionError):
                while index in crew.links and index not in occasions:
                    message = crew.receive_from(index, since)
                    if message[0] == "meet":
                        occasions[index] = message[1]
                    else:
                        link.send(["answer"], self._answer(message[1], message[2], service))
                        since = time.monotonic()
        present = [index for index in self._members if index in occasions or occasion == END]
        may_evict = self._options.get("evict_after") not in (None, "never")
        if len(present) < len(self._members) and not (may_evict and 2 * len(present) > len(self._members)):
            missing = ", ".join(str(index) for index in self._members if index not in present)
            raise RunStopped(f"no word from the script on host {missing}")
        reply = ["go", occasion if all(each == occasion for each in occasions.values()) else None, present]
        crew.tell_all(reply)
        return reply
