#!/usr/bin/env python3
"""Turn study.py's reports into a table, a plot, a fitted cost model, and a prediction."""

import argparse
import json
import math
import statistics
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import cost_model
import stand_in
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator
from study import SETTINGS

PHASES = ["update", "deliver", "exchange", "wait", "checkpoint"]
INTERVAL_S = 1.5e-3
LEAST_RUNS_TO_FIT = 6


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

    def measurement(self) -> cost_model.Measurement:
        report = self.report
        processes, intervals = report["layout"]["processes"], report["intervals"]
        load = cost_model.Load(
            machines=self.machines,
            workers=report["layout"]["workers"],
            neurons=report["neurons"] / processes,
            deliveries=report["synaptic_events"] / processes / intervals,
            entries=report["entries_sent"] / processes / intervals,
            rounds=cost_model.rounds_of(self.setting, self.machines),
            messages=report["messages_per_host_and_interval"],
            bytes=report["bytes_sent"] / self.machines / intervals,
        )
        return cost_model.Measurement(
            load, self.phase_ms("update", "deliver") / 1000, report["simulate_s"] / intervals
        )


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
    report, load = run.report, run.measurement().load
    factors = [repeat.report["real_time_factor"] for repeat in repeats]
    return {
        "Machines": run.machines,
        "Setting": run.setting,
        "Real-time factor": f"{report['real_time_factor']:.3g}"
        + (f" ({factors[0]:.3g}-{factors[-1]:.3g})" if len(factors) > 1 else ""),
        **{f"{phase} ms": run.phase_ms(phase) for phase in PHASES},
        **{f"{quantile} ms": report["interval_ms"][quantile] for quantile in ("p50", "p99")},
        "Messages": load.messages,
        "kB sent": load.bytes / 1e3,
        "Peak MB": report["memory_bytes"]["peak_rss"] / 1e6,
        "Build s": report["build_s"],
        "Hz": report["spikes"] / report["neurons"] / (report["intervals"] * INTERVAL_S),
    }


def plot(runs: list[Run], file: Path) -> None:
    panels = {
        "Real-time factor": lambda run: run.report["real_time_factor"],
        "Exchange and waiting, ms per interval": lambda run: run.phase_ms("exchange", "wait"),
        "kB per machine and interval": lambda run: run.measurement().load.bytes / 1e3,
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


def predicted_load(largest: Run, args: argparse.Namespace) -> cost_model.Load:
    """The full model's load. Messages and bytes are scaled up from the setting's largest run."""
    machines, setting = args.predict_machines, largest.setting
    measured = largest.measurement().load
    spikes = machines * stand_in.NEURONS_PER_PROCESS * args.rate * INTERVAL_S
    parts = args.predict_cores if setting == "off" else 1  # of a process, each with an entry of its own
    entries = spikes * parts * -math.expm1(-stand_in.FULL_INDEGREE / machines / parts)
    rounds = cost_model.rounds_of(setting, machines)
    remote_entries = measured.entries * (1 - 1 / largest.machines)
    bytes_per_entry = measured.bytes / remote_entries
    return cost_model.Load(
        machines=machines,
        workers=args.predict_cores * args.efficiency,
        neurons=stand_in.NEURONS_PER_PROCESS,
        deliveries=spikes * stand_in.FULL_INDEGREE / machines,
        entries=entries,
        rounds=rounds,
        messages=rounds * (cost_model.ROUTING_RADIX - 1) if setting == "routed" else machines - 1,
        bytes=entries * (1 - 1 / machines) * bytes_per_entry,
    )


def fit_and_print(runs: list[Run]) -> cost_model.CostModel:
    measurements = [run.measurement() for run in runs]
    model = cost_model.fit(measurements)
    errors = [abs(error) for error in cost_model.held_out_errors(measurements)]
    costs = [
        f"{seconds * 1e9:.4g} ns per {name}" for name, seconds in model.seconds_per.items() if name != "lag"
    ]
    lag = model.seconds_per["lag"]
    print(f"\nAn interval costs {', '.join(costs)}.")
    print(f"Waiting for the slowest machine adds {lag:.3f} x sqrt(2 ln machines) x the computing time.")
    mean, worst = statistics.mean(errors), max(errors)
    print(f"Each run, predicted from the others, is off by {mean:.0%} on average and {worst:.0%} at most.")
    return model


def print_prediction(model: cost_model.CostModel, runs: list[Run], args: argparse.Namespace) -> None:
    print(
        f"\nA PREDICTION, not a measurement, for {args.predict_machines} machines of {args.predict_cores} "
        f"cores at {args.rate:g} Hz.\nIt assumes {args.efficiency:.0%} parallel efficiency, "
        f"{args.latency_us:g} us per round, {args.message_us:g} us per message "
        f"and {args.bandwidth_gbit:g} Gbit/s.\n"
    )
    model = model.on_network(args.latency_us / 1e6, args.message_us / 1e6, args.bandwidth_gbit * 1e9 / 8)
    rows: list[dict[str, object]] = []
    for setting, largest in {run.setting: run for run in runs}.items():
        load = predicted_load(largest, args)
        computing_s, interval_s = model.computing_s(load), model.interval_s(load)
        rows.append(
            {
                "Setting": setting,
                "Computing ms": 1000 * computing_s,
                "The rest ms": 1000 * (interval_s - computing_s),
                "Real-time factor": interval_s / INTERVAL_S,
            }
        )
    print_table(rows)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("reports", type=Path, metavar="DIR")
    add("--plot", type=Path, metavar="FILE", help="such as scaling.png")
    add("--predict-machines", type=stand_in.positive, default=256, metavar="N", help="one process on each")
    add("--predict-cores", type=stand_in.positive, default=48, metavar="N", help="of each machine")
    add("--rate", type=float, default=5, metavar="HZ", help="the neurons' mean rate")
    add(
        "--efficiency",
        type=float,
        default=0.5,
        help="of a machine's cores together, against the measured ones",
    )
    add("--latency-us", type=float, default=2, help="of one round")
    add("--message-us", type=float, default=1, help="what sending and receiving a message costs a machine")
    add("--bandwidth-gbit", type=float, default=100, help="of one machine")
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
    if len(runs) < LEAST_RUNS_TO_FIT:
        print(f"\nA cost model needs at least {LEAST_RUNS_TO_FIT} sizes and settings on several machines.")
    else:
        print_prediction(fit_and_print(runs), runs, args)


if __name__ == "__main__":
    main()
