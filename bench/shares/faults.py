#!/usr/bin/env python3
"""Measures what a fault costs a learning run on several machines, in time and in bytes sent.

With --machines, all of them run on this computer, each in a network namespace whose link is held to
--link-mb-s. With --hosts, start the same command on every machine, each with its own --host-index and the
same --secret-file. Options after -- go to `spikemux run`.
"""

import argparse
import contextlib
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from namespaces import enter_own_network, slow_network

FAULTS = {
    "none": "nothing happens",
    "rank": "a rank is killed",
    "disk": "the machine is killed, and comes back with an empty disk",
    "eviction": "the machine is killed, and stays away",
    "return": "the same, but it comes back after --away-s, with an empty disk",
    "slow": "the machine's ranks are stopped for half of the time",
}
EVICT_AFTER_S = 5
LOOK_S = 0.25
STEPS_PER_MS = 10
SLOW_S = (120, 150)  # The pace is taken between these times after the machine has become slow.
REPORTED = """last_step real_time_factor interval_ms shares balanced_shares rebalancings moving
              record_digest weights_digest"""
NOTICES = {"sending_after_s": "sending learned weights", "moved_after_s": "moving neurons"}
# `lost_s` lasts until the run is where it had been. By `recovery_s` it is `gained_ms` beyond that.
RECOVERY = {
    "replay_from_s": "replaying the spikes",
    "ahead_s": "simulating ahead",
    "recovery_s": "going on from step",
}

Figures = dict[str, Any]


def bytes_sent(interface: str | None) -> int:
    rows = (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    sent = {name.strip(): int(counts.split()[8]) for name, counts in rows}
    if interface is None:
        return sum(sent.values()) - sent.get("lo", 0)
    if interface not in sent:
        sys.exit(f"this machine has no interface {interface}, but {', '.join(sent)}")
    return sent[interface]


def send(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Machine:
    """One machine's command, and what it sees of the run."""

    def __init__(self, args: argparse.Namespace, scratch: Path) -> None:
        self.args, self.folder = args, scratch / "run"
        self.log = (args.keep_logs or scratch) / f"machine{args.host_index}.log"
        self.log.parent.mkdir(parents=True, exist_ok=True)
        self.log.write_text("")
        options = ["--out", self.folder, "--duration", args.duration, *args.run_options]
        if args.fault in ("eviction", "return"):
            options += ["--evict-after", EVICT_AFTER_S]
        self.start("run", args.model, *options)

    def start(self, *words: object) -> None:
        args = self.args
        place = ["--hosts", args.hosts, "--host-index", args.host_index, "--secret-file", args.secret_file]
        with self.log.open("a") as log:
            self.process = subprocess.Popen([args.spikemux, *map(str, [*words, *place])], stderr=log)

    def looks(self) -> Iterator[Figures]:
        while self.process.poll() is None:
            words = [self.args.spikemux, "status", self.folder, "--json"]
            done = subprocess.run(words, capture_output=True, check=False)
            if done.returncode == 0:
                yield json.loads(done.stdout)
            time.sleep(LOOK_S)

    def look_from(self, step: int) -> Figures:
        for status in self.looks():
            if status["done_step"] >= step:
                return status
        sys.exit(f"the run has ended before step {step}:\n{self.log.read_text()}")

    def suffer(self) -> None:
        pids = self.look_from(self.args.fault_at * STEPS_PER_MS)["pids"]
        if self.args.fault == "rank":
            send(pids[:1], signal.SIGKILL)
        elif self.args.fault == "slow":
            while self.process.poll() is None:
                for number in (signal.SIGSTOP, signal.SIGCONT):
                    send(pids, number)
                    time.sleep(0.002)
        else:
            send([self.process.pid, *pids], signal.SIGKILL)
            self.process.wait()
            shutil.rmtree(self.folder)
            if self.args.fault == "return":
                time.sleep(self.args.away_s)
            if self.args.fault != "eviction":
                self.start("resume", self.folder)

    def watch_recovery(self) -> Figures:
        """From the last step that this machine has seen done before the fault."""
        self.look_from((self.args.fault_at - 100) * STEPS_PER_MS)
        if "waits for a place" in self.log.read_text():
            return {}
        earlier = len(self.log.read_text())  # A move goes on from a step too.
        step, began, sent = 0, time.monotonic(), bytes_sent(self.args.interface)
        figures: Figures = {}
        for status in self.looks():
            now, since = time.monotonic(), self.log.read_text()[earlier:]
            if not any(RECOVERY[key] in since for key in ("ahead_s", "recovery_s")):
                if status["done_step"] > step:
                    step, sent = status["done_step"], bytes_sent(self.args.interface)
                    began = now + (EVICT_AFTER_S if self.args.fault == "eviction" else 0)
                    figures = {}
            elif status["done_step"] > step:
                figures.setdefault("lost_s", now - began)
            for key, words in RECOVERY.items():
                if words in since:
                    figures.setdefault(key, now - began)
            if "recovery_s" in figures and "sent_mb" not in figures:
                figures["sent_mb"] = (bytes_sent(self.args.interface) - sent) / 1e6
                figures["gained_ms"] = (status["done_step"] - step) / STEPS_PER_MS
            if {"lost_s", "recovery_s"} <= figures.keys():
                break
        return figures

    def watch_return(self) -> Figures:
        """How long the run stands from when the machine is taken in, until its neurons are there."""
        step, advanced, stood, saves = 0, time.monotonic(), 0.0, set()
        for status in self.looks():
            now, since = time.monotonic(), self.log.read_text().partition("taking in")[2]
            if status["done_step"] > step:
                stood += now - advanced if since and now - advanced > 1 else 0
                step, advanced = status["done_step"], now
            if since.count("going on from") > since.count(NOTICES["sending_after_s"]):
                saves.add(status["last_saved_step"])
            if len(saves) > 2:
                break
        self.process.send_signal(signal.SIGUSR1)
        return {"stood_s": stood}

    def watch_pace(self) -> Figures:
        def pace_until(seconds: float, step: int = sys.maxsize) -> float:
            first, began = self.look_from(1)["done_step"], time.monotonic()
            while (last := self.look_from(1)["done_step"]) < step and time.monotonic() < began + seconds:
                time.sleep(LOOK_S)
            return float((last - first) / STEPS_PER_MS / (time.monotonic() - began))

        step = self.args.fault_at * STEPS_PER_MS
        self.look_from(step // 2)
        figures = {"ms_per_s_before": pace_until(float("inf"), step)}
        slowed, earlier = time.monotonic(), len(self.log.read_text())
        while time.monotonic() < slowed + SLOW_S[0]:
            for key, words in NOTICES.items():
                if words in self.log.read_text()[earlier:]:
                    figures.setdefault(key, time.monotonic() - slowed)
            time.sleep(LOOK_S)
        figures["ms_per_s_after"] = pace_until(SLOW_S[1] - SLOW_S[0])
        self.process.send_signal(signal.SIGUSR1)
        return figures

    def play(self) -> Figures:
        figures: Figures = {}
        if self.args.fault != "none" and self.args.host_index == self.args.victim:
            self.suffer()
        elif self.args.fault == "slow":
            figures = self.watch_pace() if self.args.host_index == 0 else {}
        elif self.args.fault == "return":
            figures = self.watch_return() if self.args.host_index == 0 else {}
        elif self.args.fault != "none":
            figures = self.watch_recovery()
        self.process.wait()
        if self.args.host_index == 0:
            sys.stderr.write(self.log.read_text())
            report = json.loads((self.folder / "report.json").read_text())
            figures |= {key: report[key] for key in REPORTED.split() if key in report}
        return figures


def play_one(args: argparse.Namespace) -> Figures:
    bytes_sent(args.interface)  # A wrong name shows before the run, and not at its fault.
    with tempfile.TemporaryDirectory(dir=args.scratch) as scratch:
        machine = Machine(args, Path(scratch))
        try:
            return machine.play()
        finally:
            machine.process.kill()


def play_all(args: argparse.Namespace) -> Figures:
    """The first machine's figures, with the bytes that all survivors have sent, and the busiest of them."""
    enter_own_network()
    with (
        tempfile.TemporaryDirectory(dir=args.scratch) as top,
        slow_network(args.machines, args.link_mb_s) as net,
    ):
        secret = Path(top, "secret")
        secret.touch(0o600)
        secret.write_text(secrets.token_hex())
        common = [
            "--hosts",
            ",".join(each.address for each in net),
            "--secret-file",
            secret,
            "--scratch",
            top,
        ]
        commands, cores = [], sorted(os.sched_getaffinity(0))
        for index, each in enumerate(net):
            words = [*each.prefix, sys.executable, __file__, *common, "--host-index", index, *sys.argv[1:]]
            if args.cores_each:
                own = cores[index * args.cores_each :][: args.cores_each]
                words = ["taskset", "-c", ",".join(map(str, own)), *words]
            commands.append(subprocess.Popen([*map(str, words)], stdout=subprocess.PIPE))
        answers = [command.communicate()[0] for command in commands]
    if not all(answers):
        sys.exit("a machine has failed")
    figures: list[Figures] = [json.loads(answer) for answer in answers]
    if sent := [each["sent_mb"] for each in figures if "sent_mb" in each]:
        figures[0] |= {"sent_mb": sum(sent), "most_sent_mb": max(sent)}
    return figures[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="with steps of 0.1 ms, such as one from bench/whole_runs/areas.py")
    parser.add_argument("run_options", nargs="*")
    parser.add_argument("--spikemux", default="build/bin/spikemux")
    parser.add_argument("--fault", choices=FAULTS, default="eviction", help=str(FAULTS))
    parser.add_argument("--victim", type=int, default=2, help="its --host-index, which must not be 0")
    parser.add_argument("--fault-at", type=int, default=1700, metavar="MS", help="in model time")
    parser.add_argument("--away-s", type=float, default=60)
    parser.add_argument("--duration", type=int, default=2000, metavar="MS")
    parser.add_argument("--machines", type=int, default=8)
    parser.add_argument("--cores-each", type=int, help="gives each of those so many cores of its own")
    parser.add_argument("--link-mb-s", type=float, default=100)
    parser.add_argument("--hosts")
    parser.add_argument("--host-index", type=int)
    parser.add_argument("--secret-file")
    parser.add_argument("--interface", help="counts only its bytes; a tunnel's would count several times")
    parser.add_argument("--keep-logs", type=Path, metavar="FOLDER", help="gets each machine's log")
    parser.add_argument("--scratch", action="append", help="where the run's folders go")
    args = parser.parse_intermixed_args()
    args.scratch = args.scratch[0] if args.scratch else None
    figures = play_one(args) if args.hosts else play_all(args)
    print(
        json.dumps(
            {key: round(each, 2) if isinstance(each, float) else each for key, each in figures.items()}
        )
    )


if __name__ == "__main__":
    main()
