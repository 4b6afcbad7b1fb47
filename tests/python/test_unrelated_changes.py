"""A script's change leaves the weights that follow a modulator alone, unless it concerns them."""

import random
from pathlib import Path

import numpy as np
import pytest
import spikemux
from live_scripts import kill_a_rank, start
from single_calls import fresh_kernel  # noqa: F401
from spikemux import nest
from spikemux.nest import kernel
from spikemux.nest.nestml import NESTCodeGeneratorUtils
from spikemux.nest.options import Options

NESTML = Path(__file__).parents[1] / "data/nestml"


def of(model):
    return nest.GetConnections(synapse_model=model)


def connect_individual_ones(others, turn):
    pairs = nest.Create("iaf_psc_exp", 20)
    rates = np.linspace(0.001, 0.01, 400).reshape(20, 20)
    nest.CopyModel("stdp_synapse", f"later_{turn}")
    nest.Connect(pairs, pairs, syn_spec={"synapse_model": f"later_{turn}", "lambda": rates})


CHANGES = {
    "individual": lambda others, turn: of("stdp_synapse").set({"lambda": 0.001 * turn}),
    "common": lambda others, turn: nest.SetDefaults("stdp_synapse_hom", {"lambda": 0.001 * turn}),
    "weights": lambda others, turn: of("stdp_synapse").set(weight=2.0 * turn),
    "wider sums": lambda others, turn: nest.SetDefaults("stdp_synapse_hom", {"Wmax": 100.0 * 4**turn}),
    "other dopamine": lambda others, turn: nest.SetDefaults("second", {"b": 0.01 * turn}),
    "other dopamine weights": lambda others, turn: of("second").set(weight=2.0 * turn),
    "connect": connect_individual_ones,
}


def learned(change, in_nestml=False):
    """The weights from the first three cells, which fire in the last slice of some Simulates."""
    nest.ResetKernel()
    neuron, rule, common = "iaf_psc_exp", "stdp_dopamine_synapse", {"A_plus": 0.01, "A_minus": 0.01}
    if in_nestml:
        module, neuron, rule = NESTCodeGeneratorUtils.generate_code_for(
            str(NESTML / "alpha.nestml"),
            str(NESTML / "rewarded.nestml"),
            post_ports=["post_spikes"],
            mod_ports=["rewards"],
        )
        nest.Install(module)
        common = {}
    cells = nest.Create(neuron, 4, {"I_e": [900.0, 800.0, 700.0, 600.0]})
    others = nest.Create("iaf_psc_exp", 2, {"I_e": [650.0, 850.0]})
    nest.Connect(cells[:2], transmitter := nest.Create("volume_transmitter"))
    nest.CopyModel(rule, "rewarded", common | {"volume_transmitter": transmitter})
    nest.CopyModel("stdp_dopamine_synapse", "second", {"volume_transmitter": transmitter})
    nest.Connect(cells, cells, syn_spec={"synapse_model": "rewarded", "weight": 20.0, "delay": 2.0})
    for model in "stdp_synapse", "stdp_synapse_hom", "second":
        nest.Connect(others, others, syn_spec=model)
    nest.Connect(cells, nest.Create("spike_recorder"))
    for turn in range(1, 9):
        nest.Simulate(10.0)
        change(others, turn)
    nest.Simulate(10.0)
    return nest.GetConnections(cells[:3], synapse_model="rewarded").weight


def nothing(others, turn):
    pass


@pytest.mark.parametrize("in_nestml", [False, True])
@pytest.mark.parametrize("name", CHANGES)
def test_a_change_to_another_type_alters_no_bit(name, in_nestml):
    expected = learned(nothing, in_nestml)
    assert 20.0 not in expected
    assert learned(CHANGES[name], in_nestml) == expected


def set_own_weight(others, turn):
    """A little beside its value, so that no spike moves."""
    synapse = of("rewarded")[-1]
    assert synapse.source == 4
    synapse.weight = synapse.weight - 1e-9


def set_same_parameter(others, turn):
    for name in "b", "idle":
        if name in (defaults := nest.GetDefaults("rewarded")):
            nest.SetDefaults("rewarded", {name: defaults[name] + 1e-15})


@pytest.mark.parametrize("in_nestml", [False, True])
@pytest.mark.parametrize("change", [set_own_weight, set_same_parameter])
def test_a_change_within_a_type_leaves_its_other_weights(change, in_nestml):
    assert learned(change, in_nestml) == pytest.approx(learned(nothing, in_nestml), rel=1e-11)


def busy_weights(sets_some):
    """After each pause, those of the last sources. Their drift often turns at a bound, within a slice."""
    nest.ResetKernel()
    rng, delay = np.random.default_rng(4), {"delay": 3.0}
    trains = [{"spike_times": np.sort(rng.integers(1, 1200, 24)) / 10} for _ in range(25)]
    parrots = nest.Create("parrot_neuron", 25)
    nest.Connect(nest.Create("spike_generator", 25, trains), parrots, "one_to_one", delay)
    nest.Connect(parrots[0], transmitter := nest.Create("volume_transmitter"), syn_spec=delay)
    common = {"volume_transmitter": transmitter, "tau_n": 10.0, "tau_c": 30.0, "b": 0.2, "Wmax": 2.0}
    nest.CopyModel("stdp_dopamine_synapse", "rewarded", common)
    synapse = {"synapse_model": "rewarded", "receptor_type": 1}
    nest.Connect(parrots[1:13], parrots[13:], syn_spec=synapse | delay)
    others = []
    for turn in range(40):
        nest.Simulate(3.0 if turn % 2 else 1.1)
        if sets_some:
            some = nest.GetConnections(parrots[1:7], synapse_model="rewarded")
            ends = np.add(some.source, some.target) + turn
            some.weight = wanted = np.array([0.0, 2.0, 2.0**-7, 2.0 - 2.0**-7])[ends % 4].tolist()
            assert some.weight == pytest.approx(wanted, abs=1e-13)
        others += nest.GetConnections(parrots[7:13], synapse_model="rewarded").weight
    return others


def test_weights_near_a_bound_read_back_and_leave_the_others():
    assert busy_weights(True) == pytest.approx(busy_weights(False), abs=1e-12)


def change_own_type(others, turn):
    synapses = of("rewarded")
    ends = np.add(synapses.source, synapses.target)
    synapses.weight = wanted = np.array([0.0, 200.0, 30.0])[(ends + turn) % 3].tolist()
    nest.SetDefaults("rewarded", {"A_plus": 0.1 * turn, "b": 0.01 * (turn % 3), "Wmax": 200.0 + 16 * turn**3})
    assert synapses.weight == pytest.approx(wanted, abs=1e-12)


def assert_the_reference_follows(folder):
    nest.ResetKernel()
    (model,) = folder.glob("kept/*/model")
    reference = spikemux.reference(model / "model.toml", folder / "plain", changes=model / "changes.log")
    run = spikemux.Run(model.parent)
    assert spikemux.compare(run, reference)
    assert run.report()["weights_digest"] == reference.report()["weights_digest"]


def change_other_types(others, turn):
    list(CHANGES.values())[turn % len(CHANGES)](others, turn)


@pytest.mark.parametrize("layout", [{"threads": 2}, {"processes": 2}], ids=str)
@pytest.mark.parametrize("change", [change_other_types, change_own_type])
def test_the_reference_follows_such_changes(tmp_path, change, layout):
    kernel.start(Options(out=tmp_path / "kept", run_options=layout))
    learned(change)
    assert_the_reference_follows(tmp_path)


def test_the_reference_follows_weights_near_a_bound(tmp_path):
    kernel.start(Options(out=tmp_path / "kept", run_options={"processes": 2}))
    busy_weights(True)
    nest.Simulate(3.0)
    assert_the_reference_follows(tmp_path)


def test_a_branch_with_narrower_bounds_takes_no_weight_for_a_set_one(tmp_path):
    kernel.start(Options(out=tmp_path / "kept"))
    busy_weights(False)
    nest.Simulate(2.0)
    nest.SetDefaults("rewarded", {"A_minus": 0.0, "A_plus": 0.0, "tau_c": 3.0})
    nest.Simulate(30.0)  # The drift all but ends.
    nest.GetConnections(synapse_model="rewarded").weight = 1.5
    nest.Simulate(0.1)
    duration = nest.biological_time + 0.1
    nest.ResetKernel()
    (manifest,) = tmp_path.glob("kept/*/run.json")
    origin = spikemux.Run(manifest.parent)
    narrower = {"synapse_type.rewarded.params.Wmax": 0.5}
    branch = spikemux.branch(origin, tmp_path / "branch", set=narrower, duration=round(duration, 1))
    assert branch.weights("rewarded")["weight"] == pytest.approx([0.5] * 144, abs=1e-3)


def test_a_recovery_keeps_weights_that_were_set_to_a_bound(tmp_path):
    def change_and_kill(others, turn):
        change_own_type(others, turn)
        if turn in (3, 6):
            kill_a_rank(random.Random(turn))

    expected = learned(change_own_type)
    start(tmp_path, processes=2, checkpoint_every=3)
    assert learned(change_and_kill) == expected
    nest.ResetKernel()
    (manifest,) = tmp_path.glob("*/run.json")
    assert spikemux.Run(manifest.parent).report()["recoveries"] > 0
