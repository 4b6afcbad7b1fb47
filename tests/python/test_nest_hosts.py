"""A PyNEST script on several hosts, which have folders of their own."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
import spikemux
from ports import reserve_ports
from spikemux.program import program_path
from test_nest_scripts import environment, run_text

PATIENCE_S = 280  # Below the default --timeout, which no test may wait out.
NETWORK = """
import os, sys
import nest
import numpy as np
neurons = nest.Create("iaf_psc_exp", 20, {"I_e": 400.0 + np.arange(20)})
neurons += nest.Create("iaf_psc_alpha", 9, {"I_e": 500.0})
learning = {"synapse_model": "stdp_pl_synapse_hom", "delay": nest.random.uniform(1, 3), "weight": 2.0}
nest.Connect(neurons, neurons, {"rule": "fixed_outdegree", "outdegree": 20}, learning)
nest.Connect(neurons, neurons, {"rule": "fixed_indegree", "indegree": 20}, learning)
recorder, meter = nest.Create("spike_recorder"), nest.Create("voltmeter", params={"interval": 10.0})
nest.Connect(neurons[:5], recorder)
nest.Connect(meter, neurons[0])
synapses = nest.GetConnections(neurons, neurons)
nest.Simulate(50)
"""
EVENTS = 'print(recorder.n_events, recorder.events["times"].sum(), meter.events["V_m"].sum())\n'
LONG = """
recorder.n_events = 0
nest.Simulate(50)
neurons.I_e = 450.0
nest.Simulate(20000)
"""
START_TOGETHER = """
import os, time
open("ready", "w").close()
while not all(os.path.exists(f"../host-{index}/ready") for index in range(COUNT)):
    time.sleep(0.05)
"""


class Hosts(contextlib.ExitStack):
    def __init__(self, folder, text, count, *options, held=False):
        """If `held`, nothing from step 150,000 on is saved before `release`, so a run awaits its fault."""
        super().__init__()
        self._gate = folder / "sync"
        gates = {}
        if held:
            self._gate.symlink_to("checkpoints/step0000@(1[5-9]|2)")
            mocks = Path(program_path()).parents[1] / "tests/cli/mocks"
            gates = {"LD_PRELOAD": str(mocks / "libgates.so"), "MOCK_GATES": str(folder)}
        if "--timeout" in options and float(options[options.index("--timeout") + 1]) < PATIENCE_S:
            text = START_TOGETHER.replace("COUNT", str(count)) + text  # It is too short for Python's start.
        (folder / "script.py").write_text(text)
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text("the secret of this test\n")
        hosts = ",".join(f"127.0.0.1:{reserve_ports(4, self)}" for _ in range(count))
        self.folders = [folder / f"host-{index}" for index in range(count)]
        self.processes = []
        self._error_files = []
        self.callback(self._show_errors)
        for index, own in enumerate(self.folders):
            own.mkdir()
            words = f"--hosts {hosts} --host-index {index} --secret-file ../secret"
            words += f" --threads 1 --processes {count + 1}"
            errors = self.enter_context((folder / f"errors-{index}").open("w"))
            self._error_files.append(Path(errors.name))
            process = subprocess.Popen(
                [sys.executable, "-m", "spikemux.nest", *words.split(), *options, "../script.py", str(index)],
                cwd=own,
                env=environment() | gates | {"TMPDIR": str(own)},
                stdout=subprocess.PIPE,
                stderr=errors,
                text=True,
                start_new_session=True,  # In the caller's, a paused host would get SIGHUP when a shell ends.
            )
            self.processes.append(self.enter_context(process))
            self.callback(process.kill)

    @property
    def errors(self):
        return [file.read_text() for file in self._error_files]

    def _show_errors(self):
        for index, (process, errors) in enumerate(zip(self.processes, self.errors, strict=False)):
            print(f"--- host {index} ended with {process.returncode}\n{errors}")

    def ends(self, count=None):
        """The status and output of all scripts, or of the first ones."""
        deadline = time.monotonic() + PATIENCE_S
        outputs = [
            each.communicate(timeout=deadline - time.monotonic())[0] for each in self.processes[:count]
        ]
        return [(each.returncode, text) for each, text in zip(self.processes, outputs, strict=False)]

    def release(self):
        self._gate.unlink()

    def runs_left(self, index):
        return sorted(self.folders[index].glob("spikemux-*/run-*"))

    def kill_in_the_long_run(self, index, beyond_step=1000):
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            for folder in self.runs_left(index):
                with contextlib.suppress(spikemux.SpikemuxError):
                    status = spikemux.Run(folder).status()
                    if status.last_saved_step > beyond_step and status.pids:
                        script = self.processes[index].pid
                        launchers = Path(f"/proc/{script}/task/{script}/children").read_text().split()
                        for pid in [*map(int, launchers), *status.pids, script]:
                            with contextlib.suppress(ProcessLookupError):
                                os.kill(pid, signal.SIGKILL)
                        return self.release()
        pytest.fail("the long run was not seen")


def alone(text, folder):
    result = run_text(text, "--threads", "1", arguments=["0"], folder=folder)
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_every_host_reads_and_sets_the_state_and_learned_weights(tmp_path):
    text = NETWORK + "neurons[3].V_m = -56.0\nsynapses.weight = np.multiply(synapses.weight, 3)\n"
    text += "nest.Simulate(30)\nprint(neurons.V_m, synapses.weight)"
    with Hosts(tmp_path, text, 3) as hosts:
        assert hosts.ends() == [(0, alone(text, tmp_path))] * 3
        assert not any(map(hosts.runs_left, range(3)))


@pytest.mark.parametrize("reader", [0, 2])
def test_one_host_reads_while_the_others_go_on_or_end(reader, tmp_path):
    def text(rank):
        reading = f"if nest.Rank() == {rank}:\n    print(neurons.V_m, synapses.weight)\n"
        return f"{NETWORK}{reading}nest.Simulate(30)\n{reading}"

    expected = alone(text(0), tmp_path)
    with Hosts(tmp_path, text(reader), 3) as hosts:
        assert hosts.ends() == [(0, expected if index == reader else "") for index in range(3)]


def test_the_others_wait_for_a_first_host_that_lives_and_link_again(tmp_path):
    text = """
import contextlib, gc, socket, time, nest
def dawdle():
    for _ in range(20 * (nest.Rank() == 0)):
        time.sleep(0.5)
        for each in gc.get_objects():
            with contextlib.suppress(OSError):
                if type(each) is socket.socket and each.getpeername():
                    each.shutdown(socket.SHUT_RDWR)
dawdle()
neuron = nest.Create("iaf_psc_exp", params={"I_e": 300.0})
nest.Simulate(10)
dawdle()
nest.Simulate(10)
print(neuron.V_m)
"""
    with Hosts(tmp_path, text, 2, "--timeout", "9") as hosts:
        assert hosts.ends() == [(0, alone(text.replace("20 *", "0 *"), tmp_path))] * 2


def test_scripts_that_part_say_so(tmp_path):
    with Hosts(tmp_path, NETWORK + "if nest.Rank() == 0:\n    nest.Simulate(5)", 2) as hosts:
        assert hosts.ends() == [(3, "")] * 2
        assert all("have parted" in errors for errors in hosts.errors)


EVICTING = ("--evict-after", "5", "--checkpoint-every", "100")
AFTERWARDS = (
    f"neurons.I_e = 500.0\nnest.Simulate(30)\nif nest.Rank() == 0:\n    {EVENTS}    print(synapses.weight)"
)


@pytest.mark.parametrize("victim", [0, 2])
def test_the_script_goes_on_without_an_evicted_host(victim, tmp_path):
    text = NETWORK + LONG + AFTERWARDS
    with Hosts(tmp_path, text, 3, *EVICTING, held=True) as hosts:
        hosts.kill_in_the_long_run(victim)
        left = [end for index, end in enumerate(hosts.ends()) if index != victim]
        assert left == [(0, alone(text, tmp_path)), (0, "")]


def test_the_script_goes_on_without_a_host_that_died_between_two_simulates(tmp_path):
    text = NETWORK + "if sys.argv[1] == '1':\n    os._exit(9)\n" + AFTERWARDS
    with Hosts(tmp_path, text, 3, *EVICTING) as hosts:
        assert hosts.ends() == [(0, alone(text, tmp_path)), (9, ""), (0, "")]


@pytest.mark.parametrize("reading", ["nest.Rank()", "recorder.events"])
def test_a_host_that_has_acted_as_one_of_the_others_fails_and_keeps_the_record(reading, tmp_path):
    with Hosts(tmp_path, NETWORK + reading + LONG, 3, *EVICTING, held=True) as hosts:
        hosts.kill_in_the_long_run(0)
        assert hosts.ends()[1] == (3, "")
        kept = next(folder for folder in hosts.runs_left(1) if str(folder) in hosts.errors[1])
        assert spikemux.Run(kept).spikes().steps[[0, -1]] // 1000 == pytest.approx([0, 200], abs=1)


def test_any_host_may_count_the_spikes_of_unrecorded_neurons(tmp_path):
    text = "import nest\nnest.Create('iaf_psc_exp', 3, {'I_e': 900.0})\nnest.Simulate(30)\n"
    with Hosts(tmp_path, text + "print(nest.Rank() and nest.local_spike_counter)", 2) as hosts:
        assert hosts.ends() == [(0, "0\n"), (0, "12\n")]
