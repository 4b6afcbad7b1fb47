"""Starts the real program, watches it through `status`, and checks its results against the reference."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
PROGRAM = os.environ.get("SPIKEMUX", str(ROOT / "build/bin/spikemux"))
SANITIZED = bool(os.environ.get("SPIKEMUX_SANITIZE"))
MOCKS = Path(os.environ.get("SPIKEMUX_MOCKS", ROOT / "build/tests/cli/mocks"))
MODEL = ROOT / "tests/cli/plastic.toml"
INTERVAL_STEPS = 3

# A run that outlasts any test, so that every fault meets it under load however fast the machine is.
ENDLESS = ("--duration", 100_000_000)
PATIENCE_S = 120


def until(condition, what="a condition"):
    """Looks every 20 ms. In a long wait, a costly look, such as `status`, gets a tenth of the time."""
    began = looked = time.monotonic()
    while not (result := condition()):
        now = time.monotonic()
        assert now < began + PATIENCE_S, f"waited in vain for {what}"
        time.sleep(max(0.02, min(9 * (now - looked), (now - began) / 4, 0.25)))
        looked = time.monotonic()
    return result


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def is_gone(pid):
    """It shows as a zombie once its first thread has ended, but only its last frees its ports and locks."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True
    return "\nState:\tZ" in status and "\nThreads:\t1\n" in status


def report_of(folder):
    return json.loads((Path(folder) / "report.json").read_text())


class Command:
    """A command in the background."""

    def __init__(self, lab, words, folder, **options):
        self.lab = lab
        self.folder = folder
        self.log_file = lab.path / f"command{len(lab.commands)}.log"
        with self.log_file.open("w") as log:
            log.write(f"$ {' '.join(words)}\n")
            log.flush()
            # In the caller's session, a paused rank would get SIGHUP and SIGCONT when the shell ends.
            options["start_new_session"] = True
            self.process = subprocess.Popen(
                words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=lab.path, **options
            )
        self.pid = self.process.pid
        self.last_saved_step = 0

    @property
    def log(self):
        return self.log_file.read_text().partition("\n")[2]

    def children(self):
        """Quicker than `status`."""
        with contextlib.suppress(OSError):
            return [*map(int, Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text().split())]
        return []

    def status(self):
        """Every look also checks that the saved step never goes back."""
        status = self.lab.status(self.folder)
        if status:
            assert self.last_saved_step <= status["last_saved_step"] <= status["done_step"]
            self.last_saved_step = status["last_saved_step"]
        return status

    def when(self, condition, what):
        def look():
            assert self.process.poll() is None, f"ended while waiting for {what}"
            status = self.status()
            return status if status and condition(status) else None

        return until(look, what)

    def when_running(self, ranks=1):
        return self.when(lambda s: s["state"] == "running" and len(s["pids"]) >= ranks, "the run to go")

    def when_replaced(self, pids, ranks):
        """`status` leaves a dead rank out, so the list must be whole again."""
        return self.when(
            lambda s: len(s["pids"]) == len(pids) and all(s["pids"][rank] != pids[rank] for rank in ranks),
            "a restart",
        )

    def when_waiting_for(self, ranks):
        return self.when(
            lambda s: s["state"] == "waiting" and s["waiting_for"] == ranks, f"a wait for {ranks}"
        )

    def when_saved_again(self):
        before = self.when(lambda s: True, "a status")["done_step"]
        return self.when(lambda s: s["state"] == "running" and s["last_saved_step"] > before, "a new save")

    def when_logged(self, text):
        until(lambda: text in self.log, f"the words {text!r}")

    def slow_down(self, is_enough):
        """A move takes 15 s to come. The ranks stand for most of it, which spares the reference."""
        pids, began = self.when_running()["pids"], time.monotonic()
        while not is_enough():
            assert time.monotonic() < began + PATIENCE_S, "waited in vain for neurons to move"
            send(pids, signal.SIGSTOP)
            time.sleep(0.05)
            send(pids, signal.SIGCONT)
            time.sleep(0.001)

    def end(self):
        return self.process.wait(PATIENCE_S)

    def stop(self, number=signal.SIGUSR1):
        self.process.send_signal(number)
        assert self.end() == 3

    def crash(self):
        """As a power cut would, but for the unsynced writes."""
        pids = [*self.status()["pids"], *self.children()]
        self.process.kill()
        self.end()
        until(lambda: all(map(is_gone, pids)), "the ranks to die with their launcher")


class Lab(contextlib.ExitStack):
    def __init__(self, path, audits=True):
        super().__init__()
        self.path = path
        # For a fault test's runs. An audit checks each delivery, but not on the path that users get.
        self.audit = ("--audit",) if audits else ()
        self._has_audited = False
        self.commands = []
        self.callback(self._end_commands)

    def _end_commands(self):
        for command in self.commands:
            command.process.kill()
            command.process.wait()
            print(command.log_file.read_text()[-4000:])
        assert not any("Sanitizer" in command.log for command in self.commands)

    def _note_audit(self, words):
        self._has_audited |= "--audit" in words and "reference" not in words

    def call(self, *words, expect=0, **options):
        self._note_audit(words)
        done = subprocess.run(
            [PROGRAM, *map(str, words)], capture_output=True, text=True, cwd=self.path, timeout=600, **options
        )
        assert expect is None or done.returncode == expect, done.stderr
        return done

    def start(self, *words, folder="run", through=(), **options):
        self._note_audit(words)
        self.commands.append(Command(self, [*map(str, (*through, PROGRAM, *words))], folder, **options))
        self.commands[-1].surroundings = {"through": through, **options}  # for a command that it prints
        return self.commands[-1]

    def start_endless(self, processes, *options, every=30):
        layout = ("--processes", processes, "--threads", 2, "--workers", 1, "--checkpoint-every", every)
        command = self.start("run", MODEL, "--out", "run", *self.audit, *ENDLESS, *layout, *options)
        command.when_running(processes)
        return command

    def status(self, folder="run"):
        """None while the folder holds no run."""
        done = self.call("status", folder, "--json", expect=None)
        assert done.returncode in (0, 2), done.stderr
        return json.loads(done.stdout) if done.returncode == 0 else None

    def report(self, folder="run"):
        return report_of(self.path / folder)

    def soon(self, *folders):
        """A duration a little past what is saved, which ends inside an interval."""
        saved = max(self.status(folder)["done_step"] for folder in folders or ["run"])
        return "--duration", f"{(saved + 301) // 10}.{(saved + 301) % 10}"

    def finish(self, *options):
        """Resumes an endless run to an early end. It must go on from what was saved, and be right."""
        saved = self.status()["last_saved_step"]
        log = self.call("resume", "run", *self.soon(), *options).stderr
        assert self.report()["first_step"] >= saved
        assert saved == 0 or f"going on from step {self.report()['first_step']} " in log
        self.check()

    def check(self, folder="run", model=MODEL):
        report = self.report(folder)
        assert report["state"] == self.status(folder)["state"] == "finished"
        reference = f"reference-{report['model_digest']}-{report['last_step']}"
        if not (self.path / reference).exists():
            duration = report["options"]["duration"]
            self.call("reference", model, "--out", reference, "--duration", duration, "--audit")
        expected = self.report(reference)
        for key in ("last_step", "spikes", "synapses", "synaptic_events", "record_digest", "sample_digest"):
            assert report[key] == expected[key], key
        if report["options"]["audit"] == "on" or (self.audit and self._has_audited):  # It must not get lost.
            assert report["delivery_digest"] == expected["delivery_digest"]
        assert report.get("weights_digest") == expected.get("weights_digest")
        assert f" {expected['spikes']} spikes" in self.call("compare", reference, folder).stdout
