"""A script that goes on after an exception."""

import os
import shutil
import signal
import sys
import tempfile

import pytest
import spikemux
import spikemux.nest as nest
from interruptions import ctrl_c_raises  # noqa: F401
from spikemux.nest import kernel
from spikemux.nest.options import Options


@pytest.fixture(autouse=True)
def fresh_kernel():
    kernel.start(Options())


@pytest.mark.parametrize(
    ("warm_up_ms", "values"),
    [
        (0, {"weight": 20.0, "delay": 0.01}),
        (0, {"weight": 20.0, "delay": [1.0, 2.0]}),
        (0, {"delay": [0.5, 1.0, 0.01]}),
        (0, [{"weight": 20.0}, {"delay": 3.0}, {"tau_plus": 1.0}]),
        (5, {"weight": 0.0, "delay": 2.0}),
        (5, {"weight": 20.0, "delay": 2.0}),
    ],
)
def test_a_refused_set_of_connections_changes_none_of_them(warm_up_ms, values):
    source = nest.Create("iaf_psc_delta", params={"I_e": 500.0})
    targets = nest.Create("iaf_psc_delta", 3, {"tau_m": 1e100})
    nest.Connect(source, targets[0], syn_spec={"weight": 1.0})
    nest.Connect(source, targets[1:], syn_spec={"weight": [[0.5], [0.25]]})
    nest.Simulate(warm_up_ms)
    synapses = nest.GetConnections()
    with pytest.raises(spikemux.SpikemuxError):
        synapses.set(values)
    assert (synapses.weight, synapses.delay) == ([1.0, 0.5, 0.25], [1.0] * 3)
    assert (nest.min_delay, nest.max_delay) == (1.0, 1.0)
    nest.Simulate(20)
    assert targets.V_m == (-69.0, -69.5, -69.75)


def test_refused_kernel_attributes_change_none():
    before = nest.resolution, nest.rng_seed
    for values in ({"resolution": 0.3, "rng_seed": 0}, {"rng_seed": 5, "resolution": 0.00033}):
        with pytest.raises(nest.NESTError):
            nest.set(**values)
        assert (nest.resolution, nest.rng_seed) == before


def list_a_rule():
    return nest.GetConnections().target


def simulate_a_change():
    nest.GetNodes().I_e = 1.0 + nest.biological_time
    nest.Simulate(5)


def begin_anew():
    nest.SetDefaults("stdp_pl_synapse_hom", {"tau_plus": 50.0})
    nest.Simulate(5)


@pytest.mark.usefixtures("ctrl_c_raises")
@pytest.mark.parametrize("action", [list_a_rule, begin_anew, nest.ResetKernel])
def test_a_ctrl_c_while_a_folder_is_removed_stays_one(action, tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    neurons = nest.Create("iaf_psc_exp", 3)
    nest.Connect(neurons, neurons, syn_spec="stdp_pl_synapse_hom")
    for _ in range(3):
        simulate_a_change()

    def strike(frame, event, function):
        if event == "c_return" and function is os.close and frame.f_code.co_filename == shutil.__file__:
            sys.setprofile(None)
            signal.raise_signal(signal.SIGINT)

    sys.setprofile(strike)
    try:
        with pytest.raises(KeyboardInterrupt):
            action()
    finally:
        sys.setprofile(None)
    nest.ResetKernel()
    assert list(tmp_path.iterdir()) == []


def test_values_that_nest_would_shift_past_a_left_out_autapse_are_refused():
    neurons, rule = nest.Create("iaf_psc_exp", 4), {"rule": "one_to_one", "allow_autapses": False}
    with pytest.raises(spikemux.errors.UnsupportedError, match="leaves out an autapse"):
        nest.Connect(neurons[[0, 1]], neurons[[0, 2]], rule, {"weight": [1.0, 2.0]})
    nest.Connect(neurons[[0, 2]], neurons[[1, 2]], rule, {"weight": [3.0, 4.0]})
    assert nest.GetConnections().weight == 3.0


class Millivolts(float):
    unit = "mV"


@pytest.mark.parametrize(
    "use",
    [
        lambda neurons, value: neurons.set(V_m=[value, value]),
        lambda neurons, value: nest.Connect(neurons, neurons[0], syn_spec={"weight": [[1.0, value]]}),
        lambda _, value: nest.random.normal(value),
        lambda _, value: nest.random.uniform(max=value),
        lambda _, value: nest.random.exponential(value),
    ],
)
def test_no_unit_is_dropped_in_a_list_or_a_random_value(use):
    with pytest.raises(spikemux.InputError, match="plain number"):
        use(nest.Create("iaf_psc_exp", 2), Millivolts(3))


def test_a_learning_delay_stays_within_what_connect_gave_its_target():
    source, targets = nest.Create("parrot_neuron"), nest.Create("iaf_psc_exp", 2)
    learning = {"synapse_model": "stdp_pl_synapse_hom"}
    nest.Connect(source, targets, syn_spec=learning | {"delay": [[2.0], [5.0]]})
    nest.Connect(targets[0], targets[1], syn_spec=learning)
    nest.Connect(targets[1], targets[0])
    for delay in (2.1, [5.0, 2.0], nest.random.uniform(3, 4)):
        with pytest.raises(spikemux.errors.UnsupportedError, match="longer delay for a learning synapse"):
            nest.GetConnections(source).delay = delay
    nest.GetConnections(source).delay = 1.0
    nest.GetConnections(source).delay = [2.0, 4.0]
    nest.GetConnections(targets).delay = 5.0
    assert nest.GetConnections().delay == [5.0, 2.0, 4.0, 5.0]


@pytest.mark.parametrize(
    "change",
    [
        lambda neuron, _: neuron.set(I_e=9.0, tau_m=5.0),
        lambda neuron, _: neuron.set(t_ref=5.0),
        lambda _, generators: generators[0].set(rate=5.0),
        lambda _, generators: generators.set(rate=[0.0, 5.0]),
        lambda _, generators: generators.set(stop=5.0),
        lambda *_: nest.Create("dc_generator"),
        lambda neuron, generators: nest.Connect(generators, neuron),
    ],
)
def test_a_change_that_nest_needs_a_prepare_for_is_refused_between_runs(change):
    nodes = nest.Create("iaf_psc_exp"), nest.Create("poisson_generator", 2, {"rate": [0.0, 9.0]})
    with nest.RunManager():
        nest.Run(1)
        change(*nodes)
        for _ in range(2):
            with pytest.raises(spikemux.errors.UnsupportedError, match="between Prepare and Cleanup"):
                nest.Run(1)
    assert nest.biological_time == 1
    nest.Simulate(1)


@pytest.mark.parametrize(
    "before, after",
    [({"stop": 5.0}, {"origin": 10.0}), ({"origin": 20.0}, {"origin": 10.0}), ({}, {"stop": 11.0})],
)
def test_the_run_is_refused_in_which_nest_would_use_a_spike_generators_old_window(before, after):
    generator = nest.Create("spike_generator", params=before)
    with nest.RunManager():
        generator.set(after)
        generator.spike_times = [12.0 - generator.origin]
        nest.Run(11.9)
        with pytest.raises(spikemux.errors.UnsupportedError, match="between Prepare and Cleanup"):
            nest.Run(0.1)


@pytest.mark.parametrize("stop", [1e20, 1e300])
def test_a_stop_beyond_nests_clock_is_never(stop):
    assert nest.Create("dc_generator", params={"stop": stop}).stop == sys.float_info.max
