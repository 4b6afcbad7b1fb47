#!/usr/bin/env python3
"""Measures a run's pace while its machines are slowed down, and prints what it says of its moves.

The machines are launchers on this computer, each on cores of its own. A slow one is stopped for 60% of the
time. Options after -- go to `spikemux run`, so `-- --shares equal --workers 1` gives the yardstick.
"""

import argparse
import contextlib
import json
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

from faults import send

# For how many seconds the same machines are slow.
TURNS_S = {"none": None, "lasting": float("inf"), "passing": 4, "wandering": 60}
STOPPED_S, RUNNING_S = 0.0012, 0.0008


def status_of(args: argparse.Namespace, folder: Path) -> dict[str, Any]:
    done = subprocess.run([args.spikemux, "status", folder, "--json"], capture_output=True, check=False)
    return dict(json.loads(done.stdout)) if done.returncode == 0 else {"done_step": 0}


def slow_down(args: argparse.Namespace, pids: list[list[int]], is_over: threading.Event) -> None:
    turn_s, began = TURNS_S[args.load], time.monotonic()
    while turn_s and not is_over.is_set():
        first = 1 + int((time.monotonic() - began) / turn_s) * args.slow
        slow = [pid for nth in range(args.slow) for pid in pids[(first + nth) % len(pids)]]
        for number, seconds in ((signal.SIGSTOP, STOPPED_S), (signal.SIGCONT, RUNNING_S)):
            send(slow, number)
            time.sleep(seconds)


def start(args: argparse.Namespace, top: Path, stack: contextlib.ExitStack) -> list[subprocess.Popen[bytes]]:
    secret = top / "secret"
    secret.touch(0o600)
    secret.write_text(secrets.token_hex())
    hosts = ",".join(f"127.0.0.1:{args.port + 4 * index}" for index in range(args.machines))
    cores, commands = sorted(os.sched_getaffinity(0)), []
    for index in range(args.machines):
        own = ",".join(map(str, cores[index * args.cores_each :][: args.cores_each]))
        words = ["taskset", "-c", own, args.spikemux, "run", args.model, "--out", top / str(index)]
        words += ["--duration", 10**7, "--threads", args.cores_each, *args.run_options]
        words += ["--hosts", hosts, "--host-index", index, "--secret-file", secret]
        log = stack.enter_context((top / f"{index}.log").open("w"))
        commands.append(stack.enter_context(subprocess.Popen([*map(str, words)], stderr=log)))
        stack.callback(commands[-1].kill)
    return commands


def measure(args: argparse.Namespace, top: Path, stack: contextlib.ExitStack) -> dict[str, float]:
    commands, log = start(args, top, stack), top / "0.log"

    def pace_for(seconds: float) -> float:
        step, began = status_of(args, top / "0")["done_step"], time.monotonic()
        time.sleep(seconds)
        return float((status_of(args, top / "0")["done_step"] - step) / (time.monotonic() - began))

    while status_of(args, top / "0")["done_step"] == 0:
        if any(command.poll() is not None for command in commands):
            sys.exit(log.read_text())
        time.sleep(0.25)
    before = pace_for(args.calm_s)
    pids = [status_of(args, top / str(index))["pids"] for index in range(args.machines)]
    is_over = threading.Event()
    load = threading.Thread(target=slow_down, args=(args, pids, is_over))
    load.start()
    stack.callback(load.join)
    stack.callback(is_over.set)
    thirds = [pace_for(args.seconds / 3) for _ in range(3)]
    sys.stderr.writelines(line for line in log.read_text().splitlines(keepends=True) if " move " in line)
    return {"calm": before, "loaded": sum(thirds) / 3, "last_third": thirds[-1]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("run_options", nargs="*")
    parser.add_argument("--spikemux", default="build/bin/spikemux")
    parser.add_argument("--load", choices=TURNS_S, default="lasting", help=f"seconds a turn: {TURNS_S}")
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--slow", type=int, default=1, help="how many are slow at a time")
    parser.add_argument("--cores-each", type=int, default=1)
    parser.add_argument("--calm-s", type=float, default=10, help="before the load begins")
    parser.add_argument("--seconds", type=float, default=180)
    parser.add_argument("--port", type=int, default=29000, help="the first of four for each machine")
    args = parser.parse_intermixed_args()
    with tempfile.TemporaryDirectory() as top, contextlib.ExitStack() as stack:
        paces = measure(args, Path(top), stack)
    print(json.dumps({f"{name}_steps_per_s": round(pace) for name, pace in paces.items()}))


if __name__ == "__main__":
    main()
