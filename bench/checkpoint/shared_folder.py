#!/usr/bin/env python3
"""Counts what a learning run asks of a shared folder, and times its start and its resume.

Each rank has a launcher of its own. A start or a resume lasts until the run's first mark. Both are timed with
and without a delay for each call, since many launchers on few cores take seconds in any case.
"""

import argparse
import shutil
import struct
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

from launchers import Launchers, enter_own_network, read_report

MODEL = """[simulation]
seed = 1
duration_ms = 1000
[[synapse_type]]
name = "learning"
model = "stdp_pl_synapse_hom"
[[population]]
name = "E"
size = 8192
model = "iaf_psc_alpha"
params = { I_e = 380.0, V_m = { distribution = "uniform", min = -70.0, max = -55.0 } }
[[projection]]
source = "E"
target = "E"
rule = "fixed_indegree"
indegree = 40
synapse_type = "learning"
weight = 1.0
delay = 10.0
"""
SAVE_MS = 10


def build_library(place: Path) -> Path:
    """So that no build of the benchmarks is needed."""
    source = Path(__file__).resolve().with_name("slow_folder.cpp")
    words = ["c++", "-std=c++20", "-O2", "-shared", "-fPIC", f"-I{source.parents[2]}/tests", str(source)]
    subprocess.run([*words, "-o", place / "slow_folder.so", "-ldl"], check=True)
    return place / "slow_folder.so"


@dataclass
class Bench:
    program: Path
    library: Path
    work: Path
    ranks: int
    links: int
    limit_s: float | None
    in_a_row: list[int] = field(default_factory=list)  # of the last command

    def command(self, delay_us: int, saves: int, *words: object) -> list[tuple[int, float]]:
        """Gives the calls and the seconds up to each mark."""
        tally = self.work / "tally"
        tally.write_bytes(struct.pack("Q", delay_us).ljust(1 << 16, b"\0"))
        variables = {
            "LD_PRELOAD": str(self.library),
            "SLOW_FOLDER": str(self.work / "run"),
            "SLOW_FOLDER_TALLY": str(tally),
        }
        whole = [self.program, *words, self.work / "run", "--duration", saves * SAVE_MS]
        began = time.monotonic()
        with Launchers(self.work, self.ranks, lambda _: whole, variables) as launchers:
            launchers.wait(limit_s=self.limit_s)
        counts = struct.unpack("8192Q", tally.read_bytes())
        self.in_a_row, count, marks = list(counts[2:4]), counts[4], counts[5:]
        return [(marks[2 * i], marks[2 * i + 1] / 1e9 - began) for i in range(count)]

    def start(self, delay_us: int, saves: int) -> list[tuple[int, float]]:
        shutil.rmtree(self.work / "run", ignore_errors=True)
        options = ["--threads", 1, "--shares", "equal", "--checkpoint-every", SAVE_MS]
        options += ["--weights-every", f"{self.links}checkpoints"]
        return self.command(delay_us, saves, "run", self.work / "model.toml", *options, "--out")

    def time_resume(self, delay_us: int) -> list[str]:
        self.start(0, self.links + 6)
        calls, seconds = self.command(delay_us, self.links + 7, "resume")[0]
        return [*(f"{each:,}" for each in (calls, *self.in_a_row)), f"{seconds:.2f}"]

    def measure(self, delay_us: int) -> list[str]:
        slow_start = self.start(delay_us, 1)[0]
        saves = self.links + 6
        marks = self.start(0, saves)
        resumed = self.command(0, saves + 4, "resume")
        slow_resume = self.command(delay_us, saves + 5, "resume")[0]
        calls = [marks[-2][0] - marks[-3][0], resumed[-2][0] - resumed[-3][0], marks[0][0], resumed[0][0]]
        times = [marks[0][1], slow_start[1], resumed[0][1], slow_resume[1]]
        return [*(f"{each:,}" for each in calls), *(f"{each:.2f}" for each in times)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path)
    parser.add_argument(
        "--only-resume", action="store_true", help="time one resume with the delay, and no more"
    )
    parser.add_argument("--limit-s", type=float, help="give a row up if one of its commands takes longer")
    parser.add_argument("--ranks", default="16,64,256")
    parser.add_argument("--links", type=int, default=16, help="of the chain; `auto` has up to 16")
    parser.add_argument("--delay-us", type=int, default=1000)
    arguments = parser.parse_args()
    enter_own_network()
    if arguments.only_resume:
        print("| Program | Ranks | Calls | In a row: a launcher | A rank | Seconds |")
    else:
        print("| Program | Ranks | Calls: a save | After a resume | A start | A resume ", end="")
        print("| Seconds: a start | With the delay | A resume | With the delay |")
    digests = set()
    for ranks in map(int, arguments.ranks.split(",")):
        for program in arguments.programs:
            with tempfile.TemporaryDirectory() as name:
                work = Path(name)
                (work / "model.toml").write_text(MODEL)
                bench = Bench(
                    program.resolve(), build_library(work), work, ranks, arguments.links, arguments.limit_s
                )
                try:
                    cells = (bench.time_resume if arguments.only_resume else bench.measure)(
                        arguments.delay_us
                    )
                    report = read_report(work / "run")
                    digests.add((report["record_digest"], report["weights_digest"]))
                except subprocess.TimeoutExpired:
                    cells = [f"given up after {arguments.limit_s} s"]
                print(f"| {program} | {ranks} | {' | '.join(cells)} |")
    sys.exit(0 if len(digests) <= 1 else f"the digests differ: {digests}")


if __name__ == "__main__":
    main()
