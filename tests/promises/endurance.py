"""Lets one large learning run go on for an hour under random faults, with default saving. Needs root.

Nobody helps it: each recorder only gives `resume` after a boot, as a boot script would. The reference would
take too long, so an undisturbed run on one process stands in for it.
"""

import argparse
import contextlib
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import checker
from faults import Faults
from inherited import reset_signals
from layouts import Layout
from machines import HERE, Machine, Site
from processes import wait_until
from reference import Reference

MODEL = HERE / "steady.toml"
KINDS = ("kill", "kill_launcher", "pause_machine", "cut", "empty_disk", "power_loss")
HOLD_S, TIMEOUT_S = 10, 300


def memory_mb(machine: Machine) -> int:
    pages = 0
    for pid in machine.processes():
        with contextlib.suppress(OSError):
            pages += int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return pages * os.sysconf("SC_PAGESIZE") // 10**6


def seconds_lost(site: Site, faults: Faults, kind: str) -> float:
    """From the fault until all machines run a little past where they were."""
    step = max(machine.status()["done_step"] for machine in site.machines) + 150

    def has_caught_up(machine: Machine) -> bool:
        status = machine.status()
        return status["state"] == "running" and status["done_step"] > step

    struck = time.monotonic()
    getattr(faults, kind)()
    time.sleep(1)
    wait_until(lambda: all(map(has_caught_up, site.machines)), f"the run to reach step {step} again", 0.5)
    return time.monotonic() - struck


def play(site: Site, minutes: float, seed: int) -> int:
    """Returns the run's duration in ms."""
    faults, draws, began = Faults(site, seed, HOLD_S, TIMEOUT_S), random.Random(seed), time.monotonic()
    site.common_options = ["--duration", "10000000"]
    site.boot_all(fresh=True)
    site.wait_for_a_new_save()
    kinds: list[str] = []
    while time.monotonic() < began + 60 * minutes:
        time.sleep(draws.uniform(5, 150))
        kinds = kinds or draws.sample(KINDS, len(KINDS))
        kind, age = kinds.pop(), time.monotonic() - began
        memory = max(map(memory_mb, site.machines))
        disk = max(shutil.disk_usage(machine.folder).used for machine in site.machines) // 10**6
        lost = seconds_lost(site, faults, kind)
        print(f"at {age:.0f} s, memory {memory} MB, disk {disk} MB: {kind} cost {lost:.0f} s", flush=True)
    faults.stop()
    end_ms = site.saved_step() // 10 + 40
    site.common_options = ["--duration", str(end_ms)]
    site.boot_all()
    site.wait_for_the_end()
    return end_ms


def main() -> int:
    reset_signals()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, required=True)
    parser.add_argument("--keep", type=Path, required=True, help="a new folder, with room for 8 GB")
    parser.add_argument("--minutes", type=float, default=65)
    parser.add_argument("--seed", type=int, default=1)
    settings = parser.parse_args()
    program, root = settings.program.resolve(), settings.keep.resolve()
    root.mkdir(parents=True)
    with contextlib.closing(Site(MODEL, root, 4, Layout(4, 1))) as site:
        site.add_all_on_loopback(program, privileged=True, disk_mb=1800)
        site.recorder_options = ["--sample-every", "0.5", "--read-every", "60"]
        end_ms = play(site, settings.minutes, settings.seed)
    options = ["--out", str(root / "calm"), "--duration", str(end_ms), "--checkpoint-every", "never"]
    subprocess.run([program, "run", MODEL, *options], check=True)
    history = checker.load(sorted(root.glob("*.jsonl")))
    return 0 if checker.announce(history, Reference.read(program, MODEL, root / "calm"), timed=True) else 1


if __name__ == "__main__":
    sys.exit(main())
