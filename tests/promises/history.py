"""What a user saw and did, as events with wall times. Each machine appends to a file of its own."""

import collections
import json
import threading
from collections.abc import Iterable
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, TypeVar


@dataclass
class Event:
    """Something that happened between two Unix times."""

    machine: int
    begin: float
    end: float


@dataclass
class Start(Event):
    """`run` or `resume` was started."""

    arguments: list[str]

    def option(self, name: str) -> str | None:
        return self.arguments[self.arguments.index(name) + 1] if name in self.arguments else None


@dataclass
class Exit(Event):
    """The command that began at `begin` ended. A negative status is the signal that killed it."""

    status: int
    lingering: list[int]
    checkpoints: list[str]
    report: dict[str, Any] | None


@dataclass
class Line(Event):
    """A line on the command's standard error, read at most `late_s` after it came."""

    text: str
    late_s: float = 0.0


@dataclass
class Sample(Event):
    """The answer of `status --json`. `idle` means that none of the machine's processes existed.

    `written_step` is from the folder, a moment later: the last checkpoint that all its ranks have begun.
    """

    idle: bool
    written_step: int | None
    state: str
    done_step: int
    last_saved_step: int
    waiting_for: list[int]
    pids: list[int]
    evicted: list[int] = field(default_factory=list)
    witness_away: str | None = None


@dataclass
class Testimony(Event):
    """The last saved step that the run's witness named."""

    step: int


@dataclass
class Read(Event):
    """The output of `spikes`, or of `traces` for a `recorder`.

    `step` is the last step that it named, or None for a finished run.
    """

    step: int | None
    count: int
    sha256: str
    recorder: str | None = None


@dataclass
class Refusal(Event):
    """A command beside the run that exited with an error, or that should have."""

    command: str
    status: int
    message: str


@dataclass
class Listeners(Event):
    """The addresses on which the run's processes listened."""

    addresses: list[str]


@dataclass
class Silence(Event):
    """None of the machine's beacons reached `receiver`, or it was down and has `restarted`."""

    receiver: int
    restarted: bool


@dataclass
class Lags(Event):
    """For each sender, the least time from a beacon's stamp to its arrival here; infinite if none came."""

    seconds: list[float]


@dataclass
class Fault(Event):
    """A fault, in force from `begin` to `end` for certain. `machine` is the one whose clock was read, or -1.

    `machines` lists those that it hit as a whole, or one side of a cut. `ranks` lists single processes.
    """

    kind: str
    machines: list[int] = field(default_factory=list)
    ranks: list[int] = field(default_factory=list)


E = TypeVar("E", bound=Event)
EVENT_TYPES = {kind.__name__: kind for kind in Event.__subclasses__()}


class Log:
    """Appends events to a file, each in one write, so that a killed writer leaves whole lines."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()

    def add(self, event: Event) -> None:
        line = json.dumps({"event": type(event).__name__, **asdict(event)}) + "\n"
        with self._lock, self._path.open("ab", buffering=0) as file:
            file.write(line.encode())


class History:
    """The events of all machines, ordered by their beginning."""

    def __init__(self, events: Iterable[Event]) -> None:
        self.events = sorted(events, key=lambda event: event.begin)
        self._index: dict[tuple[type, int | None], list[Any]] = collections.defaultdict(list)
        for event in self.events:
            self._index[type(event), None].append(event)
            self._index[type(event), event.machine].append(event)

    @classmethod
    def load(cls, paths: Iterable[Path]) -> "History":
        # A file that was collected twice holds some lines twice.
        lines = dict.fromkeys(line for path in paths for line in path.read_text().splitlines())
        return cls(EVENT_TYPES[fields.pop("event")](**fields) for fields in map(json.loads, lines))

    def of(self, kind: type[E], machine: int | None = None) -> list[E]:
        return self._index[kind, machine]

    def within(self, kind: type[E], begin: float, end: float) -> list[E]:
        return [e for e in self.of(kind) if begin <= e.begin and e.end <= end]

    def faults(self, kinds: Iterable[str]) -> list[Fault]:
        wanted = set(kinds)
        return [fault for fault in self.of(Fault) if fault.kind in wanted]

    def machines(self) -> list[int]:
        return sorted({start.machine for start in self.of(Start)})

    def command_at(self, time: float) -> Start:
        """The latest command by then. All machines give the same options."""
        return [start for start in self.of(Start) if start.begin <= time][-1]
