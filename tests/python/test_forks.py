"""Workers that another thread forks in the midst of a call, as a pool does when it replaces one."""

import pytest
from script_commands import python

# At each event, a thread forks a worker that lives as long as the script. It gets a moment to do so.
FORKING = """
import os, signal, sys, threading
import spikemux, spikemux.nest as nest
lifeline, held = os.pipe()
def fork():
    if os.fork() == 0:
        if (signal.getsignal(signal.SIGTERM), signal.getsignal(signal.SIGINT)) != handlers:
            os.write(1, b"a worker has the handler of a call\\n")
        os.close(held)
        os.read(lifeline, 1)
        os._exit(0)
def fork_beside():
    thread = threading.Thread(target=fork)
    thread.start()
    thread.join(0.2)
handlers = signal.getsignal(signal.SIGTERM), signal.getsignal(signal.SIGINT)
signal.alarm(100)
"""
SCRIPT = """
neuron, recorder = nest.Create("iaf_psc_exp", params={"I_e": 500.0}), nest.Create("spike_recorder")
nest.Connect(neuron, recorder)
nest.Simulate(50)
print(recorder.n_events)
"""
EVENTS = {
    "a start": "sys.addaudithook(lambda event, _: event == 'subprocess.Popen' and fork_beside())",
    "a new handler": (
        "sys.setprofile(lambda frame, event, _: event == 'return' and frame.f_code is signal.signal.__code__"
        " and fork_beside())"
    ),
}


@pytest.mark.parametrize("event", EVENTS)
def test_a_worker_gets_neither_the_pipes_nor_the_handlers_of_a_simulate(event, tmp_path):
    result = python("-W", "ignore", "-c", FORKING + EVENTS[event] + SCRIPT, folder=tmp_path)
    assert (result.returncode, result.stdout) == (0, "3\n"), result.stderr


def test_a_reader_can_be_dropped_while_a_worker_holds_its_pipe(tmp_path):
    text = """
model = spikemux.Model(100)
model.add_population("fast", 1000, "iaf_psc_delta", params={"I_e": 1e5})
batches = spikemux.run(model, "run", progress=False).iter_spikes(batch_size=10)
print(len(next(batches)) > 0)
fork()
batches.close()
"""
    result = python("-W", "ignore", "-c", FORKING + text, folder=tmp_path)
    assert (result.returncode, result.stdout) == (0, "True\n"), result.stderr
