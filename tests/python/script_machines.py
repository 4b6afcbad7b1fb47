"""Gives a PyNEST script's command on several machines, which have folders of their own."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import spikemux
from ports import reserve_ports
from script_commands import environment, run_text
from spikemux.program import program_path

PATIENCE_S = 280  # Below the default --timeout, which no test may wait out.
EVICTING = ("--evict-after", "3")
SERVED, FAILED, KILLED = (0, ""), (3, ""), (-signal.SIGKILL, "")
# A script rests in `rest` until the test lets it go on.
NETWORK = """
import os, sys, time
import nest
import numpy as np
def rest():
    if "RESTING" in os.environ:
        open(os.environ["RESTING"], "x").close()
        while os.path.exists(os.environ["RESTING"]):
            time.sleep(0.01)
def build():
    global neurons, recorder, meter, synapses
    neurons = nest.Create("iaf_psc_exp", 20, {"I_e": 400.0 + np.arange(20)})
    neurons += nest.Create("iaf_psc_alpha", 9, {"I_e": 500.0})
    learning = {"synapse_model": "stdp_pl_synapse_hom", "delay": nest.random.uniform(1, 3), "weight": 2.0}
    nest.Connect(neurons, neurons, {"rule": "fixed_outdegree", "outdegree": 20}, learning)
    nest.Connect(neurons, neurons, {"rule": "fixed_indegree", "indegree": 20}, learning)
    recorder, meter = nest.Create("spike_recorder"), nest.Create("voltmeter", params={"interval": 10.0})
    nest.Connect(neurons[:5], recorder)
    nest.Connect(meter, neurons[0])
    synapses = nest.GetConnections(neurons, neurons)
def trial(duration=30.3):
    nest.Simulate(duration)
    print(nest.Rank(), nest.local_spike_counter, recorder.n_events, recorder.events["times"].sum())
    print(meter.events["V_m"].sum(), neurons.V_m, sum(synapses.weight))
    neurons[3].V_m = -56.0
    neurons.I_e = 450.0 + recorder.n_events % 50
    synapses.weight = np.multiply(synapses.weight, 0.9)
build()
"""


def alone(text, folder):
    result = run_text(text, "--threads", "1", folder=folder)
    assert result.returncode == 0, result.stderr
    return 0, result.stdout


def wait_until(condition):
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with contextlib.suppress(spikemux.SpikemuxError, OSError):  # The run has not begun.
            if condition():
                return
        time.sleep(0.01)
    raise TimeoutError


class Machines(contextlib.ExitStack):
    def __init__(self, folder, text, count, *options, late=(), order=None):
        """The first has two ranks. Those that are `late` wait for `start`. `order` numbers their folders."""
        super().__init__()
        self._folder, self._options = folder, options
        (folder / "script.py").write_text(text)
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text("the secret of this test\n")
        self.secret = folder / "secret"
        self.hosts = [f"127.0.0.1:{reserve_ports(5, self)}" for _ in range(count)]
        self.folders = [folder / f"machine-{index}" for index in order or range(count)]
        self.commands = {}
        self.callback(self._show_errors)
        for index, own in enumerate(self.folders):
            own.mkdir(exist_ok=True)
            if index not in late:
                self.start(index)

    def start(self, index, *options):
        own, count = self.folders[index], len(self.hosts)
        words = f"--hosts {','.join(self.hosts)} --host-index {index} --secret-file ../secret"
        words += f" --threads 1 --processes {count + 1}"
        variables = {"TMPDIR": own, "RESTING": self._folder / "resting"}
        if (self._folder / "sync").is_symlink():
            mocks = Path(program_path()).parents[1] / "tests/cli/mocks"
            variables |= {"LD_PRELOAD": mocks / "libgates.so", "MOCK_GATES": self._folder}
        with (own / "output").open("w") as output, (own / "errors").open("a") as errors:
            command = subprocess.Popen(
                [
                    sys.executable,
                    "-m",
                    "spikemux.nest",
                    *words.split(),
                    *self._options,
                    *options,
                    "../script.py",
                ],
                cwd=own,
                env=environment() | {name: str(value) for name, value in variables.items()},
                stdout=output,
                stderr=errors,
                start_new_session=True,  # In the caller's, a paused one would get SIGHUP when a shell ends.
            )
        self.commands[index] = self.enter_context(command)
        self.callback(self.lose, index)

    def start_again(self, text, *options):
        """A later job."""
        (self._folder / "script.py").write_text(text)
        for index in range(len(self.hosts)):
            self.start(index, *options)

    def errors(self, index):
        return (self.folders[index] / "errors").read_text()

    def _show_errors(self):
        for index, command in self.commands.items():
            print(f"--- machine {index} ended with {command.returncode}\n{self.errors(index)}")

    def end(self, index):
        """Its status and output."""
        return self.commands[index].wait(PATIENCE_S), (self.folders[index] / "output").read_text()

    def ends(self):
        """They must leave no process behind."""
        ends = [self.end(index) for index in sorted(self.commands)]
        wait_until(lambda: not any(map(self.processes, self.commands)))
        return ends

    def processes(self, index, word=None):
        """All that its command has started, or those with this word in theirs."""
        found = []
        for entry in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                is_there = (entry / "cwd").readlink() == self.folders[index]
                if is_there and (word is None or (entry / "cmdline").read_text().split("\0")[1:2] == [word]):
                    found.append(int(entry.name))
        return found

    def signal(self, index, number, word=None):
        for pid in self.processes(index, word):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def lose(self, index):
        self.signal(index, signal.SIGSTOP)
        wait_until(lambda: self.signal(index, signal.SIGKILL) or not self.processes(index))

    def runs(self, index):
        """Those that are not kept."""
        return [spikemux.Run(each) for each in self.folders[index].glob("spikemux-*/run-*")]

    @contextlib.contextmanager
    def resting(self):
        """Waits until the script rests, and lets it go on after the block."""
        file = self._folder / "resting"
        wait_until(lambda: file.exists() or self.commands[0].poll() is not None)
        assert file.exists()
        yield
        file.unlink()


@contextlib.contextmanager
def held_in_a_long_simulate(folder, text, count, *options):
    """Nothing from step 150,000 on is saved before the release that it gives, so the run awaits its fault."""
    (folder / "sync").symlink_to("checkpoints/step0000@(1[5-9]|2)")
    with Machines(folder, text, count, "--checkpoint-every", "100", *options) as machines:
        wait_until(lambda: any(run.status().last_saved_step > 1000 for run in machines.runs(0)))
        yield machines, (folder / "sync").unlink
