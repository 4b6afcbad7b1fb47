"""Scripts whose static synapses are drawn at each spike."""

import pytest
import spikemux
import spikemux.nest as nest
from script_commands import run_text
from spikemux.nest import kernel
from spikemux.nest.options import Options

RULE = {"rule": "fixed_indegree", "indegree": 80}


def pairs_of(sources, targets):
    return sorted(zip(sources, targets, strict=True))


@pytest.mark.parametrize("model", ["static_synapse", "stdp_pl_synapse_hom"])
@pytest.mark.parametrize("change", [None, "number", "distribution"])
def test_a_run_has_the_pairs_that_the_script_saw_before_it_set_their_weights(tmp_path, model, change):
    kernel.start(Options(out=tmp_path, wiring="by-source"))
    neurons = nest.Create("iaf_psc_exp", 300, {"I_e": 500.0})
    weight = nest.random.exponential() if change == "number" else nest.random.uniform(1.0, 2.0)
    nest.CopyModel(model, "own")
    nest.Connect(neurons, neurons, RULE, {"synapse_model": "own", "weight": weight})
    seen = pairs_of(nest.GetConnections().source, nest.GetConnections().target)
    if change:
        nest.GetConnections().weight = 3.0 if change == "number" else nest.random.uniform(2.0, 3.0)
    nest.Simulate(20)
    kernel.start(Options())
    rows = spikemux.Run(tmp_path / "run-1").weights("own")
    assert pairs_of(rows["source"], rows["target"]) == seen


def test_the_option_gives_another_network_whose_weights_can_be_scaled(tmp_path):
    text = f"""import nest
a = nest.Create("iaf_psc_exp", 600, {{"I_e": nest.random.uniform(350.0, 500.0)}})
nest.Connect(a, a, {RULE}, {{"weight": 2.0, "delay": 2.0}})
nest.Connect(a, spikes := nest.Create("spike_recorder"))
nest.Simulate(20.5)
nest.Simulate(19.5)
nest.GetConnections(a, a).weight = 6.0
nest.Simulate(40)
print(sorted(zip(spikes.events["times"], spikes.events["senders"])))
"""
    options = [(), ("--wiring", "by-source", "--out", "kept"), ("--wiring", "by-source", "--processes", "2")]
    usual, drawn, again = (run_text(text, *each, folder=tmp_path).stdout for each in options)
    assert "" != usual != drawn == again != ""
    report = spikemux.Run(tmp_path / "kept/run-1").report()
    assert report["memory_bytes"]["synapses"] < report["synapses"] / 10
