"""A threshold that only a delivery's lost digits could decide is refused. The expected spikes are NEST's."""

import numpy as np
import pytest
import spikemux.nest as nest
from spikemux.nest import kernel
from spikemux.nest.options import Options


def spikes_at_thresholds(thresholds, synapse):
    kernel.start(Options(run_options={"threads": 1}))
    parrot, recorder = nest.Create("parrot_neuron"), nest.Create("spike_recorder")
    still = {"E_L": 0.0, "V_m": 0.0, "V_reset": 0.0, "tau_m": 1e100}
    neurons = nest.Create("iaf_psc_delta", len(thresholds), still | {"V_th": list(thresholds)})
    nest.Connect(nest.Create("spike_generator", params={"spike_times": [2.0]}), parrot)
    nest.Connect(parrot, neurons, syn_spec=synapse)
    nest.Connect(neurons, recorder)
    nest.Simulate(10)
    return recorder.n_events


def released(weight):
    release = {"synapse_model": "tsodyks2_synapse", "weight": weight, "U": 0.01, "u": 0.01}
    return spikes_at_thresholds([weight * 0.01] * 8, release)


def beside_a_larger_one(weight):
    weights = np.append(weight * np.linspace(1, 2, 8)[:-1], 1.1)
    return spikes_at_thresholds(weights.tolist(), {"weight": weights[:, None]})


@pytest.mark.parametrize("spikes", [released, beside_a_larger_one])
def test_a_tiny_jump_that_equals_the_threshold_fires_or_is_refused(spikes):
    assert spikes(1.1e-13) == 8
    with pytest.raises(Exception, match="at least 1e-15 mV apart"):
        spikes(1.1e-27)
