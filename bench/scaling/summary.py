#!/usr/bin/env python3
"""Turn study.py's reports into a table and a plot."""

import argparse
import json
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator
from study import SETTINGS

PHASES = ["update", "deliver", "exchange", "wait", "wait_for_workers", "checkpoint"]
INTERVAL_S = 1.5e-3


@dataclass(frozen=True)
class Run:
    setting: str
    report: dict[str, Any]

    @property
    def machines(self) -> int:
        return int(self.report["layout"]["hosts"])

    def phase_ms(self, *phases: str) -> float:
        """In the mean process and interval."""
        return 1000 * sum(self.report["mean_phase_s"][phase] for phase in phases) / self.report["intervals"]

    def kb_sent(self) -> float:
        """By the mean machine, in an interval."""
        return float(self.report["bytes_sent"] / self.machines / self.report["intervals"] / 1e3)


def read_repeats(folder: Path) -> list[list[Run]]:
    """Each size's and setting's runs, fastest first."""
    groups: dict[tuple[int, int], list[Run]] = {}
    for file in folder.glob("*-*-*.json"):
        run = Run(file.stem.split("-")[1], json.loads(file.read_text()))
        groups.setdefault((run.machines, list(SETTINGS).index(run.setting)), []).append(run)
    return [sorted(groups[key], key=lambda run: run.report["simulate_s"]) for key in sorted(groups)]


def median_run(repeats: list[Run]) -> Run:
    return repeats[len(repeats) // 2]


def sizes_with_unequal_results(groups: list[list[Run]]) -> list[int]:
    digests: dict[int, set[tuple[str, str]]] = {}
    for run in (run for repeats in groups for run in repeats):
        digests.setdefault(run.machines, set()).add(
            (run.report["record_digest"], run.report["synaptic_events"])
        )
    return [machines for machines, found in digests.items() if len(found) > 1]


def print_table(rows: list[dict[str, object]]) -> None:
    lines: list[Any] = [rows[0], ["---"] * len(rows[0]), *(row.values() for row in rows)]
    for cells in lines:
        print(
            "| "
            + " | ".join(f"{cell:.4g}" if isinstance(cell, float) else str(cell) for cell in cells)
            + " |"
        )


def measured_row(repeats: list[Run]) -> dict[str, object]:
    run = median_run(repeats)
    report = run.report
    factors = [repeat.report["real_time_factor"] for repeat in repeats]
    return {
        "Machines": run.machines,
        "Setting": run.setting,
        "Real-time factor": f"{report['real_time_factor']:.3g}"
        + (f" ({factors[0]:.3g}-{factors[-1]:.3g})" if len(factors) > 1 else ""),
        **{f"{phase} ms": run.phase_ms(phase) for phase in PHASES},
        **{f"{quantile} ms": report["interval_ms"][quantile] for quantile in ("p50", "p99")},
        "Messages": report["messages_per_host_and_interval"],
        "kB sent": run.kb_sent(),
        "Peak MB": report["memory_bytes"]["peak_rss"] / 1e6,
        "Build s": report["build_s"],
        "Hz": report["spikes"] / report["neurons"] / (report["intervals"] * INTERVAL_S),
    }


def plot(runs: list[Run], file: Path) -> None:
    panels = {
        "Real-time factor": lambda run: run.report["real_time_factor"],
        "Exchange and waiting, ms per interval": lambda run: run.phase_ms("exchange", "wait"),
        "kB per machine and interval": lambda run: run.kb_sent(),
    }
    figure = Figure(figsize=(11, 3.6), layout="constrained")
    sizes = sorted({run.machines for run in runs})
    for axes, (title, value_of) in zip(figure.subplots(1, len(panels)), panels.items(), strict=True):
        for setting, marker in zip(SETTINGS, "s^o", strict=True):
            own = [run for run in runs if run.setting == setting]
            axes.loglog([run.machines for run in own], list(map(value_of, own)), marker=marker, label=setting)
        axes.set(title=title, xlabel="Machines", xticks=sizes, xticklabels=sizes)
        axes.set_xticks([], minor=True)
        axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
        axes.yaxis.set_minor_formatter("")
        axes.yaxis.set_major_formatter("{x:g}")
        axes.grid(alpha=0.3)
    figure.axes[0].legend()
    figure.savefig(file, dpi=130)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("reports", type=Path, metavar="DIR")
    add("--plot", type=Path, metavar="FILE", help="such as scaling.png")
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    groups = read_repeats(args.reports)
    if not groups:
        sys.exit(f"{args.reports} holds no reports of study.py")
    if unequal := sizes_with_unequal_results(groups):
        sys.exit(f"The runs on these numbers of machines differ in their results: {unequal}")
    print("Phases, messages and bytes are per interval; of repeats, the median run is shown.\n")
    print_table([measured_row(repeats) for repeats in groups])
    runs = [median_run(repeats) for repeats in groups if repeats[0].machines > 1]
    if args.plot:
        plot(runs, args.plot)


if __name__ == "__main__":
    main()
