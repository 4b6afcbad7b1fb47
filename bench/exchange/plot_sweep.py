#!/usr/bin/env python3
"""Draws the CSV of `bench_exchange sweep` and `memory`, and prints how far auto is from the best setting."""

import argparse
import csv
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

Row = dict[str, str]
Network = tuple[str, ...]
DELIVERY = ("deliver_ns",)
INTERVAL = ("frames_ns", "deliver_ns")


@dataclass
class Point:
    """One network. Each setting has a row for each turn, and settings with the same tables share theirs."""

    turns: dict[str, list[Row]]

    def value(self, column: str) -> float:
        return float(self.turns["auto"][0][column])

    def memory(self, setting: str) -> float:
        return max(float(row["bytes"]) for row in self.turns[setting])

    def memory_share(self) -> float:
        return self.memory("auto") / self.memory("off")

    def time_over(self, setting: str, columns: tuple[str, ...] = DELIVERY) -> float:
        """Auto's time over the setting's: the median over the turns that they took side by side."""
        pairs = zip(self.turns["auto"], self.turns[setting], strict=True)
        return median(sum(float(a[c]) for c in columns) / sum(float(b[c]) for c in columns) for a, b in pairs)

    def regret(self, columns: tuple[str, ...] = DELIVERY) -> float:
        """Over the fastest setting that needs no more memory than off. 1 if that has auto's tables."""
        allowed = [setting for setting in self.turns if self.memory(setting) <= self.memory("off")]
        return max(self.time_over(setting, columns) for setting in allowed)


def read_points(path: Path) -> dict[Network, Point]:
    points: dict[Network, Point] = defaultdict(lambda: Point(defaultdict(list)))
    with path.open() as file:
        for row in csv.DictReader(file):
            point = points[row["threads"], row["types"], row["hubs"], row["fan_out"]]
            for setting in row["settings"].split("="):
                point.turns[setting].append(row)
    return dict(points)


def curves_of(points: dict[Network, Point], threads: int) -> dict[str, list[Point]]:
    curves: dict[str, list[Point]] = defaultdict(list)
    for point in points.values():
        types = int(point.value("types"))
        if point.value("threads") == threads:
            curves[f"{types} type{'s' * (types > 1)}{', hubs' * int(point.value('hubs'))}"].append(point)
    return curves


def draw(alone: dict[Network, Point], among_many: dict[Network, Point], output: Path) -> None:
    workers = {int(point.value("threads")): int(point.value("workers")) for point in alone.values()}
    figure, axes = plt.subplots(3, len(workers), figsize=(11, 8), sharex=True, sharey="row", squeeze=False)
    for (memory, time, regret), threads in zip(axes.T, workers, strict=True):
        lines: list[tuple[plt.Axes, dict[Network, Point], Callable[[Point], float], str]] = [
            (memory, alone, Point.memory_share, "o-"),
            (memory, among_many, Point.memory_share, ":"),
            (time, alone, lambda point: point.time_over("off"), "o-"),
            (time, alone, lambda point: point.time_over("off", INTERVAL), ":"),
            (regret, alone, Point.regret, "o-"),
            (regret, alone, lambda point: point.regret(INTERVAL), ":"),
        ]
        for panel, points, measure, style in lines:
            for index, (label, curve) in enumerate(curves_of(points, threads).items()):
                fan_outs, values = [p.value("fan_out") for p in curve], [measure(p) for p in curve]
                panel.semilogx(fan_outs, values, style, color=f"C{index}", label=label * (style == "o-"))
        memory.set_title(f"{threads} threads on {workers[threads]} workers")
        regret.set_xlabel("synapses per source and thread")
        for panel, limit in (memory, 1), (time, 1), (regret, 1.05):
            panel.axhline(limit, color="black", linewidth=0.8)
            panel.grid(alpha=0.3)
    axes[0][0].set_ylabel("memory, auto / off\n(dotted: among many processes)")
    axes[1][0].set_ylabel("delivery time, auto / off\n(dotted: with sending)")
    axes[2][0].set_ylabel("delivery time, auto / fastest setting\n(dotted: with sending)")
    axes[0][-1].legend()
    figure.tight_layout()
    figure.savefig(output, dpi=90)


def summarize(name: str, limit: float, values: dict[Network, float]) -> None:
    misses = {network: value for network, value in values.items() if value > limit}
    within = len(values) - len(misses)
    print(f"{name}: at most {limit} at {within} of {len(values)} points, at worst {max(values.values()):.2f}")
    for (threads, types, hubs, fan_out), value in misses.items():
        print(f"  {value:.2f} at {threads} threads, {types} types, fan-out {fan_out}{', hubs' * int(hubs)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sweep", type=Path)
    parser.add_argument("memory", type=Path)
    parser.add_argument("picture", type=Path)
    arguments = parser.parse_args()
    alone, among_many = read_points(arguments.sweep), read_points(arguments.memory)
    draw(alone, among_many, arguments.picture)
    summarize("memory over off's", 1, {key: point.memory_share() for key, point in alone.items()})
    summarize("the same among many processes", 1, {key: p.memory_share() for key, p in among_many.items()})
    summarize("delivery over off's", 1, {key: point.time_over("off") for key, point in alone.items()})
    summarize("the same with sending", 1, {key: p.time_over("off", INTERVAL) for key, p in alone.items()})
    summarize("delivery over the fastest setting's", 1.05, {key: p.regret() for key, p in alone.items()})
    summarize("the same with sending", 1.05, {key: point.regret(INTERVAL) for key, point in alone.items()})
    same = sum(point.regret() == 1 for point in alone.values())
    print(f"the fastest setting has auto's very tables at {same} of {len(alone)} points")


if __name__ == "__main__":
    main()
