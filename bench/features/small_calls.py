#!/usr/bin/env python3
"""Times the loops of pynest_loops.py that come nearest to NEST's time, on one core and in turns.

It prints the median and range of the milliseconds for a call, and what a kept closed loop stores.
"""

import argparse
import os
import re
import tempfile
from dataclasses import replace
from pathlib import Path
from statistics import median

from features import print_row
from harness import TOP, Harness

LOOPS = Path(__file__).with_name("pynest_loops.py")
OPTIONS = (
    "--loops game --neurons 100 --indegree 10 --call-ms 200 --calls 30",
    "--loops image pixel synapses --neurons 4000 --indegree 100 --call-ms 2 --calls 30",
)
STORING = "--loops closed --neurons 10000 --indegree 100 --call-ms 10 --calls 100"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--spikemux", type=Path, default=TOP / "build/bin/spikemux")
    parser.add_argument("--package", type=Path, default=TOP / "python", help="the folder that has spikemux/")
    parser.add_argument("--nest-python", type=Path, help="an interpreter that has PyNEST")
    parser.add_argument("--turns", type=int, default=3)
    args = parser.parse_args()
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    with tempfile.TemporaryDirectory() as scratch:
        harness = Harness(args.spikemux, args.spikemux, 1, 1, Path(scratch), False, package=args.package)
        nest = replace(harness, package=harness.scratch)
        players = {
            "spikemux": lambda *words: harness.execute(*harness.pynest(), *words),
            "With --out": lambda *words: harness.execute(
                *harness.pynest(), "--out", harness.new_path(), *words
            ),
        } | ({"NEST": lambda *words: nest.execute(args.nest_python, *words)} if args.nest_python else {})
        times: dict[str, dict[str, list[float]]] = {}
        for options in OPTIONS * args.turns:
            for who, play in players.items():
                for loop, ms in re.findall(r"(\w+): (\S+) ms a call", play(LOOPS, *options.split()).output):
                    times.setdefault(loop, {}).setdefault(who, []).append(float(ms))
        print_row("Loop", *players)
        for loop, own in times.items():
            print_row(
                loop, *(f"{median(each):.1f} ({min(each):.1f}-{max(each):.1f})" for each in own.values())
            )

        harness.execute(*harness.pynest(), "--out", out := harness.new_path(), LOOPS, *STORING.split())
        sizes = {file: file.stat().st_size / 1e6 for file in out.rglob("*") if file.is_file()}
        answers = sum(size for file, size in sizes.items() if file.name == "answers.log")
        record = sum(size for file, size in sizes.items() if file.parent.name == "record")
        print(f"answers.log: {answers:.2f} MB, beside {record:.2f} MB of record")


if __name__ == "__main__":
    main()
