#!/usr/bin/env python3
"""What a long record costs to read, and in a recovery, for several programs in turn.

Launchers on this machine have a loopback address and a folder each. The model fires until it has the wanted
spikes and then falls silent, so that a recovery's time is the record's. All programs must give one digest.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

NEURONS = 100_000
SPIKES_A_MS = 33_000
GOES_ON = "going on from step"
ENDLESS = ("--duration", "100000000")


def model_text(firing_ms: int) -> str:
    return f"""[simulation]
duration_ms = {firing_ms + 10}
step_ms = 1.0
[[population]]
name = "E"
size = {NEURONS}
model = "iaf_psc_delta"
params = {{ t_ref = 1.0, V_m = {{ distribution = "uniform", min = -70.0, max = -55.0 }} }}
[[stimulus]]
model = "dc_generator"
target = "E"
amplitude = 1000.0
weight = {{ distribution = "uniform", min = 1.2, max = 4.5 }}
stop = {firing_ms}
[[projection]]
source = {{ first = 1, last = 100 }}
target = "E"
rule = "fixed_indegree"
indegree = 1
weight = 0.01
delay = 10.0
"""


def wait_until(holds: Callable[[], bool], pause_s: float = 0.005) -> None:
    deadline = time.monotonic() + 900
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError("the run does not go on")
        time.sleep(pause_s)


def family_of(pid: int) -> list[int]:
    try:
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
        children = [int(child) for task in tasks for child in (task / "children").read_text().split()]
    except OSError:
        return []
    return [pid, *(each for child in children for each in family_of(child))]


def bytes_read_by(pid: int) -> int:
    """With those of its children, alive or not. Reads from sockets do not count."""
    total = 0
    for each in family_of(pid):
        try:
            total += int(Path(f"/proc/{each}/io").read_text().split()[1])
        except OSError:
            continue
    return total


def record_bytes(folder: Path) -> int:
    total = 0
    for file in folder.glob("record/*.spikes*"):
        try:
            total += file.stat().st_size
        except OSError:  # It has just been merged.
            continue
    return total


def firing_time(spikes: float) -> int:
    return round(spikes / SPIKES_A_MS / 10) * 10


def add_record_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--files", type=int, help="cut the record into about so many, each of one step at least"
    )
    parser.add_argument("--cutter", type=Path, default=Path("build/bin/bench_cut_record"))


def cut_record(folder: Path, firing_ms: int, arguments: argparse.Namespace) -> int:
    """Gives the number of files. The last 30 MB stay as they are, as large as a real run's newest files."""
    if arguments.files:
        steps, through = max(1, firing_ms // arguments.files), max(0, firing_ms - 1000)
        subprocess.run([arguments.cutter, folder, str(steps), str(through)], check=True)
    return len(list(folder.glob("record/*.spikes")))


class Cluster:
    def __init__(self, program: Path, place: Path, machines: int) -> None:
        self.program, self.place = program, place
        self.folders = [place / f"m{index}" for index in range(machines)]
        net = random.randrange(2, 250)
        self.hosts = ",".join(f"127.0.{net}.{index + 1}:{7000 + 4 * index}" for index in range(machines))
        self.launchers: dict[int, subprocess.Popen[bytes]] = {}
        (place / "secret").write_text(os.urandom(24).hex())
        (place / "secret").chmod(0o600)

    def start(self, index: int, *words: str) -> None:
        command = [str(self.program), *words, f"m{index}", "--hosts", self.hosts, "--host-index", str(index)]
        command += ["--secret-file", "secret", "--threads", "1", "--shares", "equal"]
        with (self.place / f"m{index}.log").open("a") as log:
            self.launchers[index] = subprocess.Popen(command, cwd=self.place, stdout=log, stderr=log)

    def start_all(self, *words: str) -> None:
        for index in range(len(self.folders)):
            self.start(index, *words)

    def wait(self, status: int) -> None:
        if {launcher.wait() for launcher in self.launchers.values()} != {status}:
            raise RuntimeError((self.place / "m0.log").read_text())

    def kill(self, index: int) -> None:
        if self.launchers[index].poll() is None:
            for pid in family_of(self.launchers[index].pid):
                os.kill(pid, signal.SIGKILL)
        self.launchers[index].wait()

    def ask(self, *words: str) -> bytes:
        return subprocess.run([self.program, *words], cwd=self.place, capture_output=True, check=True).stdout

    def status(self, index: int) -> Any:
        return json.loads(self.ask("status", f"m{index}", "--json"))

    def report(self) -> Any:
        return json.loads((self.folders[0] / "report.json").read_text())

    def signal_rank(self, index: int, number: int) -> None:
        os.kill(self.status(index)["pids"][0], number)

    def await_save(self) -> None:
        saved = self.status(1)["last_saved_step"]
        wait_until(lambda: self.status(1)["last_saved_step"] > saved, 0.1)

    def reads(self) -> dict[int, int]:
        return {each.pid: bytes_read_by(each.pid) for each in self.launchers.values() if each.poll() is None}

    def measure(self, fault: Callable[[], None], watcher: int = 0) -> dict[str, Any]:
        """From the fault until the simulation goes on. The lists are by machine."""
        log = self.place / f"m{watcher}.log"
        starts, before, began = log.read_text().count(GOES_ON), self.reads(), time.monotonic()
        fault()
        wait_until(lambda: log.read_text().count(GOES_ON) > starts)
        seconds = time.monotonic() - began
        read = [round((count - before.get(pid, 0)) / 1e6) for pid, count in self.reads().items()]
        return {"s": round(seconds, 2), "read_mb": read}

    def replace_disk(self, index: int) -> dict[str, Any]:
        self.await_save()
        self.signal_rank(1, signal.SIGSTOP)  # so that removing the files is not timed
        self.kill(index)
        shutil.rmtree(self.folders[index])
        before = self.megabytes()

        def go_on() -> None:
            self.signal_rank(1, signal.SIGCONT)
            self.start(index, "resume", *ENDLESS)

        figures = self.measure(go_on, watcher=1)
        return figures | {"got_mb": [now - old for now, old in zip(self.megabytes(), before, strict=True)]}

    def megabytes(self) -> list[int]:
        return [round(record_bytes(folder) / 1e6) for folder in self.folders]


def time_reader(cluster: Cluster, *words: str) -> dict[str, Any]:
    began = time.monotonic()
    command = [str(cluster.program), *words]
    subprocess.run(command, cwd=cluster.place, stdout=subprocess.DEVNULL, check=True)
    return {"s": round(time.monotonic() - began, 3)}


def play(
    cluster: Cluster, spikes: float, arguments: argparse.Namespace, say: Callable[[str, dict[str, Any]], None]
) -> str:
    """Gives the record's digest."""
    firing_ms = firing_time(spikes)
    (cluster.place / "model.toml").write_text(model_text(firing_ms))
    cluster.start_all("run", "model.toml", "--out")
    cluster.wait(0)
    report = cluster.report()
    figures = {key: report[key] for key in ("spikes", "simulate_s", "final_save_s")}
    files = [cut_record(folder, firing_ms, arguments) for folder in cluster.folders]
    say("run", figures | {"record_mb": cluster.megabytes(), "files": files})
    middle = firing_ms // 2
    say("read 10 ms", time_reader(cluster, "spikes", "m0", "--from", str(middle), "--to", str(middle + 9)))
    say("read one neuron", time_reader(cluster, "spikes", "m0", "--neurons", "77"))
    say("read all", time_reader(cluster, "spikes", "m0", "--format", "binary"))
    one_neuron = cluster.ask("spikes", "m0", "--neurons", "77")

    cluster.measure(lambda: cluster.start_all("resume", *ENDLESS))
    cluster.await_save()
    for turn in ("a killed rank", "and again"):
        say(turn, cluster.measure(lambda: cluster.signal_rank(1, signal.SIGKILL)))
    cluster.signal_rank(1, signal.SIGUSR1)
    cluster.wait(3)
    say("stop", {"s": cluster.report()["final_save_s"]})
    say("resume", cluster.measure(lambda: cluster.start_all("resume")))
    say("the third disk lost", cluster.replace_disk(2))
    say("the first disk lost", cluster.replace_disk(0))
    cluster.signal_rank(1, signal.SIGUSR1)
    cluster.wait(3)
    cluster.start_all("resume", "--duration", str(cluster.report()["last_step"] + 10))
    cluster.wait(0)
    say("finish", {"s": cluster.report()["final_save_s"], "record_mb": cluster.megabytes()})
    if cluster.report()["record_digest"] != report["record_digest"]:
        raise RuntimeError("the faults have changed the digest")
    if cluster.ask("spikes", "m0", "--neurons", "77") != one_neuron:
        raise RuntimeError("the faults have changed the record")
    return str(report["record_digest"])


def measure_program(program: Path, spikes: float, arguments: argparse.Namespace) -> str:
    def say(what: str, figures: dict[str, Any]) -> None:
        print(f"{program}\t{spikes:.0e}\t{what}\t{json.dumps(figures)}", flush=True)

    with tempfile.TemporaryDirectory(dir=arguments.scratch) as place:
        cluster = Cluster(program.resolve(), Path(place), arguments.machines)
        try:
            return play(cluster, spikes, arguments, say)
        finally:
            for index in cluster.launchers:
                cluster.kill(index)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path)
    parser.add_argument("--spikes", nargs="+", type=float, default=[1e7, 1e8, 1e9])
    parser.add_argument("--machines", type=int, default=8, help="at least 4")
    parser.add_argument("--scratch", type=Path, help="a folder with room for four bytes a spike")
    add_record_options(parser)
    arguments = parser.parse_args()
    for spikes in arguments.spikes:
        if len({measure_program(program, spikes, arguments) for program in arguments.programs}) > 1:
            raise SystemExit("the programs' records differ")


if __name__ == "__main__":
    main()
