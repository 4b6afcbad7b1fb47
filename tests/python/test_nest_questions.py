"""The program that stays loaded for a script's questions about positions."""

import json
import multiprocessing
import os
import select
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
import spikemux
import spikemux.nest as nest
from script_commands import run_text
from spikemux.nest import detached, questions

PATIENCE_S = 120


@pytest.fixture(autouse=True)
def started(monkeypatch):
    """The socket and the process group of each."""
    found = []

    def start(*arguments):
        found.append(detached.start_detached(*arguments))
        return found[-1]

    nest.ResetKernel()
    monkeypatch.setattr(questions, "start_detached", start)
    yield found
    nest.ResetKernel()
    assert all(socket.fileno() < 0 for socket, _ in found)


def highest(number):
    with questions.answer_to("bounds", f"--expression=uniform_int({number} + 1)") as output:
        return json.load(output)[1]


def test_one_program_serves_a_loop_with_mistakes_in_it(started):
    for size in (30, 2, 7):
        layer = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([size, 1], extent=[size, 1]))
        mask = nest.CreateMask("circular", {"radius": 1.1})
        nest.Connect(layer[0], layer, {"rule": "pairwise_bernoulli", "mask": mask})
        assert nest.SelectNodesByMask(layer, [size / 2, 0], mask).tolist() == layer[-1].tolist()
        with pytest.raises(nest.NESTError, match=f"^unknown key 'width_{size}'"):
            nest.CreateMask("circular", {"radius": 1, f"width_{size}": 2})
    assert (nest.num_connections, len(started)) == (6, 1)


def test_threads_and_forked_workers_get_their_own_answers():
    numbers = list(range(1, 40))
    assert highest(5) == 5
    with multiprocessing.get_context("fork").Pool(2) as workers, ThreadPoolExecutor(3) as threads:
        of_workers = workers.map_async(highest, numbers)
        assert list(threads.map(highest, numbers)) == of_workers.get(PATIENCE_S) == numbers


def test_a_program_that_a_signal_has_ended_is_replaced(started):
    assert highest(3) == 3
    ((socket, group),) = started
    os.killpg(group, signal.SIGTERM)
    assert detached.has_news(socket, PATIENCE_S)
    assert highest(4) == 4


def test_an_interrupted_command_ends_and_the_next_gets_its_own_answer(tmp_path, monkeypatch):
    model, choice = spikemux.Model(0), tmp_path / "choice"
    model.add_population("one", 1, "parrot_neuron")
    os.mkfifo(choice)
    writers = []

    def interrupt_once_it_reads(*_):
        writers.append(choice.open("wb"))
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("socket.socket.recv", interrupt_once_it_reads)
        questions.answer_to("connections", model.save(tmp_path / "m.toml"), "--among", choice).__enter__()
    with writers[0] as writer:
        assert detached.has_news(writer, PATIENCE_S, select.POLLERR)  # Its reader is gone.
    assert highest(6) == 6


def test_a_script_may_close_its_standard_input(tmp_path):
    text = """
import os, nest
os.close(0)
layer = nest.Create("iaf_psc_exp", positions=nest.spatial.grid([2, 1]))
nest.Simulate(1)
print(nest.GetPosition(layer), layer.V_m)
"""
    result = run_text(text, "--threads", "1", "--out", "kept", folder=tmp_path)
    assert result.stdout == "[[-0.25, 0.0], [0.25, 0.0]] (-70.0, -70.0)\n", result.stderr
