#!/usr/bin/env python3
"""Draws the CSV of `bench_exchange sweep`, and prints how far the heuristic is from the best fixed choice."""

import argparse
import csv
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import matplotlib.pyplot as plt

Row = dict[str, str]
MANY_PROCESSES = 256
SENDER_INDEX_BYTES = 8


@dataclass
class Point:
    """One network, in every setting."""

    rows: dict[tuple[str, str], Row]

    def value(self, column: str) -> float:
        return float(self.rows["auto", "auto"][column])

    def memory(self, compression: str, sharing: str = "auto") -> float:
        row = self.rows[compression, sharing]
        return float(row["table_bytes"]) + float(row["buffer_bytes"])

    def time(self, compression: str, sharing: str = "auto") -> float:
        """At the receiver. Sending is left out: one process does all of it here, which would flatter auto."""
        return float(self.rows[compression, sharing]["deliver_ns"])

    def memory_share(self, processes: int = 1) -> float:
        """Of off's, whose index of its own sources shrinks when they are spread over more processes."""
        spread_bytes = SENDER_INDEX_BYTES * self.value("sources") * (1 - 1 / processes)
        return self.memory("auto") / (self.memory("off") - spread_bytes)

    def regret(self) -> float:
        """The time of auto's choice, over that of the best setting that needs no more memory than off."""
        chosen = self.time("auto", self.rows["auto", "auto"]["shared_by"])
        fixed = [("auto", "target"), ("auto", "source"), ("off", "auto")]
        return chosen / min(self.time(*each) for each in fixed if self.memory(*each) <= self.memory("off"))

    def noise(self) -> float:
        """Between two runs of the very same tables."""
        times = self.time("auto"), self.time("auto", self.rows["auto", "auto"]["shared_by"])
        return max(times) / min(times)


def read_points(path: Path) -> list[Point]:
    groups: dict[tuple[str, ...], dict[tuple[str, str], Row]] = defaultdict(dict)
    with path.open() as file:
        for row in csv.DictReader(file):
            network = row["threads"], row["types"], row["hubs"], row["fan_out"]
            groups[network][row["compression"], row["sharing"]] = row
    return [Point(rows) for rows in groups.values()]


def draw(points: list[Point], output: Path) -> None:
    thread_counts = sorted({int(point.value("threads")) for point in points})
    figure, axes = plt.subplots(3, len(thread_counts), figsize=(11, 8), sharex=True, sharey="row")
    for (memory, time, regret), threads in zip(axes.T, thread_counts, strict=True):
        curves: dict[str, list[Point]] = defaultdict(list)
        for point in points:
            types = int(point.value("types"))
            label = f"{types} type{'s' * (types > 1)}{', hubs' * int(point.value('hubs'))}"
            if point.value("threads") == threads:
                curves[label].append(point)
        for index, (label, curve) in enumerate(curves.items()):
            fan_outs, color = [point.value("fan_out") for point in curve], f"C{index}"
            memory.loglog(fan_outs, [p.memory_share() for p in curve], "o-", color=color, label=label)
            memory.loglog(fan_outs, [p.memory_share(MANY_PROCESSES) for p in curve], ":", color=color)
            time.loglog(fan_outs, [p.time("auto") / p.time("off") for p in curve], "o-", color=color)
            regret.semilogx(fan_outs, [p.regret() for p in curve], "o-", color=color)
            workers = curve[0].value("workers")
        memory.set_title(f"{threads} threads on {workers:.0f} workers")
        regret.set_xlabel("synapses per source and thread")
        for panel, limit in (memory, 1), (time, 1), (regret, 1.05):
            panel.axhline(limit, color="black", linewidth=0.8)
            panel.grid(alpha=0.3)
    axes[0][0].set_ylabel(f"memory, auto / off\n(dotted: as on {MANY_PROCESSES} processes)")
    axes[1][0].set_ylabel("delivery time, auto / off")
    axes[2][0].set_ylabel("time, auto's choice / best choice")
    axes[0][0].legend()
    figure.tight_layout()
    figure.savefig(output, dpi=90)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sweep", type=Path)
    parser.add_argument("picture", type=Path)
    arguments = parser.parse_args()
    points = read_points(arguments.sweep)
    draw(points, arguments.picture)
    for name, limit, values in (
        ("memory over off's", 1, [point.memory_share() for point in points]),
        (f"the same as on {MANY_PROCESSES} processes", 1, [p.memory_share(MANY_PROCESSES) for p in points]),
        ("time over the best choice's", 1.05, [point.regret() for point in points]),
        ("time over a rerun of the same tables", 1.05, [point.noise() for point in points]),
    ):
        within = sum(value <= limit for value in values)
        print(f"{name}: at most {limit} at {within} of {len(values)} points, at worst {max(values):.2f}")


if __name__ == "__main__":
    main()
