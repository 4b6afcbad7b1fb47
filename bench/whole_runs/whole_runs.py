#!/usr/bin/env python3
"""Time whole runs of spikemux, in turns with other builds and an installed NEST, and check their answers.

Spikemux runs with its defaults: checkpoints on and every spike recorded. NEST runs at its best: compact
synapses, a sampled record, pinned threads and huge pages. Memory is the sum of all processes' peaks.
"""

import argparse
import functools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
TOP = HERE.parents[1]
MODELS = ["cortex_62k", "cortex_62k_stdp", "cortex_500k_fanout", "microcircuit"]
RATE_TOLERANCE = 0.15
FIGURES = {"real_time_factor": "Real-time factor", "build_s": "Build s", "memory_gb": "Memory GB"}


@dataclass(frozen=True)
class Layout:
    processes: int
    threads: int

    def __str__(self) -> str:
        return f"{self.processes}x{self.threads}"


@dataclass(frozen=True)
class Result:
    simulator: str
    layout: Layout
    real_time_factor: float
    build_s: float
    memory_gb: float
    rate_hz: float
    record_digest: str | None = None


def output_of(command: list[object], environment: dict[str, str] | None = None) -> str:
    words = [str(word) for word in command]
    done = subprocess.run(words, env=os.environ | (environment or {}), capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(f"{' '.join(words)} ended with status {done.returncode}:\n{done.stderr}")
    return done.stdout


def run_spikemux(
    args: argparse.Namespace, model: Path, layout: Layout, duration_ms: float, other: str | None = None
) -> Result:
    with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
        out = Path(scratch, "run")
        size = ["--processes", layout.processes, "--threads", layout.threads]
        output_of([other or args.spikemux, "run", model, "--out", out, "--duration", duration_ms, *size])
        report = json.loads((out / "report.json").read_text())
    rate_hz = report["spikes"] / report["neurons"] / (duration_ms / 1000)
    figures = report["real_time_factor"], report["build_s"], report["total_peak_rss_bytes"] / 1e9
    return Result(other or "spikemux", layout, *figures, rate_hz, report["record_digest"])


def run_nest(args: argparse.Namespace, model: Path, layout: Layout, duration_ms: float) -> Result:
    as_root = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
    mpirun = ["mpirun", "-np", layout.processes, "--bind-to", "none", "--oversubscribe", HERE / "pin_rank.sh"]
    options = ["--threads", layout.threads, "--duration", duration_ms, "--hpc-synapses", "--sample", 100]
    with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
        script = [args.nest_python, HERE / "run_in_nest.py", model, "--scratch", scratch]
        report = json.loads(output_of([*mpirun, *script, *options], as_root))
    figures = report["real_time_factor"], report["build_s"], report["peak_rss_bytes_all_processes"] / 1e9
    return Result("NEST", layout, *figures, report["mean_rate_hz"])


def has_nest(python: str) -> bool:
    probe = "import importlib.util; print(importlib.util.find_spec('nest') is not None)"
    return output_of([python, "-c", probe]).strip() == "True"


def measure(args: argparse.Namespace, model: Path) -> list[Result]:
    """The simulators take turns, since a machine's speed drifts."""
    duration_ms = args.duration or tomllib.loads(model.read_text())["simulation"]["duration_ms"]
    turns: list[tuple[int, Callable[..., Result], Layout]] = []
    for other in [None, *args.beside]:
        build = functools.partial(run_spikemux, other=other)
        turns += [(turn, build, layout) for turn, layout in enumerate(args.layouts)]
    turns += [(turn, run_nest, layout) for turn, layout in enumerate(args.nest_layouts)]
    turns.sort(key=lambda entry: entry[0])
    results = []
    for _, run, layout in turns * args.repeats:
        result = run(args, model, layout, duration_ms)
        print(f"{model.stem}, {result.simulator} at {layout}: {result.real_time_factor:.3g}", file=sys.stderr)
        results.append(result)
    return results


def wrong_answers(results: list[Result]) -> list[str]:
    ours = [result for result in results if result.simulator == "spikemux"]
    nest_rates = [result.rate_hz for result in results if result.simulator == "NEST"]
    problems = []
    if len({result.record_digest for result in ours}) > 1:
        problems.append("the records differ between layouts or repeats")
    if nest_rates:
        nest_hz = statistics.mean(nest_rates)
        if abs(ours[0].rate_hz - nest_hz) > RATE_TOLERANCE * nest_hz:
            problems.append(f"the mean rate is {ours[0].rate_hz:.2f} Hz, and NEST's is {nest_hz:.2f} Hz")
    return problems


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |")


def print_table(results: list[Result]) -> None:
    groups: dict[tuple[str, Layout], list[Result]] = {}
    for result in sorted(results, key=lambda result: result.simulator):
        groups.setdefault((result.simulator, result.layout), []).append(result)
    best_medians: dict[tuple[str, str], float] = {}
    print_row("Simulator", "Layout", *FIGURES.values(), "Hz")
    print_row(*["---"] * (len(FIGURES) + 3))
    for (simulator, layout), runs in groups.items():
        cells = []
        for figure in FIGURES:
            values = [getattr(run, figure) for run in runs]
            median = statistics.median(values)
            best_medians[simulator, figure] = min(median, best_medians.get((simulator, figure), median))
            cells.append(f"{min(values):.3g} / {median:.3g} / {max(values):.3g}")
        print_row(simulator, layout, *cells, f"{runs[0].rate_hz:.2f}")
    if any(simulator == "NEST" for simulator, _ in groups):
        ratios = [best_medians["NEST", figure] / best_medians["spikemux", figure] for figure in FIGURES]
        print_row("NEST ÷ spikemux", "each one's best median", *(f"**{ratio:.1f}**" for ratio in ratios), "")


def parse_layouts(text: str) -> list[Layout]:
    return [Layout(*map(int, item.split("x", 1))) for item in text.split(",") if item]


def default_layouts() -> list[Layout]:
    cores = len(os.sched_getaffinity(0))
    return [Layout(processes, cores // processes) for processes in sorted({1, min(4, cores), cores})]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("models", nargs="*", type=Path, default=[TOP / "models" / f"{name}.toml" for name in MODELS])
    add("--layouts", type=parse_layouts, default=default_layouts(), metavar="PxT,...")
    add("--nest-layouts", type=parse_layouts, metavar="PxT,...", help="default: the same; '' for no NEST")
    add("--repeats", type=int, default=3)
    add("--duration", type=float, metavar="MS", help="default: each model's own")
    add("--spikemux", default=TOP / "build/bin/spikemux", metavar="PROGRAM")
    add("--beside", action="append", default=[], metavar="PROGRAM", help="another build, which is only timed")
    add("--nest-python", default=sys.executable, metavar="PROGRAM", help="a Python that can import nest")
    add("--scratch", type=Path, default=Path("."), metavar="DIR", help="checkpoints go to its disk")
    add("--json", type=Path, metavar="FILE", help="also write every run's figures")
    args = parser.parse_args()
    if not args.layouts or args.repeats < 1:
        parser.error("there must be at least one layout and one repeat")
    if args.nest_layouts is None:
        args.nest_layouts = args.layouts
    if args.nest_layouts and not has_nest(args.nest_python):
        print(f"{args.nest_python} cannot import nest, so spikemux runs alone.", file=sys.stderr)
        args.nest_layouts = []
    return args


def main() -> int:
    args = parse_arguments()
    raw = {}
    problems = []
    for model in args.models:
        results = measure(args, model)
        print(f"\n{model.stem}: best / median / worst of {args.repeats}\n")
        print_table(results)
        sys.stdout.flush()
        problems += [f"{model.stem}: {problem}" for problem in wrong_answers(results)]
        raw[model.stem] = [asdict(result) for result in results]
        if args.json:
            args.json.write_text(json.dumps(raw, indent=2))
    rates = f", and mean rates are within {RATE_TOLERANCE:.0%} of NEST's" if args.nest_layouts else ""
    print("", *problems or [f"Each model's records are all equal{rates}."], sep="\n")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
