#!/usr/bin/env python3
"""Runs a command, and notes once a second what this machine's cores, disks and network did meanwhile.

time_table.py reads these notes. Start it around the command of each machine.
"""

import argparse
import json
import re
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

CORE_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SECTOR_BYTES = 512


def sample(interface: str) -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    disks = [(disk / "stat").read_text().split() for disk in Path("/sys/block").iterdir() if is_real(disk)]
    return {
        "time": time.monotonic(),
        **{state: int(count) for state, count in zip(CORE_STATES, ticks, strict=False)},
        "written": sum(int(disk[6]) for disk in disks) * SECTOR_BYTES,
        "sent": int(Path("/sys/class/net", interface, "statistics/tx_bytes").read_text()),
    }


def is_real(disk: Path) -> bool:
    """A loop device's writes would count twice."""
    return (disk / "device").exists()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("notes", type=Path, help="the JSON file to write")
    parser.add_argument("--interface", default="lo", help="the one that carries the run")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    samples = [sample(options.interface)]
    with subprocess.Popen(options.command) as process:
        while process.returncode is None:
            with suppress(subprocess.TimeoutExpired):
                process.wait(1)
            samples.append(sample(options.interface))
    name = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    options.notes.write_text(json.dumps({"processor": name[1] if name else "", "samples": samples}))
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
