#!/usr/bin/env python3
"""Kills ranks of a learning run on several disks, and prints the time that is lost and what saving costs.

The launchers share one loopback interface, which is held to the sum of their links. The run has the default
options, and at the end its digests are compared with those of an undisturbed one.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from launchers import Launchers, enter_own_network, read_report

STOPPED = 3


def status(program: Path, folder: Path) -> Any:
    answer = subprocess.run([program, "status", folder, "--json"], capture_output=True, check=False).stdout
    return json.loads(answer or '{"done_step": 0}')


def sent_bytes() -> int:
    (row,) = (row for row in Path("/proc/self/net/dev").read_text().splitlines() if "lo:" in row)
    return int(row.split()[1])


def bytes_in(folder: Path) -> int:
    answer = subprocess.run(["du", "-sb", folder], capture_output=True, check=False).stdout
    return int(answer.split()[0]) if answer else 0


def kill_rank(program: Path, launchers: Launchers, victim: Path) -> float:
    """Gives the seconds until the run is where it was."""
    before, starts = status(program, victim), launchers.log.read_text().count("going on from")
    began = time.monotonic()
    os.kill(before["pids"][0], signal.SIGKILL)
    while launchers.log.read_text().count("going on from") < starts + len(launchers.processes):
        time.sleep(0.2)
    time.sleep(1)  # for the status to follow
    while status(program, victim)["done_step"] <= before["done_step"]:
        time.sleep(0.2)
    return time.monotonic() - began


def measure(arguments: argparse.Namespace, work: Path) -> Any:
    program = arguments.program
    options = [
        "--threads",
        arguments.threads,
        "--shares",
        "equal",
        "--duration",
        3_600_000,
        *arguments.options,
    ]
    folders = [work / str(i) for i in range(arguments.machines)]

    def words_of(i: int) -> list[object]:
        return [program, "run", arguments.model, "--out", folders[i], *options]

    with Launchers(work, arguments.machines, words_of) as launchers:
        for seconds in map(float, arguments.gaps.split(",")):
            end, sent, peak = time.monotonic() + seconds, sent_bytes(), 0
            while time.monotonic() < end:
                time.sleep(1)
                peak = max(peak, bytes_in(folders[-1] / "checkpoints"))
            rate = (sent_bytes() - sent) / seconds / arguments.machines
            lost = kill_rank(program, launchers, folders[-1])
            print(f"in {seconds:.0f} s: sent {rate / 1e6:.1f} MB/s a machine, and kept up to ", end="")
            print(f"{peak / 1e6:.0f} MB on a disk; then a killed rank cost {lost:.1f} s")
        os.kill(status(program, folders[0])["pids"][0], signal.SIGUSR1)
        launchers.wait(STOPPED)
        print(*(line for line in launchers.log.read_text().splitlines() if "saving takes" in line), sep="\n")
    return read_report(folders[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda name: Path(name).resolve())
    parser.add_argument("model", type=Path, help="such as from areas.py; it must have steps of 0.1 ms")
    parser.add_argument("options", nargs="*", help="further ones for the run, after --")
    parser.add_argument("--machines", type=int, default=3)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--link-mb-s", type=float, default=100)
    parser.add_argument("--gaps", default="360,120,120", help="the seconds before each kill")
    arguments = parser.parse_args()
    enter_own_network()
    rate = f"{arguments.link_mb_s * arguments.machines}MBps"
    subprocess.run(f"tc qdisc add dev lo root tbf rate {rate} burst 1m limit 64m".split(), check=True)
    with tempfile.TemporaryDirectory() as work:
        report = measure(arguments, Path(work))
        saving = report["saving"]
        share = saving["cost_s"] / (report["simulate_s"] - saving["replay_s"])
        print(f"saving took {share:.1%}: {saving}")
        plain = Path(work, "plain")
        words = ["run", arguments.model, "--out", plain, "--checkpoint-every", "never"]
        subprocess.run([arguments.program, *words, "--duration", str(report["last_step"] / 10)], check=True)
        if any(report[key] != read_report(plain)[key] for key in ("record_digest", "weights_digest")):
            sys.exit("the digests differ from those of an undisturbed run")


if __name__ == "__main__":
    main()
