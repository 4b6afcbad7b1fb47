"""Where a script still parts from NEST 3.10. The expected values are NEST's."""

import numpy as np
import pytest
import spikemux.nest as nest
from spikemux.nest import kernel
from spikemux.nest.options import Options


@pytest.fixture(autouse=True)
def fresh_kernel():
    kernel.start(Options(run_options={"threads": 1}))


@pytest.mark.xfail(reason="bug 366: NEST's sort, if built with Boost, scrambles one source's connections")
def test_a_sources_connections_come_in_the_order_of_nests_usual_build():
    neurons = nest.Create("iaf_psc_exp", 6)
    nest.Connect(neurons, neurons)
    assert nest.GetConnections(neurons[0]).target == [1, 4, 6, 2, 3, 5]


@pytest.mark.xfail(reason="bug 450: a tiny release loses its last bits", strict=True)
def test_a_tiny_release_that_equals_the_threshold_fires():
    parrot, recorder = nest.Create("parrot_neuron"), nest.Create("spike_recorder")
    still = {"E_L": 0.0, "V_m": 0.0, "V_reset": 0.0, "tau_m": 1e100}
    neuron = nest.Create("iaf_psc_delta", params=still | {"V_th": 1.1e-27 * 0.01})
    nest.Connect(nest.Create("spike_generator", params={"spike_times": [2.0]}), parrot)
    release = {"synapse_model": "tsodyks2_synapse", "weight": 1.1e-27, "U": 0.01, "u": 0.01}
    nest.Connect(parrot, neuron, syn_spec=release)
    nest.Connect(neuron, recorder)
    nest.Simulate(10)
    assert recorder.n_events == 1


BESIDE_LARGER = pytest.mark.xfail(reason="bug 392: beside larger ones, a tiny weight loses bits", strict=True)


@pytest.mark.parametrize("largest", [2.2e-27, pytest.param(1.1, marks=BESIDE_LARGER)])
def test_a_tiny_jump_that_equals_the_threshold_fires(largest):
    weights = np.append(1.1e-27 * np.linspace(1, 2, 8)[:-1], largest)
    parrot, recorder = nest.Create("parrot_neuron"), nest.Create("spike_recorder")
    still = {"E_L": 0.0, "V_m": 0.0, "V_reset": 0.0, "tau_m": 1e100}
    neurons = nest.Create("iaf_psc_delta", 8, still | {"V_th": weights.tolist()})
    nest.Connect(nest.Create("spike_generator", params={"spike_times": [2.0]}), parrot)
    nest.Connect(parrot, neurons, syn_spec={"weight": weights[:, None]})
    nest.Connect(neurons, recorder)
    nest.Simulate(10)
    assert recorder.n_events == 8
