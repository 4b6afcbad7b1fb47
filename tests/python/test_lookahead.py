"""Runs that go ahead of short Simulates."""

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from spikemux.nest import kernel, runner
from spikemux.nest.lookahead import Lookahead
from spikemux.nest.options import Options
from spikemux.nest.state_samples import StateSamples
from test_nest_scripts import python, run_text

# Each series of Simulates ends with another kind of change or reading.
SERIES = """
import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
drivers = nest.Create("iaf_psc_exp", 3, {"I_e": [450.0, 520.0, 610.0]})
learners = nest.Create("iaf_psc_alpha", 2, {"I_e": [400.0, 430.0]})
current = nest.Create("dc_generator")
recorder = nest.Create("spike_recorder")
meter = nest.Create("voltmeter", params={"interval": 4.0})
nest.CopyModel("stdp_pl_synapse_hom", "learning", {"lambda": 0.05})
nest.Connect(drivers, learners, syn_spec={"synapse_model": "learning", "weight": 32.0})
nest.Connect(learners, drivers, syn_spec={"weight": -64.0, "delay": 2.0})
nest.Connect(current, learners)
nest.Connect(drivers + learners, recorder)
nest.Connect(meter, learners[0])
plastic = nest.GetConnections(synapse_model="learning")


def simulate(calls, duration):
    for _ in range(calls):
        nest.Simulate(duration)
        print(recorder.events["times"].tolist(), np.round(meter.events["V_m"], 3).tolist())
        recorder.n_events = meter.n_events = 0


simulate(4, 7.0)
current.amplitude = 200.0
simulate(6, 5.0)
drivers.V_m = -70.0
simulate(8, 4.3)
nest.SetDefaults("learning", {"lambda": 0.01})
simulate(10, 6.0)
print(sorted(zip(plastic.source, plastic.target, np.round(plastic.weight, 4).tolist(), strict=True)))
simulate(2, 6.0)
simulate(1, 90.0)
simulate(3, 0.4)
print(np.round((drivers + learners).V_m, 5))
simulate(2, 5.0)
# The state is read at the ends that a run has sampled ahead, and between those.
for duration in [2.0] * 9 + [0.7] + [3.0] * 5:
    simulate(1, duration)
    print(np.round((drivers + learners).V_m, 5))
nest.SetDefaults("learning", {"lambda": 0.02})
for _ in range(7):
    simulate(1, 2.0)
    print(np.round(learners.V_m, 5), np.round(sorted(plastic.weight), 4))
drivers[0].V_m = -60.0
simulate(5, 2.0)
print(np.round((drivers + learners).V_m, 5))
"""


@pytest.fixture
def durations(monkeypatch):
    """That of each start of the program."""
    asked = []

    def noting(command):
        return lambda *arguments, **keys: asked.append(keys["duration"]) or command(*arguments, **keys)

    for name in ("run", "resume", "branch"):
        monkeypatch.setattr(runner, name, noting(getattr(spikemux, name)))
    return asked


def driven_neuron(**options):
    kernel.start(Options(**{"run_options": {"threads": 1}} | options))
    neuron, recorder = nest.Create("iaf_psc_exp", params={"I_e": 600.0}), nest.Create("spike_recorder")
    nest.Connect(neuron, recorder)
    return neuron, recorder


def test_many_short_simulates_start_the_program_a_few_times(durations):
    _, recorder = driven_neuron()
    counts = []
    for _ in range(100):
        nest.Simulate(2)
        counts.append(recorder.n_events)
    assert len(durations) < 25
    times = recorder.events["times"]
    _, recorder = driven_neuron()
    nest.Simulate(200)
    assert times.tolist() == recorder.events["times"].tolist()
    assert counts == times.searchsorted(np.arange(2, 201, 2) + 0.01).tolist()
    assert counts[-1] > 10


@pytest.mark.parametrize("warm_up", [10, 10.3])
def test_so_do_those_that_read_the_state(durations, warm_up):
    neuron, _ = driven_neuron()
    meter = nest.Create("voltmeter", params={"interval": 0.1})
    nest.Connect(meter, neuron)
    nest.Simulate(warm_up)
    potentials = []
    for _ in range(100):
        nest.Simulate(2)
        potentials.append(neuron.V_m)
    assert len(durations) < 25
    nest.Simulate(5)
    assert potentials == meter.events["V_m"][round(warm_up * 10) + 19 :: 20][:100].tolist()
    assert len(set(potentials)) > 20


def test_a_run_goes_ahead_only_with_few_samples_of_the_state():
    def steps(size, step):
        driven_neuron()
        nest.Create("iaf_cond_exp", size)
        now = kernel.current()
        return StateSamples(now.nodes.populations, now.settings).steps_from(step, 100, 1000)

    assert steps(1000, 300) == range(300, 1301, 100)
    assert steps(1000, 350) == range(350, 1351, 50)
    assert steps(1000, 310) == range(310, 311)
    assert steps(500_000, 300) == range(300, 501, 100)


@pytest.mark.parametrize("option", ["out", "run_options", "progress"])
def test_some_options_keep_each_run_to_its_simulate(option, durations, tmp_path):
    values = {"out": tmp_path, "run_options": {"checkpoint_every": "never"}, "progress": True}
    driven_neuron(**{option: values[option]})
    for _ in range(4):
        nest.Simulate(2)
    assert durations == [2, 4, 6, 8]


def test_a_failure_beyond_the_script_is_not_its_own(durations):
    neuron, _ = driven_neuron()
    nest.CopyModel("stdp_pl_synapse_hom", "runaway", {"lambda": 1e30, "mu": 2.0, "alpha": 0.0})
    nest.Connect(neuron, neuron, syn_spec={"synapse_model": "runaway", "weight": 1.0})
    for _ in range(11):
        nest.Simulate(2)
    assert max(durations) > 23
    with pytest.raises(spikemux.InputError, match="at 22.8 ms"):
        nest.Simulate(2)


def test_a_script_prints_the_same_as_with_runs_that_stay_behind(tmp_path):
    ahead, behind = (run_text(SERIES, *options, folder=tmp_path) for options in ([], ["--out", "kept"]))
    assert (ahead.returncode, ahead.stderr) == (0, "")
    assert ahead.stdout == behind.stdout


@pytest.mark.parametrize(
    "first", ["neuron.V_m", "nest.GetConnections(neuron, neuron).weight", "neuron.set(I_e=0.0)"]
)
def test_without_checkpoints_a_script_may_still_read_and_change(first):
    def script(**run_options):
        neuron, recorder = driven_neuron(run_options={"threads": 1, **run_options})
        nest.Connect(neuron, neuron, syn_spec="stdp_pl_synapse_hom")
        nest.Simulate(40)
        read = eval(first, {"nest": nest, "neuron": neuron})
        nest.Simulate(40)
        return read, neuron.V_m, recorder.events["times"].tolist()

    assert script(checkpoint_every="never") == script()


def test_a_script_prints_the_same_as_in_nest(tmp_path):
    pytest.importorskip("nest")
    assert run_text(SERIES, folder=tmp_path).stdout == python("script.py", folder=tmp_path).stdout != ""


def series(lookahead, calls):
    beyond = []
    for call in range(calls):
        lookahead.note_call(changes=call == 0)
        beyond.append(lookahead.steps_beyond(10))
    return beyond


def test_a_run_goes_as_far_as_the_series_has_come_or_as_the_last_one_came():
    lookahead = Lookahead()
    lookahead.note_run(wall_s=1.001, simulate_s=0.001, steps=10)
    assert series(lookahead, 5) == [0, 0, 30, 40, 50]
    assert series(lookahead, 6) == [0, 0, 20, 10, 0, 60]


def test_simulates_that_take_long_beside_a_start_run_alone():
    lookahead = Lookahead()
    lookahead.note_run(wall_s=10, simulate_s=9, steps=10)
    assert series(lookahead, 5) == [0] * 5
