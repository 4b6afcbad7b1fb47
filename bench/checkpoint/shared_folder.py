#!/usr/bin/env python3
"""Counts what a learning run asks of a shared folder, and times its start and its resume.

Each rank has a launcher of its own. A start or a resume lasts until the run's first mark. Both are timed with
and without a delay for each call, since many launchers on few cores take seconds in any case.
"""

import argparse
import shutil
import struct
import sys
import tempfile
import time
from dataclasses import dataclass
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


@dataclass
class Bench:
    program: Path
    library: Path
    work: Path
    ranks: int
    links: int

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
            launchers.wait()
        _, _, count, *marks = struct.unpack("8192Q", tally.read_bytes())
        return [(marks[2 * i], marks[2 * i + 1] / 1e9 - began) for i in range(count)]

    def start(self, delay_us: int, saves: int) -> list[tuple[int, float]]:
        shutil.rmtree(self.work / "run", ignore_errors=True)
        options = ["--threads", 1, "--shares", "equal", "--checkpoint-every", SAVE_MS]
        options += ["--weights-every", f"{self.links}checkpoints"]
        return self.command(delay_us, saves, "run", self.work / "model.toml", *options, "--out")

    def measure(self, delay_us: int) -> tuple[str, str]:
        """Prints a row, and gives the digests."""
        slow_start = self.start(delay_us, 1)[0]
        saves = self.links + 6
        marks = self.start(0, saves)
        resumed = self.command(0, saves + 4, "resume")
        slow_resume = self.command(delay_us, saves + 5, "resume")[0]
        calls = [marks[-2][0] - marks[-3][0], resumed[-2][0] - resumed[-3][0], marks[0][0], resumed[0][0]]
        times = [marks[0][1], slow_start[1], resumed[0][1], slow_resume[1]]
        cells = [*(f"{each:,}" for each in calls), *(f"{each:.2f}" for each in times)]
        print(f"| {self.program} | {self.ranks} | {' | '.join(cells)} |")
        report = read_report(self.work / "run")
        return report["record_digest"], report["weights_digest"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path)
    parser.add_argument("--library", type=Path, default=Path("build/bench/checkpoint/libslow_folder.so"))
    parser.add_argument("--ranks", default="16,64,256")
    parser.add_argument("--links", type=int, default=16, help="of the chain; `auto` has up to 16")
    parser.add_argument("--delay-us", type=int, default=1000)
    arguments = parser.parse_args()
    library = arguments.library.resolve(strict=True)
    enter_own_network()
    print("| Program | Ranks | Calls: a save | After a resume | A start | A resume ", end="")
    print("| Seconds: a start | With the delay | A resume | With the delay |")
    digests = set()
    for ranks in map(int, arguments.ranks.split(",")):
        for program in arguments.programs:
            with tempfile.TemporaryDirectory() as work:
                Path(work, "model.toml").write_text(MODEL)
                bench = Bench(program.resolve(), library, Path(work), ranks, arguments.links)
                digests.add(bench.measure(arguments.delay_us))
    sys.exit(0 if len(digests) == 1 else f"the digests differ: {digests}")


if __name__ == "__main__":
    main()
