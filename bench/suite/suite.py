#!/usr/bin/env python3
"""Times varied models beside another commit, in turns, compares the records, and prints each ratio.

The last column is the time over that of a simple cost model. A model far above 1 has met a cliff.
"""

import argparse
import json
import math
import os
import re
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from model_text import ModelText
from shapes import SUITE, Shape, drawn

TOP = Path(__file__).resolve().parents[2]
# Core-ns on 32 busy cores of a Zen 5, where nothing is in the way.
EVENT_NS = {"static": 3.0, "tsodyks": 4.0, "stdp": 8.0}
STEP_NS = {"iaf_cond_exp": 4.0, "iaf_psc_exp": 1.2, "iaf_psc_alpha": 1.2, "iaf_psc_delta": 1.2}
INTERVAL_NS = 15_000

Report = dict[str, Any]


def expected_core_s(model: ModelText, events: float, steps: int, cores: int) -> float:
    shape, plastic = model.shape, model.plastic_share()
    event_ns = plastic * EVENT_NS[shape.plasticity] + (1 - plastic) * EVENT_NS["static"]
    step_ns = shape.neurons * STEP_NS[shape.neuron_model] + cores * INTERVAL_NS / (10 * shape.delays_ms[0])
    return (events * event_ns + steps * step_ns) / 1e9


def duration_ms_for(model: ModelText, core_s: float) -> int:
    """It follows from the shape alone, so that a model is the same on every machine."""
    shape = model.shape
    rate_hz = statistics.mean(model.rate_of(area) for area in range(shape.areas))
    each_second = expected_core_s(model, shape.neurons * shape.indegree * rate_hz, 10_000, 32)
    return 30 * min(max(round(core_s / each_second / 0.03), 5), 200)


def program_of(name: str) -> Path:
    """A program's path, or a commit, which is built once in build-beside/."""
    if Path(name).is_file():
        return Path(name).resolve()
    commit = subprocess.check_output(["git", "-C", TOP, "rev-parse", "--short", name], text=True).strip()
    folder = TOP / "build-beside" / commit
    if not (folder / "build/bin/spikemux").exists():
        folder.mkdir(parents=True, exist_ok=True)
        archive = subprocess.check_output(["git", "-C", TOP, "archive", commit])
        subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
        for words in (["-S", ".", "-B", "build"], ["--build", "build", "--parallel", str(os.cpu_count())]):
            subprocess.run(["cmake", *words], cwd=folder, stdout=sys.stderr, check=True)
    return folder / "build/bin/spikemux"


def run(program: Path, model_file: Path, layout: str) -> Report:
    sizes = zip(["--processes", "--threads"], layout.split("x"), strict=True) if layout != "default" else []
    with tempfile.TemporaryDirectory(dir=model_file.parent) as scratch:
        out = Path(scratch, "run")
        words = [
            str(program),
            "run",
            str(model_file),
            "--out",
            str(out),
            *(w for pair in sizes for w in pair),
        ]
        done = subprocess.run(words, capture_output=True, text=True)
        if done.returncode != 0:
            sys.exit(f"{' '.join(words)} ended with status {done.returncode}:\n{done.stderr}")
        return json.loads((out / "report.json").read_text())


@dataclass(frozen=True)
class Timing:
    reports: list[Report]

    def median(self, key: str = "real_time_factor") -> float:
        return statistics.median(report[key] for report in self.reports)

    def __str__(self) -> str:
        factors = [report["real_time_factor"] for report in self.reports]
        spread = f" ({min(factors):.3g}-{max(factors):.3g})" if len(factors) > 1 else ""
        return f"{self.median():.3g}{spread}"

    def over_expected(self, model: ModelText) -> float:
        report = self.reports[0]
        cores = report["layout"]["processes"] * report["layout"]["workers"]
        expected = expected_core_s(model, report["synaptic_events"], report["last_step"], cores)
        return self.median("simulate_s") * cores / expected


def measure(args: argparse.Namespace, model_file: Path, layout: str) -> list[Timing]:
    """One for each program. They take turns, since a machine's speed drifts."""
    programs = [args.spikemux, *args.beside]
    turns = [[run(program, model_file, layout) for program in programs] for _ in range(args.repeats)]
    return [Timing(list(reports)) for reports in zip(*turns, strict=True)]


def chosen_shapes(args: argparse.Namespace) -> dict[str, Shape]:
    seeds = range(args.seed, args.seed + args.drawn)
    shapes = {f"drawn_{seed}": drawn(seed) for seed in seeds} or SUITE
    return {name: shape.scaled(args.scale) for name, shape in shapes.items() if re.search(args.only, name)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("beside", nargs="*", type=program_of, metavar="COMMIT|PROGRAM", help="what to compare with")
    add("--spikemux", type=Path, default=TOP / "build/bin/spikemux", metavar="PROGRAM")
    add("--only", default="", metavar="REGEX", help="of the models' names")
    add("--seed", type=int, default=1, help="of the models, and the first of --drawn")
    add("--drawn", type=int, default=0, metavar="N", help="so many drawn shapes in place of the suite")
    add("--layouts", type=lambda text: text.split(","), default=["default"], metavar="default,PxT,...")
    add("--repeats", type=int, default=3)
    add("--scale", type=float, default=1.0, help="times the synapses; at 1, a model takes up to 12 GB")
    add("--core-s", type=float, default=48.0, help="the work of a run, by the cost model")
    add("--models", type=Path, metavar="DIR", help="keep the model files there; runs use its disk")
    add("--json", type=Path, metavar="FILE", help="also write every run's report")
    return parser.parse_args()


def main(args: argparse.Namespace, folder: Path) -> int:
    unequal, ratios, reports = [], [], {}
    print(
        "| Model | Layout | Hz | Real-time factor |",
        "Beside | Ratio | " * len(args.beside) + "Over expected |",
    )
    print("| --- " * (5 + 2 * len(args.beside)) + "|")
    for name, shape in chosen_shapes(args).items():
        model, model_file, digests = ModelText(shape), folder / f"{name}.toml", set()
        model_file.write_text(f"# {shape}\n\n" + model.text(args.seed, duration_ms_for(model, args.core_s)))
        for layout in args.layouts:
            ours, *others = timings = measure(args, model_file, layout)
            reports[f"{name} {layout}"] = [timing.reports for timing in timings]
            digests |= {report["record_digest"] for timing in timings for report in timing.reports}
            first = ours.reports[0]
            rate_hz = first["spikes"] / first["neurons"] / (first["last_step"] * first["step_ms"] / 1000)
            cells = [name, layout, f"{rate_hz:.3g}", str(ours)]
            for other in others:
                cells += [str(other), f"{ours.median() / other.median():.2f}"]
            ratios += [ours.median() / min(other.median() for other in others)] if others else []
            print("|", " | ".join(cells), f"| {ours.over_expected(model):.1f} |", flush=True)
        unequal += [name] if len(digests) > 1 else []
    if args.json:
        args.json.write_text(json.dumps(reports))
    if ratios:
        mean = math.exp(statistics.mean(map(math.log, ratios)))
        print(
            f"\nOver the fastest beside it: {mean:.2f} in the geometric mean, and {max(ratios):.2f} at worst."
        )
    print(
        f"The records differ for: {', '.join(unequal)}." if unequal else "Each model's records are all equal."
    )
    return 1 if unequal else 0


if __name__ == "__main__":
    arguments = parse_arguments()
    if arguments.models:
        arguments.models.mkdir(parents=True, exist_ok=True)
        sys.exit(main(arguments, arguments.models))
    with tempfile.TemporaryDirectory(dir=".") as temporary:
        sys.exit(main(arguments, Path(temporary)))
