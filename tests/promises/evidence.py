"""A history beside its reference, and what several checks need to read from them."""

import bisect
import functools
import itertools
import math
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from history import Event, Exit, Fault, History, Lags, Line, Read, Sample
from reference import Reference

DISK_FAULTS = ("empty_disk", "old_disk", "damaged_disk")
MACHINE_DOWN = ("crash", "power_loss", *DISK_FAULTS)
CUTS = ("cut", "one_way_cut")
BLOCKING = ("pause", *CUTS, *MACHINE_DOWN)
HARMLESS = ("garbage", "second_command", "stranger")
# What the beacons leave of the difference between two machines' clocks.
CLOCK_ERROR_S = 0.05

Violations = Iterator[tuple[Event | None, str]]


@dataclass
class Evidence:
    history: History
    reference: Reference

    @property
    def last_step(self) -> int:
        return int(self.reference.report["last_step"])

    @property
    def interval_steps(self) -> int:
        return int(self.reference.report["interval_steps"])

    def under_mpi(self, time: float) -> bool:
        return self.history.command_at(time).arguments[1] not in ("run", "resume")

    def timeout_s(self, time: float) -> float:
        return float(self.history.command_at(time).option("--timeout") or 300)

    def evict_after_s(self, time: float) -> float:
        return float((self.history.command_at(time).option("--evict-after") or "inf").replace("never", "inf"))

    def spares(self, time: float) -> int:
        return int(self.history.command_at(time).option("--spares") or 0)

    @functools.cached_property
    def moving_samples(self) -> list[Sample]:
        """Those of running machines that have moved since their last. One that is held up shows old news."""
        pairs = (p for m in self.history.machines() for p in itertools.pairwise(self.history.of(Sample, m)))
        moved = (b for a, b in pairs if b.state == "running" and b.done_step != a.done_step)
        return sorted(moved, key=lambda sample: sample.begin)

    def members_at(self, time: float) -> list[int]:
        """The machines that were last seen to work."""
        count = bisect.bisect(self.moving_samples, time, key=lambda sample: sample.begin)
        outside = self.moving_samples[count - 1].evicted if count else []
        return [machine for machine in self.history.machines() if machine not in outside]

    def finds_run_going(self, fault: Fault) -> bool:
        """Whether the fault struck a running simulation, and had it to itself."""
        others = [f for f in self.history.of(Fault) if f is not fault and f.kind not in HARMLESS]
        if any(f.begin <= fault.end and fault.begin <= f.end for f in others):
            return False
        since = max((f.end for f in others if f.end < fault.begin), default=-math.inf)
        before = {s.machine: s.state for s in self.history.within(Sample, since, fault.begin)}
        return all(before.get(machine) == "running" for machine in self.members_at(fault.begin))

    def checkpoint_steps(self, time: float) -> int | None:
        """The steps between checkpoints, if they are fixed."""
        every = self.history.command_at(time).option("--checkpoint-every") or "auto"
        if every in ("auto", "never"):
            return None
        steps = round(float(every) / self.reference.report["step_ms"])
        return math.ceil(steps / self.interval_steps) * self.interval_steps

    def ranks_of(self, machines: list[int], time: float) -> set[int]:
        """Ranks are dealt out in blocks, and the first machines get the extra ones. Only members count."""
        command = self.history.command_at(time)
        count = len(self.history.machines())
        share, extra = divmod(int(command.option("--processes") or command.option("-n") or count), count)
        owners = [machine for machine in self.members_at(time) for _ in range(share + (machine < extra))]
        return {rank for rank, machine in enumerate(owners) if machine in machines}

    def hit_ranks(self, fault: Fault) -> set[int]:
        return set(fault.ranks) | self.ranks_of(fault.machines, fault.begin)

    def evicted_at(self, time: float) -> set[int]:
        """An eviction is noted from a machine's silence until it has left."""
        evictions = self.history.faults(["eviction"])
        return {machine for e in evictions if e.begin <= time <= e.end for machine in e.machines}

    def last_words(self, ending: Exit) -> str:
        lines = self.history.within(Line, ending.begin, ending.end)
        return "\n".join([line.text for line in lines if line.machine == ending.machine][-5:])

    def saved_claims(self) -> list[tuple[float, int]]:
        """Each time at which a step had been reported as saved by any means, in order."""
        claims = [(sample.end, sample.last_saved_step) for sample in self.history.of(Sample)]
        claims += [(read.end, read.step) for read in self.history.of(Read) if read.step]
        for line in self.history.of(Line):
            if said := re.search(r"last saved is .*steps \d+-(\d+)", line.text):
                claims.append((line.end, int(said[1])))
        return sorted(claims)

    def saved_by(self) -> Callable[[float], int]:
        """Tells the highest step that had been reported as saved by a time."""
        claims = self.saved_claims()
        highest = [0, *itertools.accumulate((step for _, step in claims), max)]
        error_s = CLOCK_ERROR_S if self.history.of(Lags) else 0.0
        return lambda time: highest[bisect.bisect(claims, (time - error_s, math.inf))]

    def saves_between(self, begin: float, end: float) -> int:
        return len({sample.last_saved_step for sample in self.moving_samples if begin <= sample.begin <= end})

    def disk_was_hit(self, machine: int, begin: float, end: float) -> bool:
        faults = self.history.faults(DISK_FAULTS)
        return any(
            machine in fault.machines and begin <= fault.end and fault.begin <= end for fault in faults
        )
