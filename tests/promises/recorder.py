"""Acts as the user of one machine: starts the run, resumes it after failures, and logs all that it sees.

It ends when the run has finished or was stopped on request. It talks to no other machine.
It resumes nothing while a file lies beside its history that has the suffix `.hold`.
"""

import argparse
import hashlib
import json
import os
import re
import select
import shlex
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import IO

from history import Exit, Line, Listeners, Log, Read, Refusal, Sample, Start
from processes import listening_addresses, processes_of
from reference import readings

LINGER_LIMIT_S = 10.0
DYING_S = 0.5  # A killed process loses its command line a moment before the kernel closes its files.
RESTART_DELAY_S = 0.3
MOST_COMMANDS = 100
LISTENING_S = 0.02


class Recorder:
    def __init__(self, settings: argparse.Namespace) -> None:
        self._settings = settings
        self._program: Path = settings.program.resolve()
        self._folder: Path = settings.folder.resolve()
        self._machine: int = settings.machine
        self._log = Log(settings.history)
        self._over = threading.Event()

    def record(self) -> None:
        run = ["run", str(self._settings.model), "--out", str(self._folder)]
        resume = ["resume", str(self._folder)]
        command = [*(run if self._settings.fresh else resume), *self._settings.once]
        self._sample_between_commands()
        watchers = [
            threading.Thread(target=self._repeat, args=(self._sample, self._settings.sample_every)),
            threading.Thread(target=self._repeat, args=(self._inspect, self._settings.read_every)),
        ]
        for watcher in watchers:
            watcher.start()
        try:
            for _ in range(MOST_COMMANDS):
                if self._execute(command):
                    break
                command = resume
                time.sleep(RESTART_DELAY_S)
                while self._settings.history.with_suffix(".hold").exists():
                    time.sleep(RESTART_DELAY_S)
        finally:
            self._over.set()
        for watcher in watchers:
            watcher.join()
        self._read()

    def _execute(self, command: list[str]) -> bool:
        """Runs one command to its end, and tells whether nothing is left to do."""
        wrapper = shlex.split(self._settings.wrapper)
        arguments = [*wrapper, str(self._program), *command, *self._settings.options]
        begin = time.time()
        self._log.add(Start(self._machine, begin, begin, arguments))
        process = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE)
        listener = threading.Thread(target=self._log_lines, args=(process.stderr, begin), daemon=True)
        listener.start()
        status = process.wait()
        listener.join(LINGER_LIMIT_S)
        end = time.time()
        while (lingering := self._processes()) and time.time() < end + LINGER_LIMIT_S:
            time.sleep(0.05)
        checkpoints = sorted(path.name for path in self._folder.glob("checkpoints/step*"))
        report = self._folder / "report.json"
        fresh = report.exists() and report.stat().st_mtime >= begin
        contents = json.loads(report.read_text()) if fresh else None
        self._log.add(Exit(self._machine, begin, end, status, lingering, checkpoints, contents))
        sample = self._sample_between_commands()
        return status == 0 or (sample is not None and sample.state == "stopped" and fresh)

    def _log_lines(self, pipe: IO[bytes], empty_at: float) -> None:
        """A line came after the pipe was last seen empty, however late this thread gets a core."""
        rest, is_open = b"", True
        while is_open:
            asked_at = time.time()
            if not select.select([pipe], [], [], LISTENING_S)[0]:
                empty_at = asked_at
                continue
            chunk = os.read(pipe.fileno(), 1 << 16)
            now, is_open = time.time(), bool(chunk)
            *lines, rest = (rest + (chunk or b"\n")).split(b"\n")
            for text in filter(None, lines):
                self._log.add(Line(self._machine, now, now, text.decode().rstrip(), now - empty_at))

    def _repeat(self, action: Callable[[], object], period_s: float) -> None:
        while not self._over.wait(period_s):
            action()

    def _processes(self) -> list[int]:
        return processes_of(self._folder, self._program)

    def _ask(self, command: str, *options: str) -> tuple[float, "subprocess.CompletedProcess[bytes] | None"]:
        begin = time.time()
        answer = subprocess.run([self._program, command, self._folder, *options], capture_output=True)
        if answer.returncode == 0:
            return begin, answer
        message = answer.stderr.decode().strip()
        self._log.add(Refusal(self._machine, begin, time.time(), command, answer.returncode, message))
        return begin, None

    def _sample_between_commands(self) -> Sample | None:
        sample = self._sample()
        if sample is not None and sample.pids:
            time.sleep(DYING_S)
        return self._sample(idle=not self._processes())

    def _sample(self, idle: bool = False) -> Sample | None:
        begin, answer = self._ask("status", "--json")
        if answer is None:
            return None
        status = json.loads(answer.stdout)
        promised = [status[key] for key in ("state", "done_step", "last_saved_step", "waiting_for", "pids")]
        occasional = status.get("evicted", []), status.get("witness_away")
        written_step = self._written_step()
        sample = Sample(self._machine, begin, time.time(), idle, written_step, *promised, *occasional)
        self._log.add(sample)
        return sample

    def _written_step(self) -> int | None:
        try:
            names = [str(path) for path in self._folder.glob("checkpoints/step*/part*")]
        except FileNotFoundError:
            return None
        found = (re.search(r"step(\d+)-parts\d+-epoch(\d+)/part(\d+)", name) for name in names)
        parts = sorted((int(part[2]), int(part[1]), int(part[3])) for part in found if part)
        newest = {rank: step for epoch, step, rank in parts if epoch == parts[-1][0]}
        return min(newest.values(), default=None)

    def _read(self) -> None:
        for recorder, command in readings(self._settings.model).items():
            begin, answer = self._ask(*command)
            if answer is not None:
                named = re.search(rb"step (\d+)", answer.stderr)
                step = int(named[1]) if named else None
                count, sha256 = answer.stdout.count(b"\n"), hashlib.sha256(answer.stdout).hexdigest()
                self._log.add(Read(self._machine, begin, time.time(), step, count, sha256, recorder))

    def _inspect(self) -> None:
        self._read()
        begin = time.time()
        addresses = listening_addresses(self._processes())
        self._log.add(Listeners(self._machine, begin, time.time(), addresses))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, required=True)
    parser.add_argument("--folder", type=Path, required=True, help="the run's folder")
    parser.add_argument("--history", type=Path, required=True, help="the file to append events to")
    parser.add_argument("--machine", type=int, default=0, help="the host index")
    parser.add_argument("--model", type=Path, required=True)
    parser.add_argument("--fresh", action="store_true", help="begin with `run`, instead of `resume`")
    parser.add_argument("--once", action="append", default=[], help="a flag for the first command only")
    parser.add_argument("--wrapper", default="", help="such as 'mpirun -n 4'")
    parser.add_argument("--sample-every", type=float, default=0.1, metavar="SECONDS")
    parser.add_argument("--read-every", type=float, default=0.7, metavar="SECONDS")
    parser.add_argument("options", nargs="*", help="after `--`: the options of `run` and `resume`")
    Recorder(parser.parse_args()).record()


if __name__ == "__main__":
    main()
