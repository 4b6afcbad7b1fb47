"""The machines that run a script together, and what their scripts say to each other.

Only the first host has a run's record, and reading the neurons' state or learned weights can take a run of
all hosts. So before each Simulate, and at the end, the scripts meet. Until all have come, the first host has
such runs made for whoever reads, and gives the answers. A single machine is the first, and meets nobody.
"""

import itertools
import json
import os
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import replace
from functools import cached_property
from pathlib import Path
from typing import Any, Protocol

from numpy.typing import NDArray

from ..errors import InputError, RunStopped, SpikemuxError
from ..model import Table
from ..program import as_options, call
from ..runs import Run
from .errors import unsupported
from .host_link import Message, Rows, address_of
from .round import FAILED, RELINK_S, Caller, Desk, Round, is_gone

START_PHASES = 3  # Each may wait out the timeout, so the hosts' runs give up that far apart.
END = ["end"]
AGAIN = ["again"]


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
        self._side: Desk | Caller | None = None  # Of the round that is open.
        self._rounds = 0
        self._voters = 0  # While runs fail to start: how many hosts were there before the first of those.
        self._process = os.getpid()
        self._provided: set[str] = set()  # Since the last meeting.
        self._denied: set[str] = set()  # What the script was not given, since this host was not the first.
        self._may_be_evicted = False  # From the order for a run, until the others have spoken after it.
        self._has_failed = False
        self._failed: set[int] = set()  # The others whose scripts have failed, as the first host knows.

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

    @property
    def can_evict(self) -> bool:
        return len(self._members) > 2 and self._evict_after_s is not None

    @property
    def members(self) -> list[int]:
        return list(self._members)

    @cached_property
    def _terms(self) -> Table:
        waits = {key: self._options.get(key) for key in ("timeout", "evict_after")}
        return dict(json.loads(call("terms", *as_options(waits))))

    @property
    def _timeout_s(self) -> float:
        return float(self._terms["timeout_s"])

    @property
    def _evict_after_s(self) -> float | None:
        return self._terms.get("evict_after_s")

    def may_have_lost_both_copies(self, earlier: list[int]) -> bool:
        """Of a part or of the record, as those hosts have saved them on their own disks."""
        lost = [at for at, index in enumerate(earlier) if index not in self._members]
        nearest = len(earlier) // 2 - max(1, len(earlier) // 8)
        return any(
            first == 0 or nearest <= second - first <= len(earlier) - nearest
            for first, second in itertools.combinations(lost, 2)
        )

    def rank(self) -> int:
        """A script that goes on after its run has failed must not take itself for the first unasked."""
        self.confirm_first()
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
        self._voters = 0
        if len(self._members) > 1:
            self._keep_only(self._not_evicted_in(run.folder))

    def _not_evicted_in(self, folder: Path) -> list[int]:
        """By a run that has stopped, as far as this host has heard."""
        evicted = _evicted_in(folder)
        return [index for at, index in enumerate(self.members) if at not in evicted]

    def start(self) -> None:
        """Opens a round, in which this host's script shows that it lives."""
        if self._side is not None or len(self._members) == 1:
            return
        own = self._next_round()
        self._side = Desk(own, self._failed) if self.is_first else Caller(own, self._index)

    def _next_round(self) -> Round:
        if self._index not in self._members or not self._options.get("secret_file"):
            raise InputError(f"--hosts needs a --secret-file, and a --host-index below {self._listed}")
        call("check-files", "--secret-file", self._options["secret_file"])
        try:
            secret = Path(self._options["secret_file"]).read_bytes().rstrip()
            address_of(self._members[min(self._members)])
        except (OSError, ValueError) as error:
            raise InputError(f"the options for several hosts cannot be used: {error}") from None
        return Round(self._rounds, self._members, secret, self._timeout_s)

    def ask(self, kind: str, name: str, service: Service) -> NDArray[Any]:
        if self.are_several and os.getpid() != self._process:
            raise unsupported("reading the state or weights in a forked process, with --hosts")
        while True:
            self.start()
            if isinstance(self._side, Caller):
                order, rows = self._request(self._side, ["ask", kind, name])
                if rows is not None:
                    return rows
                if order[0] != "provide":
                    raise RunStopped(f"the script on host {min(self._members)} has ended, and cannot answer")
                self._provide(order, service)
            elif kind in self._provided:
                return service.answer(kind, name)
            else:
                self._provide(self._order("provide", kind, self._gather(lambda _: False)), service)

    @contextmanager
    def meeting(self, occasion: Message, service: Service) -> Iterator[None]:
        """All scripts must name the same occasion. Within the block, the hosts' ports are free for runs."""
        while (order := self._order_for(occasion, service))[0] == "provide":
            self._provide(order, service)
        if order[1] != occasion:
            raise RunStopped(
                "the hosts' scripts have parted: not all have come to this Simulate, or to their end"
            )
        self._provided.clear()
        with self._carrying_out(order):
            yield

    def may_mend(self, error: SpikemuxError, folder: Path) -> bool:
        """Whether a run may have failed for a lost host. With any other error, this one leaves at once."""
        if isinstance(error, RunStopped) or not self.are_several:
            return isinstance(error, RunStopped)
        if self._terms["taken_folder"] in str(error):  # One may have set it up, and died before any agreed.
            return not any(folder.glob("record/*"))
        return self._terms["lost_origin"] in str(error)

    def regroup(self, folder: Path, is_final: Callable[[], bool]) -> bool:
        """Within a meeting, after a run has stopped. Whether those that have come may retry.

        The program evicts no host that has never joined the run, so the scripts must. The lowest one
        that answers leads. Two may do so in a cut cluster, but only one can have a majority of the voters.
        If all come, one was away for a while, or the run cannot start at all: so they retry only once.
        None joins a host that the run has evicted: those and a later one could outnumber the run's rest.
        """
        if not self.can_evict:
            return False
        before, is_first_failure = len(self._members), not self._voters
        own = replace(self._next_round(), timeout_s=START_PHASES * self._timeout_s)
        sign_of_life = Desk(replace(own, hosts={self._index: self._members[self._index]}))
        try:
            peers = self._not_evicted_in(folder)
            if self._index not in peers or is_final():
                return False
            self._voters = self._voters or before
            leader = self._lowest_that_answers(peers)
        finally:
            sign_of_life.close(AGAIN, [], 0)
        own = replace(own, hosts={index: host for index, host in own.hosts.items() if index >= leader})
        if leader != self._index:
            self._side = Caller(own, self._index)
            order = self._request(self._side, ["meet", AGAIN])[0]
        else:
            self._side = Desk(own, self._failed, barred=own.hosts.keys() - peers)
            self._side.call_the_silent()
            requests = self._gather(lambda _: False)
            order = self._order("go", _agreed(AGAIN, requests), requests)
        self._follow(order)
        self._has_failed = False
        return order[1] == AGAIN and (is_first_failure or len(self._members) < before)

    def _lowest_that_answers(self, peers: list[int]) -> int:
        deadline = time.monotonic() + START_PHASES * self._timeout_s
        for index, host in self._members.items():
            if index == self._index or (index in peers and not is_gone(host, self._silence_s)):
                return index
            self._has_failed = True
            if time.monotonic() > deadline:
                break
        raise RunStopped(f"no word from the script on host {min(self._members)}")

    def leave(self, has_failed: bool) -> None:
        """At the script's end. If it has failed, the others may still end well."""
        self._has_failed |= has_failed and self.is_first and self._index > 0
        side, self._side = self._side, None
        if isinstance(side, Desk):
            side.close(["go", END, self.members], self.members if has_failed else [], RELINK_S)
        elif side is not None:
            side.close(FAILED if has_failed and not self._has_failed else None)

    def confirm_first(self) -> None:
        """Before the first host acts as such. Its run may have finished while the others evicted it.

        They can do so only from its order to the end of that order's runs, so it may act until its next one.
        """
        if self._may_be_evicted and self.is_first and self.can_evict:
            self.start()
            assert isinstance(self._side, Desk)
            if not self._side.hears_all_but(len(self._members) // 2):
                raise RunStopped(f"no word from most hosts, which may have evicted host {self._index}")
        self._may_be_evicted = False

    def check_events(self) -> None:
        """On the first host. Whatever its script has made of none, as one of the others, is wrong."""
        if "events" in self._denied:
            self.check_results()

    def check_results(self) -> None:
        if self.is_first and self._denied:
            raise RunStopped(
                f"host {self._index} has taken the place of an evicted first host, but its script had "
                f"already read its {' and '.join(sorted(self._denied))} as one of the others"
            )

    def _order_for(self, occasion: Message, service: Service) -> Message:
        """The first host answers questions until all have come, or one needs a run."""
        self.start()
        if isinstance(self._side, Caller):
            return self._request(self._side, ["meet", occasion])[0]
        while True:
            requests = self._gather(lambda request: request[0] == "ask")
            question = next((each for each in requests.values() if each[0] == "ask"), None)
            if question is None or self._side is None:
                return self._order("go", _agreed(occasion, requests), requests)
            if question[1] not in self._provided:
                return self._order("provide", question[1], self._gather(lambda _: False))
            self._side.answer(question, service.answer(question[1], question[2]))

    def _gather(self, is_urgent: Callable[[Message], bool]) -> dict[int, Message]:
        if not isinstance(self._side, Desk):
            return {}
        # The scripts may start as far apart as a run's commands.
        silence_s = self._silence_s if self._rounds > 0 else self._timeout_s
        return self._side.gather(silence_s, is_urgent, self._is_majority)

    @property
    def _silence_s(self) -> float:
        return self._evict_after_s or self._timeout_s

    def _is_majority(self, others: Collection[int]) -> bool:
        return 2 * (1 + len(others)) > (self._voters or len(self._members))

    def _order(self, verb: str, subject: Any, requests: dict[int, Message]) -> Message:
        """Ends the round on the first host. With --evict-after, a majority goes on without the missing."""
        missing = [index for index in self._members if index != self._index and index not in requests]
        if subject == END:  # One that is late can still end well.
            missing = []
        if missing and not (self._evict_after_s and self._is_majority(requests)):
            if isinstance(self._side, Desk) and self._side.failed:
                raise RunStopped(f"the script on host {min(self._side.failed)} has failed")
            raise RunStopped(f"no word from the script on host {', '.join(map(str, missing))}")
        left = [index for index in self._members if index not in missing]
        order = [verb, subject, left]
        side, self._side = self._side, None
        if isinstance(side, Desk):
            patience_s = RELINK_S if subject in (END, None) else self._timeout_s
            side.close(order, left[1:], patience_s, self._is_majority, self._silence_s)
            self._failed = side.failed
        return order

    def _request(self, caller: Caller, request: Message) -> tuple[Message, Rows]:
        try:
            reply, rows = caller.request(request)
        except ConnectionError as error:
            self._has_failed = True
            raise RunStopped(f"no word from the script on host {min(self._members)} {error}") from None
        if rows is None:
            self._side = None
            caller.close()
        return reply, rows

    def _provide(self, order: Message, service: Service) -> None:
        with self._carrying_out(order):
            service.provide(order[1])
        self._provided.add(order[1])

    @contextmanager
    def _carrying_out(self, order: Message) -> Iterator[None]:
        has_runs = order[1] != END  # An end needs no majority, so it neither raises nor settles a doubt.
        self._may_be_evicted |= has_runs
        self._follow(order)
        yield
        self.start()
        if has_runs:
            self.confirm_first()

    def _follow(self, order: Message) -> None:
        self._rounds += 1
        if self._index not in order[2]:
            raise RunStopped(f"host {self._index} came too late, and was evicted")
        self._keep_only(order[2])

    def _keep_only(self, indices: list[int]) -> None:
        if len(indices) < len(self._members):  # The answers may have gone with them.
            self._provided.clear()
        self._members = {index: self._members[index] for index in indices}


def _evicted_in(folder: Path) -> list[int]:
    try:
        return list(json.loads(call("status", folder, "--json")).get("evicted", []))
    except InputError:  # It holds no run.
        return []


def _agreed(occasion: Message, requests: dict[int, Message]) -> Message | None:
    return occasion if all(each[1] == occasion for each in requests.values()) else None
