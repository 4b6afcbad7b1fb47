"""However learned weights come by their size, their sums have room, and a gain only multiplies them."""

import random
import shutil
from pathlib import Path

import pytest
import spikemux.nest as nest
from live_scripts import (
    assert_equals_reference,
    no_program_is_left,  # noqa: F401
    start,
)
from spikemux.program import call

DATA = Path(__file__).parents[1] / "data"
SOURCES = 2000
VOLLEYS = [8.0, 18.0, 28.0, 38.0, 48.0]  # Each is on its way at the next multiple of 10 ms.


def network(out, model, weight, **parameters):
    start(out, processes=2)
    sources = nest.Create("parrot_neuron", SOURCES)
    target = nest.Create("iaf_psc_exp", params={"I_e": 5000.0, "tau_syn_ex": 0.01})
    nest.Connect(nest.Create("spike_generator", params={"spike_times": VOLLEYS}), sources)
    nest.CopyModel(model, "learning", {"lambda": 0.0} | parameters)
    nest.Connect(sources, target, syn_spec={"synapse_model": "learning", "weight": weight, "delay": 3.0})
    meter = nest.Create("multimeter", params={"record_from": ["I_syn_ex"]})
    nest.Connect(meter, target)
    return nest.GetConnections(sources, target), meter


def weights(folder, name="learning"):
    return {float(row.split(",")[2]) for row in call("weights", folder, "--synapse-type", name).split()[1:]}


def branch(origin, duration, *changes):
    folder = origin.with_name(f"until-{duration}")
    call(
        "branch", origin, "--out", folder, "--duration", str(duration), *(f"--set={each}" for each in changes)
    )
    return folder


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("way", ["Connect", "set", "learning", "gain", "rescale"])
def test_weights_of_any_origin_are_summed_and_a_gain_halves_them(way, seed, tmp_path):
    draw = random.Random(f"{way}{seed}")
    size = 2.0 ** draw.randint(17, 30)
    model = "stdp_synapse_hom" if way == "learning" or seed % 2 else "stdp_pl_synapse_hom"
    bound = {"Wmax": 2.0**31} if model == "stdp_synapse_hom" and way != "learning" else {}
    first = {"Connect": size, "gain": 1.0, "rescale": 1.0}.get(way, float(seed // 2))
    connections, meter = network(tmp_path / "kept", model, first, **bound)
    nest.Simulate(10)
    if way == "set":
        connections.weight = size
    if way == "learning":
        nest.SetDefaults("learning", {"Wmax": size, "lambda": 1.0, "alpha": 0.0, "mu_plus": 0.0})
    nest.Simulate(15)
    nest.SetDefaults("learning", {"lambda": 0.0})
    nest.Simulate(5)
    assert meter.events["I_syn_ex"].max() == SOURCES * (1 if way in ("gain", "rescale") else size)
    nest.ResetKernel()

    folder = tmp_path / "kept/run-1"
    assert_equals_reference(folder)
    change = {"gain": f"gain={size}", "rescale": f"rescale={{at = 30, from = 1, to = {size}}}"}.get(way)
    folder = branch(folder, 40, *([f"projection.0.{change}"] if change else []))
    assert weights(folder) == {size}
    folder = branch(branch(folder, 41), 50, f"projection.0.gain={(size if way == 'gain' else 1) / 2}")
    call("resume", folder, "--duration", "60", "--processes", "1")
    assert weights(folder) == {size / 2}
    call("resume", tmp_path / "kept/run-1", "--duration", "60")


def test_the_gain_with_which_an_earlier_release_made_room_does_not_reach_a_branch(tmp_path):
    """Its script has set one of six weights from 2 to 2^30, and has spikes on their way."""
    origin = shutil.copytree(DATA / "branches-0.7.1/set-weight", tmp_path / "origin")
    assert weights(branch(origin, 60, "projection.0.gain=0.5"), "stdp_synapse") == {1, 2**29}
    same = branch(origin, 70)
    call("resume", origin, "--duration", "70")
    call("compare", origin, same)


@pytest.mark.parametrize("first_ms", [19, 22, 30])
def test_a_script_goes_on_when_weights_without_a_bound_outgrow_their_sums(first_ms, tmp_path):
    synapses, meter = network(tmp_path, "stdp_pl_synapse_hom", 1.0, **{"lambda": 100.0, "alpha": 0.0})
    nest.Simulate(first_ms)
    nest.Simulate(45 - first_ms)
    assert sum(synapses.weight) > 2**26
    synapses.weight = 1e12
    nest.Simulate(10)
    assert meter.events["times"].tolist() == list(range(1, 55))
    nest.ResetKernel()
    assert_equals_reference(tmp_path / "run-1")
