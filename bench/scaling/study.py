#!/usr/bin/env python3
"""Run the weak-scaling study. Start the same command on every machine, each with its own --host-index.

It runs the stand-in model on the first N machines for each N, in each setting. The largest N comes first, so
no machine waits for its turn, and each leaves when it is no longer needed. The first machine keeps the
reports, for summary.py. Options after -- go to `spikemux run`.
"""

import argparse
import itertools
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import stand_in

SETTINGS = {
    "off": ["--compression", "off", "--routing", "direct"],
    "direct": ["--compression", "auto", "--routing", "direct"],
    "routed": ["--compression", "auto", "--routing", "routed"],
}
DEFAULT_PORT = 7400
PORT_RANGES = 3  # Successive runs use other ports, so a quick machine never meets a slow one's previous run.


def endpoints(args: argparse.Namespace, machines: int, run_number: int) -> str:
    offset = run_number % PORT_RANGES * (args.processes_per_machine + 1)
    listed = []
    for entry in args.hosts[:machines]:
        host, _, port = entry.rpartition(":")
        if not (host and port.isdigit()):
            host, port = entry, DEFAULT_PORT
        listed.append(f"{host}:{int(port) + offset}")
    return ",".join(listed)


def run_once(args: argparse.Namespace, machines: int, setting: str, run_number: int, report: Path) -> bool:
    processes = machines * args.processes_per_machine
    with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
        model, out = Path(scratch, "stand_in.toml"), Path(scratch, "run")
        model.write_text(stand_in.model_for(processes, args))
        command = [args.spikemux, "run", model, "--out", out, "--duration", args.duration]
        command += ["--processes", processes, "--threads", args.threads, *SETTINGS[setting]]
        command += ["--hosts", endpoints(args, machines, run_number), "--host-index", args.host_index]
        command += ["--secret-file", args.secret_file, *args.run_options]
        if subprocess.run([str(word) for word in command]).returncode != 0:
            return False
        if args.host_index == 0:
            args.reports.mkdir(parents=True, exist_ok=True)
            shutil.copy(out / "report.json", report)
    return True


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--hosts", type=lambda text: text.split(","), required=True, metavar="HOST[:PORT],...")
    add("--host-index", type=int, required=True, metavar="I")
    add("--secret-file", required=True, metavar="FILE", help="with the same content on every machine")
    add("--reports", type=Path, required=True, metavar="DIR")
    add("--machines", type=stand_in.positive, nargs="+", metavar="N", help="default: 4, 16, 64, ... and all")
    add("--settings", nargs="+", choices=SETTINGS, default=list(SETTINGS))
    add("--repeats", type=stand_in.positive, default=1)
    add("--duration", type=float, default=300, metavar="MS", help="default: %(default)s")
    add("--processes-per-machine", type=stand_in.positive, default=1, metavar="N")
    stand_in.add_model_options(parser)
    add("--spikemux", default=Path(__file__).resolve().parents[2] / "build/bin/spikemux", metavar="PROGRAM")
    add("--scratch", type=Path, default=Path("."), metavar="DIR", help="checkpoints go to its disk")
    add("run_options", nargs="*", help=argparse.SUPPRESS)
    args = parser.parse_args()
    hosts = len(args.hosts)
    args.machines = args.machines or [hosts, *(4**power for power in range(1, 9) if 4**power < hosts)]
    if max(args.machines) > hosts or not 0 <= args.host_index < hosts:
        parser.error(f"--machines and --host-index must fit the {hosts} machines listed")
    return args


def main() -> int:
    args = parse_arguments()
    runs = itertools.product(
        sorted(set(args.machines), reverse=True), range(1, args.repeats + 1), args.settings
    )
    failed = []
    for run_number, (machines, repeat, setting) in enumerate(runs):
        if args.host_index >= machines:
            break
        name = f"{machines}-{setting}-{repeat}"
        print(f"== {machines} machines, {setting}, repeat {repeat}", flush=True)
        if not run_once(args, machines, setting, run_number, args.reports / f"{name}.json"):
            failed.append(name)
    if failed:
        print(f"These runs failed: {', '.join(failed)}", file=sys.stderr)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
