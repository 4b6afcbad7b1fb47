"""Puts the histories of separate machines on one clock, and takes the faults' edges from the beacons."""

import bisect
import math
import statistics
from collections.abc import Iterator
from dataclasses import replace

from evidence import MACHINE_DOWN
from history import Event, Fault, History, Lags, Silence


class Clock:
    """How far one machine's clock is ahead of the median machine's, if lags are the same both ways."""

    def __init__(self, history: History, machine: int) -> None:
        self._points = []
        for own in history.of(Lags, machine):
            leads = [0.0]
            for peer, lag in enumerate(own.seconds):
                theirs = min(history.of(Lags, peer), key=lambda lags: abs(lags.end - own.end), default=None)
                if theirs and math.isfinite(lead := (lag - theirs.seconds[machine]) / 2):
                    leads.append(lead)
            if len(leads) == len(own.seconds):
                self._points.append((own.end, statistics.median(leads)))

    def true_time(self, time: float) -> float:
        after = bisect.bisect(self._points, (time, math.inf))
        near = self._points[max(after - 1, 0) : after + 1] or [(time, 0.0)]
        (t0, lead0), (t1, lead1) = near[0], near[-1]
        return time - lead0 - ((lead1 - lead0) * (time - t0) / (t1 - t0) if t1 > t0 else 0)


def on_one_clock(history: History) -> History:
    clocks = {machine: Clock(history, machine) for machine in {event.machine for event in history.events}}

    def moved(event: Event) -> Event:
        clock = clocks[event.machine]
        return replace(event, begin=clock.true_time(event.begin), end=clock.true_time(event.end))

    return History(map(moved, history.events))


def _overlapping(silences: list[Silence]) -> Iterator[list[Silence]]:
    group: list[Silence] = []
    for silence in silences:
        if group and silence.begin > max(other.end for other in group):
            yield group
            group = []
        group.append(silence)
    if group:
        yield group


def _cut(silences: list[Silence], machines: list[int]) -> Fault:
    """It counts from the first link's last beacon, until the last moment at which all its links were down."""
    links = {(silence.machine, silence.receiver) for silence in silences}
    sender = silences[0].machine
    side = [machine for machine in machines if (sender, machine) not in links]
    forth = {(a, b) for a in side for b in machines if b not in side}
    back = {(b, a) for a, b in forth}
    kind = "one_way_cut" if links == forth else "cut" if links == forth | back else "lossy_links"
    return Fault(-1, silences[0].begin, min(silence.end for silence in silences), kind, side)


def _since_going_down(fault: Fault, restarts: list[Silence]) -> Fault:
    """A machine notes such a fault when it comes back. The others know when they last heard it."""
    heard = [s.begin for s in restarts if [s.machine] == fault.machines and s.begin <= fault.end <= s.end]
    return replace(fault, begin=max(heard)) if heard and fault.kind in MACHINE_DOWN else fault


def witnessed(history: History) -> History:
    """A history without beacons stays as it is."""
    history = on_one_clock(history)
    restarts = [silence for silence in history.of(Silence) if silence.restarted]
    gaps = [silence for silence in history.of(Silence) if not silence.restarted]
    events = [_since_going_down(e, restarts) if isinstance(e, Fault) else e for e in history.events]
    return History([*events, *(_cut(group, history.machines()) for group in _overlapping(gaps))])
