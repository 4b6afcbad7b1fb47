#!/usr/bin/env python3
"""What a silent node costs a learning job under examples/slurm/job.sh, with a long record in a slow folder.

The tests' stand-in for srun starts four tasks, and a fifth node is a spare. One population fires until the
record has the wanted spikes. Then another learns, and two tasks are frozen in turn: the spare replaces the
first, and the job goes on without the second. A loss lasts until the job has passed the step that it had.
"""

import argparse
import json
import os
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from old_record import ENDLESS, GOES_ON, add_record_options, cut_record, firing_time, model_text, wait_until

ROOT = Path(__file__).resolve().parents[2]
NODES = "a,b,c,d,e"
SLURM = {
    "srun": f'[ "$1" = --job-name=watcher ] || exec {sys.executable} {ROOT}/tests/cli/support/srun.py "$@"',
    "squeue": f'case "$*" in *%N) echo 7 {NODES};; *%r) echo 7 7 RUNNING None;; esac',
    "scontrol": 'echo "$3" | tr , "\\n"',
}


def learning_text(firing_ms: int, neurons: int) -> str:
    return f"""[[synapse_type]]
name = "learning"
model = "stdp_pl_synapse_hom"
params = {{ lambda = 1e-7 }}
[[population]]
name = "L"
size = {neurons}
model = "iaf_psc_delta"
[[stimulus]]
model = "dc_generator"
target = "L"
amplitude = 1.0
weight = {{ distribution = "uniform", min = 376.0, max = 400.0 }}
start = {firing_ms}
[[projection]]
source = "L"
target = "L"
rule = "fixed_indegree"
indegree = 2000
synapse_type = "learning"
weight = 0.0001
delay = 10.0
"""


class Job:
    def __init__(self, program: Path, place: Path, library: Path) -> None:
        self.program, self.place, self.folder = program, place, place / "run"
        self.log, self.tally = place / "log", place / "tally"
        self.process: subprocess.Popen[bytes] | None = None
        for name, text in SLURM.items():
            (place / name).write_text(f"#!/bin/sh\n{text}\n")
            (place / name).chmod(0o755)
        self.variables = os.environ | {
            "PATH": f"{place}:{program.parent}:{os.environ['PATH']}",
            "SLURM_JOB_ID": "7",
            "SLURM_MPI_TYPE": "none",
            "SLURM_JOB_NODELIST": NODES,
            "SLURM_TASKS_PER_NODE": "1(x5)",
            "SPIKEMUX_SPARE_NODES": "1",
            "LD_PRELOAD": str(library),
            "SLOW_FOLDER": str(self.folder),
            "SLOW_FOLDER_TALLY": str(self.tally),
        }

    def start(self, delay_us: int, *words: str) -> subprocess.Popen[bytes]:
        self.tally.write_bytes(struct.pack("Q", delay_us).ljust(1 << 16, b"\0"))
        command = ["bash", str(ROOT / "examples/slurm/job.sh"), "model.toml", str(self.folder), *words]
        with self.log.open("w") as log:
            self.process = subprocess.Popen(
                command, cwd=self.place, env=self.variables, stdout=log, stderr=log, start_new_session=True
            )
        return self.process

    def kill(self) -> None:
        if self.process and self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()

    def status(self) -> Any:
        return json.loads(subprocess.check_output([self.program, "status", self.folder, "--json"]))

    def await_words(self, words: str, times: int) -> None:
        def has_come() -> bool:
            if not self.process or self.process.poll() is not None:
                sys.exit(self.log.read_text())
            return self.log.read_text().count(words) >= times

        wait_until(has_come, 0.05)

    def lose(self, node: str) -> dict[str, float]:
        """Gives the seconds until each stage."""
        log, before, began = self.log.read_text(), self.status(), time.monotonic()
        os.kill(int((self.place / f"pid-{node}").read_text()), signal.SIGSTOP)
        figures = {"unsaved_steps": before["done_step"] - before["last_saved_step"]}
        for stage, words in (("left_out_s", "job.sh: leaving out"), ("loaded_s", f"spikemux: {GOES_ON}")):
            self.await_words(words, log.count(words) + 1)
            figures[stage] = round(time.monotonic() - began, 1)
        wait_until(lambda: self.status()["last_saved_step"] > before["done_step"], 0.2)
        return figures | {"saved_further_s": round(time.monotonic() - began, 1)}


def play(job: Job, arguments: argparse.Namespace) -> None:
    firing_ms = firing_time(arguments.spikes)
    (job.place / "model.toml").write_text(model_text(firing_ms) + learning_text(firing_ms, arguments.neurons))
    if job.start(0).wait() != 0:
        sys.exit(job.log.read_text())
    spikes = json.loads((job.folder / "report.json").read_text())["spikes"]
    print(json.dumps({"spikes": spikes, "files": cut_record(job.folder, firing_ms, arguments)}), flush=True)
    job.start(arguments.delay_us, *ENDLESS)
    job.await_words(GOES_ON, 1)
    for node in "ba":
        time.sleep(arguments.learn_s)
        print(f"node {node}", json.dumps(job.lose(node)), flush=True)
    print(job.log.read_text(), file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--library", type=Path, default=Path("build/bench/checkpoint/libslow_folder.so"))
    parser.add_argument("--spikes", type=float, default=1e10)
    parser.add_argument("--neurons", type=int, default=25_000, help="that learn, with 2,000 synapses each")
    parser.add_argument("--learn-s", type=float, default=100, help="before each loss")
    parser.add_argument("--delay-us", type=int, default=1000)
    parser.add_argument("--scratch", type=Path, help="a folder with room for two bytes a spike")
    add_record_options(parser)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.scratch) as place:
        job = Job(arguments.program.resolve(), Path(place).resolve(), arguments.library.resolve(strict=True))
        try:
            play(job, arguments)
        finally:
            job.kill()


if __name__ == "__main__":
    main()
