#!/usr/bin/env python3
"""Time every feature of the command line, Python and the library at two sizes, and check the answers.

The large input is ten times the small one. Times are wall time for a unit of work. Growth is the large
input's time or peak memory for a unit over the small one's, so 1 means in proportion to the work. The exit
status is 1 after a wrong answer. An earlier release and NEST each add their times, with a dash for a feature
that they lack.
"""

import argparse
import re
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import cases
import learning_cases
import library_cases
import model_cases
import python_cases
from harness import TOP, Figure, Harness, Lacking, WrongAnswer

CASES = {
    **model_cases.CASES,
    **cases.CASES,
    **{f"Learning, {name}": case for name, case in learning_cases.CASES.items()},
    **{f"Python, {name}": case for name, case in python_cases.CASES.items()},
    **{f"Library, {name}": case for name, case in library_cases.CASES.items()},
}
COLUMNS = ["Feature", "Unit", "Units, large", "Small", "Large", "Growth", "Peak MB, small", "Large", "Growth"]


def measure(args: argparse.Namespace, name: str, is_large: bool, other: dict[str, Path]) -> list[Figure]:
    with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
        yardstick, earlier = args.yardstick or args.spikemux, args.earlier and args.earlier[0]
        harness = Harness(
            args.spikemux, yardstick, args.threads, args.repeats, Path(scratch).resolve(), is_large, earlier
        )
        return CASES[name](replace(harness, **other), args.size if is_large else args.size / 10)


def measure_apart(
    args: argparse.Namespace, name: str, is_large: bool, other: dict[str, Path]
) -> list[Figure]:
    """In a process of its own, so that the memory of generating one input does not count for the next."""
    with ProcessPoolExecutor(1) as process:
        return process.submit(measure, args, name, is_large, other).result()


def others(args: argparse.Namespace) -> dict[str, dict[str, Path]]:
    """Those to compare with, and what each changes in the harness."""
    found = {}
    if args.earlier:
        program, package = args.earlier
        found["Earlier"] = {"spikemux": program, "yardstick": program, "package": package}
    return found | ({"NEST": {"package": args.nest, "python": args.nest_python}} if args.nest else {})


def times_of(args: argparse.Namespace, who: str, name: str, is_large: bool, rows: int) -> list[str]:
    try:
        if who == "NEST" and "PyNEST" not in name:
            raise Lacking
        figures = measure_apart(args, name, is_large, others(args)[who])
        return [duration(each.seconds / each.work) for each in figures]
    except (Lacking, WrongAnswer):
        return ["-"] * rows


def duration(seconds: float) -> str:
    return f"{seconds * 1e3:.3g} ms" if seconds > 1e-4 else f"{float(f'{seconds * 1e9:.3g}'):g} ns"


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def print_figures(name: str, small: Figure, large: Figure, *beside: str) -> None:
    work = large.work / small.work
    times = [duration(each.seconds / each.work) for each in (small, large)]
    peaks = [round(each.peak_bytes / 1e6) for each in (small, large)]
    time_growth = f"{large.seconds / small.seconds / work:.2f}"
    memory_growth = f"{large.peak_bytes / small.peak_bytes / work:.2f}"
    print_row(name, large.unit, f"{large.work:.2g}", *times, time_growth, *peaks, memory_growth, *beside)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "pattern", nargs="?", default="", help="only features whose name this expression finds"
    )
    parser.add_argument("--spikemux", type=Path, default=TOP / "build/bin/spikemux")
    parser.add_argument("--yardstick", type=Path, help="another build, to give the expected records")
    parser.add_argument(
        "--earlier",
        type=Path,
        nargs=2,
        metavar=("PROGRAM", "PYTHON"),
        help="release 0.5.1 and its folder python/, to time them too, and to convert their run folders",
    )
    parser.add_argument(
        "--nest", type=Path, help="the folder that has PyNEST, to time the scripts in NEST too"
    )
    parser.add_argument("--nest-python", type=Path, default=sys.executable, help="the interpreter for that")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--size", type=float, default=1, help="a factor on all inputs")
    parser.add_argument("--repeats", type=int, default=1, help="most commands' best of so many counts")
    parser.add_argument("--scratch", type=Path, help="a folder with room for 8 GB")
    return parser.parse_args()


def main() -> int:
    args = parse_arguments()
    columns = COLUMNS + [title for who in others(args) for title in (f"{who}, small", "Large")]
    print_row(*columns)
    print_row("---", "---", *["---:"] * (len(columns) - 2))
    status = 0
    for name in CASES:
        if not re.search(args.pattern, name):
            continue
        try:
            small, large = (measure_apart(args, name, is_large, {}) for is_large in (False, True))
            beside = [
                times_of(args, who, name, is_large, len(small))
                for who in others(args)
                for is_large in (False, True)
            ]
            for row in zip(small, large, *beside, strict=True):
                print_figures(name, *row)
        except Lacking as error:
            print(f"{name}: left out, since it needs {error}", file=sys.stderr)
        except WrongAnswer as error:
            print(f"{name}: {error}", file=sys.stderr)
            status = 1
    return status


if __name__ == "__main__":
    sys.exit(main())
