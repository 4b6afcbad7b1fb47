#!/usr/bin/env python3
"""Runs models/learning_cortex.py for an hour of model time, through faults.

Three launchers on this machine stand for machines with their own disks. The assembly is cued before its
training and five seconds before the end, and never in between. Options that this script does not know go to
`spikemux run`.
"""

import argparse
import csv
import json
import os
import secrets
import shutil
import signal
import subprocess
import time
from pathlib import Path

MACHINES = 3
GENERATOR = Path(__file__).parents[2] / "models/learning_cortex.py"
FIRST_CUE_MS, CUE_MS = 5000, 500


class Cluster:
    def __init__(self, program: str, folder: Path, port: int) -> None:
        self.program, self.folder = program, folder
        self.hosts = ",".join(f"127.0.0.1:{port + 10 * machine}" for machine in range(MACHINES))
        self.launchers: dict[int, subprocess.Popen[bytes]] = {}

    def run_of(self, machine: int) -> str:
        return str(self.folder / f"machine{machine}/run")

    def start(self, machine: int, *words: str) -> None:
        place = ["--hosts", self.hosts, "--host-index", str(machine), "--secret-file", "secret"]
        with open(self.folder / f"machine{machine}.log", "a") as log:
            self.launchers[machine] = subprocess.Popen(
                [self.program, *words, *place], cwd=self.folder, stderr=log, start_new_session=True
            )

    def ask(self, command: str, *words: str, machine: int = 0) -> str:
        return subprocess.check_output([self.program, command, self.run_of(machine), *words], text=True)

    def await_step(self, step: float) -> None:
        while True:
            time.sleep(2)
            if any(each.poll() is not None for each in self.launchers.values()):
                raise SystemExit(f"a launcher has ended early; see the logs in {self.folder}")
            has_begun = Path(self.run_of(0), "run.json").exists()
            if has_begun and json.loads(self.ask("status", "--json"))["last_saved_step"] >= step:
                return

    def kill(self, machine: int) -> None:
        if self.launchers[machine].poll() is None:
            os.killpg(self.launchers[machine].pid, signal.SIGKILL)
        self.launchers[machine].wait()

    def kill_a_rank(self) -> None:
        os.kill(json.loads(self.ask("status", "--json", machine=1))["pids"][0], signal.SIGKILL)

    def pause_a_machine(self) -> None:
        os.killpg(self.launchers[2].pid, signal.SIGSTOP)
        time.sleep(10)
        os.killpg(self.launchers[2].pid, signal.SIGCONT)

    def lose_the_first_machine_and_its_disk(self) -> None:
        self.kill(0)
        time.sleep(1)
        shutil.rmtree(self.run_of(0))
        self.start(0, "resume", self.run_of(0))

    def crash_all_machines(self) -> None:
        for machine in range(MACHINES):
            self.kill(machine)
        for machine in range(MACHINES):
            self.start(machine, "resume", self.run_of(machine))


def print_results(cluster: Cluster, last_cue_ms: int, area_size: int) -> None:
    def rates(*words: str) -> list[dict[str, str]]:
        return list(csv.DictReader(cluster.ask("stats", *words).splitlines()))

    rows = rates("--from", "20000", "--to", str(last_cue_ms), "--window", "10000")
    for name in dict.fromkeys(row["population"] for row in rows):
        own = [float(row["rate_hz"]) for row in rows if row["population"] == name]
        print(f"{name}: {min(own):.2f} to {max(own):.2f} Hz in windows of 10 s")
    excitatory = area_size - area_size // 5
    assembly = excitatory // 20
    groups = {
        "cued half": f"1-{assembly // 2}",
        "other half": f"{assembly // 2 + 1}-{assembly}",
        "rest of E0": f"{assembly + 1}-{excitatory}",
    }
    for start in (FIRST_CUE_MS, last_cue_ms):
        for name, ids in groups.items():
            rate = rates("--from", str(start), "--to", str(start + CUE_MS), "--neurons", ids)[0]["rate_hz"]
            print(f"cue at {start} ms, {name}: {float(rate):.1f} Hz")
    report = json.loads(Path(cluster.run_of(0), "report.json").read_text())
    print({key: report[key] for key in ("recoveries", "record_digest", "weights_digest", "synaptic_events")})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("program")
    parser.add_argument("folder", type=Path, help="a new one")
    parser.add_argument("--seconds", type=int, default=3600, help="of model time")
    parser.add_argument("--area-size", type=int, default=1000)
    parser.add_argument("--port", type=int, default=7600)
    options, rest = parser.parse_known_args()

    folder = options.folder.absolute()
    folder.mkdir()
    (folder / "secret").touch(0o600)
    (folder / "secret").write_text(secrets.token_hex())
    (folder / "cortex.toml").write_bytes(
        subprocess.check_output([GENERATOR, f"--area-size={options.area_size}"])
    )
    duration_ms = 1000 * options.seconds
    last_cue_ms = duration_ms - 5000
    rest += ["--duration", str(duration_ms), "--witness", str(folder)]
    rest += ["--set", f"stimulus.cue.repeat.every={last_cue_ms - FIRST_CUE_MS}"]

    cluster = Cluster(str(Path(options.program).absolute()), folder, options.port)
    faults = [
        cluster.kill_a_rank,
        cluster.pause_a_machine,
        cluster.lose_the_first_machine_and_its_disk,
        cluster.crash_all_machines,
    ]
    began = time.monotonic()
    try:
        for machine in range(MACHINES):
            cluster.start(machine, "run", "cortex.toml", "--out", cluster.run_of(machine), *rest)
        for number, fault in enumerate(faults, 1):
            cluster.await_step(10 * duration_ms * number / (len(faults) + 2))
            print(f"{time.monotonic() - began:.0f} s: {fault.__name__}", flush=True)
            fault()
        statuses = [each.wait() for each in cluster.launchers.values()]
    finally:
        for machine in cluster.launchers:
            cluster.kill(machine)
    if any(statuses):
        raise SystemExit(f"the launchers have exited with {statuses}; see the logs in {folder}")
    print(f"{time.monotonic() - began:.0f} s: finished")
    print_results(cluster, last_cue_ms, options.area_size)


if __name__ == "__main__":
    main()
