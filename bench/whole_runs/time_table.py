#!/usr/bin/env python3
"""Prints where a run's time went: when half, 90% and all processes ended each phase, and why some were last.

Give it the first machine's folder of a run that had `--trace N`. The notes of watch_machine.py, one file for
each process in the order of the ranks, add what the machines themselves did.
"""

import argparse
import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

from watch_machine import CORE_STATES

PHASES = {
    "build_s": "Building",
    "start_s": "Connecting",
    "compute_s": "Computing, all intervals",
    "exchange_s": "Packing and sending, all intervals",
    "wait_s": "Waiting for other processes",
    "wait_for_workers_s": "Waiting for other workers",
    "checkpoint_s": "Held up by saving",
    "final_save_s": "The last save",
}


@dataclass
class Timeline:
    """One process's part of the trace, in milliseconds."""

    ready: dict[int, float] = field(default_factory=dict)  # by step: when it began to send
    served: dict[int, float] = field(default_factory=dict)  # and when it had all frames
    phases: list[tuple[str, float, float]] = field(default_factory=list)  # of worker 0


def read_trace(path: Path) -> list[Timeline]:
    """Line by line, since the trace of 256 processes can take a gigabyte."""
    timelines: dict[int, Timeline] = defaultdict(Timeline)
    with path.open() as lines:
        for line in lines:
            if not line.startswith('{"ph":"X"') or '"name":"frame"' in line:
                continue
            event = json.loads(line.rstrip(",\n"))
            timeline, step = timelines[event["pid"]], event["args"]["step"]
            begin, end = event["ts"] / 1000, (event["ts"] + event["dur"]) / 1000
            if " rank " in event["name"]:
                timeline.ready.setdefault(step, begin)
                timeline.served[step] = end
            else:
                timeline.phases.append((event["name"], begin, end))
    return [timelines[pid] for pid in sorted(timelines)]


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def marks(values: Sequence[float]) -> list[float]:
    return [quantile(values, share) for share in (0.5, 0.9, 1)]


def print_table(titles: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in [titles, ["---"] + ["---:"] * (len(titles) - 1), *rows]:
        print("|", " | ".join(f"{cell:.3g}" if isinstance(cell, float) else str(cell) for cell in row), "|")
    print()


def print_whole(report: dict[str, Any]) -> None:
    cores = report["layout"]["processes"] * report["layout"]["workers"]
    core_ns = report["simulate_s"] * cores * 1e9 / report["synaptic_events"]
    interval = report["interval_ms"]
    print(
        f"{report['neurons']:,} neurons on {cores} cores simulated for {report['simulate_s']:.3g} s: "
        f"a real-time factor of {report['real_time_factor']:.3g}, and {core_ns:.3g} core-ns an event. "
        f"An interval took {interval['p50']:.3g} ms in the median, "
        f"and {interval['p99']:.3g} at the 99th percentile.\n"
    )
    rows = [[title, *marks(report["by_rank"][key])] for key, title in PHASES.items()]
    print_table(["Seconds of each process", "Half", "90%", "Last"], rows)


def print_intervals(timelines: list[Timeline]) -> Counter[int]:
    """Returns how often each rank was last to send. An interval begins when half have the earlier spikes."""
    steps = sorted(set.intersection(*(set(timeline.ready) for timeline in timelines)))
    ready, served, last, spans = [], [], Counter[int](), []
    for before, step in pairwise(steps):
        origin = quantile((timeline.served[before] for timeline in timelines), 0.5)
        times = [timeline.ready[step] - origin for timeline in timelines]
        ready.append(marks(times))
        served.append(marks([timeline.served[step] - origin for timeline in timelines]))
        last[times.index(max(times))] += 1
        spans.append((origin, origin + ready[-1][1]))
    rows = [
        [title, *map(statistics.fmean, zip(*values, strict=True))]
        for title, values in [("Has computed, and begins to send", ready), ("Has all spikes", served)]
    ]
    print_table([f"Ms into an interval, mean of {len(spans)}", "Half", "90%", "Last"], rows)
    print_doings(timelines, spans)
    return last


def print_doings(timelines: list[Timeline], spans: list[tuple[float, float]]) -> None:
    spent: dict[str, float] = defaultdict(float)
    for timeline in timelines:
        for name, begin, end in timeline.phases:
            spent[name] += sum(min(end, to) - max(begin, at) for at, to in spans if at < end and begin < to)
    shares = ", ".join(f"{name} {time / sum(spent.values()):.0%}" for name, time in sorted(spent.items()))
    print(f"Until 90% had begun to send, the first workers spent their time so: {shares}.\n")


def use_of(notes: dict[str, Any]) -> dict[str, float]:
    first, last = notes["samples"][0], notes["samples"][-1]
    grown = {key: last[key] - first[key] for key in first}
    ticks = sum(grown[state] for state in CORE_STATES)
    return {
        "Cores in programs, %": 100 * (grown["user"] + grown["nice"]) / ticks,
        "Cores in the kernel, %": 100 * (grown["system"] + grown["irq"] + grown["softirq"]) / ticks,
        "Cores idle, %": 100 * grown["idle"] / ticks,
        "Cores waiting for a disk, %": 100 * grown["iowait"] / ticks,
        "Cores stolen by the host, %": 100 * grown["steal"] / ticks,
        "Written, GB": grown["written"] / 1e9,
        "Sent, GB": grown["sent"] / 1e9,
    }


def print_last(by_rank: dict[str, list[float]], last: Counter[int], machines: list[dict[str, Any]]) -> None:
    work = by_rank["deliveries"]
    cost = [seconds / max(count, 1) for seconds, count in zip(by_rank["compute_s"], work, strict=True)]
    titles = ["Rank", "Last in, %", "Deliveries over the median", "Time for one over the median"]
    rows = []
    for rank, count in last.most_common(8):
        row: list[object] = [rank, 100 * count / last.total()]
        row += [values[rank] / statistics.median(values) for values in (work, cost)]
        if machines:
            row += [use_of(machines[rank])["Cores stolen by the host, %"], machines[rank]["processor"]]
        rows.append(row)
    print_table(titles + (["Stolen, %", "Processor"] if machines else []), rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    parser.add_argument("notes", type=Path, nargs="*")
    options = parser.parse_args()
    report = json.loads((options.run / "report.json").read_text())
    machines = [json.loads(path.read_text()) for path in options.notes]
    if machines and len(machines) != report["layout"]["processes"]:
        parser.error("give one file of notes for each process, or none")
    print_whole(report)
    last = print_intervals(read_trace(options.run / "trace.json"))
    if machines:
        uses = [use_of(notes) for notes in machines]
        rows = [[title, *marks([use[title] for use in uses])] for title in uses[0]]
        print_table(["Each machine, whole command", "Half", "90%", "Most"], rows)
    print_last(report["by_rank"], last, machines)


if __name__ == "__main__":
    main()
