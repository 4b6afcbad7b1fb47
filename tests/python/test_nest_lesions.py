"""After a Simulate, a script may set any weights that do not learn."""

import random

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from large_scripts import (
    STILL,
    fresh_kernel,  # noqa: F401
)
from live_scripts import assert_equals_reference, kill_a_rank, start
from spikemux.nest import kernel, listing, static_weights
from spikemux.nest.options import Options
from spikemux.program import attempt

RULE = {"rule": "fixed_indegree", "indegree": 30}  # With many multapses.


class Probe:
    """All sources fire once in each trial, so a target's potential is the sum of its weights."""

    def __init__(self, weight, out=None, **run_options):
        kernel.start(Options(out, run_options={"threads": 2} | run_options))
        self.sources, self.generator = nest.Create("parrot_neuron", 40), nest.Create("spike_generator")
        self.targets = nest.Create("iaf_psc_delta", 12, STILL) + nest.Create("iaf_psc_delta", 8, STILL)
        nest.Connect(self.generator, self.sources)
        if weight == "listed":
            ends = [np.resize(each.tolist(), 300) for each in (self.sources, self.targets)]
            nest.Connect(*ends, "one_to_one", {"weight": np.linspace(-1, 2, 300)})
        else:
            nest.Connect(self.sources, self.targets, RULE, {"weight": weight or nest.random.normal(1, 2)})

    def trial(self):
        self.generator.spike_times = [nest.biological_time + 2]
        self.targets.V_m = 0.0
        nest.Simulate(4)
        return np.array(self.targets.V_m)


@pytest.mark.parametrize("sharing", ["by-source", "by-target", "by-block"])
@pytest.mark.parametrize("weight", [2.0, 0.1, None, "listed"])
def test_the_weights_that_were_set_are_read_delivered_and_kept(weight, sharing, tmp_path):
    probe, draw = Probe(weight, tmp_path, processes=2, sharing=sharing), random.Random(sharing)
    probe.trial()
    every = nest.GetConnections(probe.sources)
    sources, targets, weights = map(np.array, every.get(["source", "target", "weight"]).values())
    for _ in range(14):
        ends = [each[draw.randrange(3) :: draw.choice([1, 1, 7])] for each in (probe.sources, probe.targets)]
        some = nest.GetConnections(*ends)
        own = np.isin(sources, ends[0].tolist()) & np.isin(targets, ends[1].tolist())
        if (kind := draw.randrange(4)) == 0:
            every.weight = weights = weights * 1.1
        elif kind == 1 and len(some) > 1:
            some.weight = weights[own] = np.array(some.weight) / 3 + np.arange(len(some)) % 5
        else:
            some.weight = weights[own] = draw.choice([0.0, 0.0, -0.3, 700.0])
        assert every.weight == weights.tolist()
        sums = [weights[targets == each].sum() for each in probe.targets.tolist()]
        np.testing.assert_allclose(probe.trial(), sums, rtol=0, atol=1e-10 if weight else 1e-5)
    nest.ResetKernel()
    run = spikemux.Run(tmp_path / "run-1")
    np.testing.assert_allclose(np.sort(run.weights("static_synapse")["weight"]), np.sort(weights), rtol=1e-6)
    assert_equals_reference(run.folder)
    branch = spikemux.branch(run, tmp_path / "branch", duration=70, progress=False)
    assert branch.weights("static_synapse").tolist() == run.weights("static_synapse").tolist()


def test_a_lesion_lists_no_connection_and_can_be_healed(monkeypatch):
    monkeypatch.setattr(listing, "MOST_LISTED", 100)
    probe = Probe(0.5)
    for first in range(0, 15, 5):
        probe.trial()
        nest.GetConnections(target=probe.targets[first : first + 5]).weight = 0.0
    assert len(kernel.current().connector.links[-1].overrides) == 1
    assert probe.trial().tolist() == [0] * 15 + [15] * 5
    assert sorted(nest.GetConnections(target=probe.targets[14:16]).weight) == [0] * 30 + [0.5] * 30
    nest.GetConnections(probe.sources).weight = 0.5
    assert probe.trial().tolist() == [15] * 20


def test_the_same_pair_keeps_a_weight_of_its_own_on_each_port():
    def potential(late):
        kernel.start(Options(accepts_any_order=True))
        source = nest.Create("iaf_psc_exp", params={"I_e": 600.0})
        target = nest.Create("iaf_psc_exp_multisynapse", params={"tau_syn": [1.0, 9.0]})
        weights = [10.0, 20.0, 40.0]
        values = {"receptor_type": [2, 1, 2], "weight": [1.0] * 3 if late else weights}
        nest.Connect([1] * 3, [2] * 3, "one_to_one", values)
        nest.Simulate(2)
        nest.GetConnections(source).weight = weights
        nest.Simulate(30)
        return target.V_m

    assert potential(late=True) == potential(late=False) > -70


@pytest.mark.parametrize("obstacle", ["--write-model", "--wiring by-source", "single weights"])
def test_what_cannot_be_set_is_refused_by_name_and_changes_nothing(obstacle, tmp_path, monkeypatch):
    monkeypatch.setattr(static_weights, "MOST_SET_ONE_BY_ONE", 10)
    options = {
        "--write-model": {"write_model": tmp_path / "m.toml"},
        "--wiring by-source": {"wiring": "by-source"},
    }
    kernel.start(Options(accepts_any_order=True, **options.get(obstacle, {})))
    neurons = nest.Create("iaf_psc_exp", 100)
    nest.Connect(neurons, neurons, RULE)
    nest.Simulate(2)
    some = nest.GetConnections(target=neurons[0])
    with pytest.raises(spikemux.UnsupportedError, match=obstacle):
        some.weight = [2.0] * 30 if obstacle == "single weights" else 0.0
    assert some.weight == [1] * 30


def test_a_rule_with_a_mask_takes_a_lesion_whatever_the_wiring():
    kernel.start(Options(wiring="by-source"))
    layer = nest.Create("iaf_psc_delta", params={"I_e": 600.0}, positions=nest.spatial.grid([10, 10]))
    nest.Connect(
        layer,
        layer,
        {"rule": "pairwise_bernoulli", "p": 0.4, "mask": {"circular": {"radius": 0.4}}},
        {"delay": 3.0},
    )
    lone = nest.Create("iaf_psc_delta", params={"I_e": 600.0})
    nest.Simulate(2)
    nest.GetConnections(target=layer[0]).weight = 0.0
    nest.Simulate(40)
    assert layer[0].V_m == lone.V_m != layer[1].V_m


def lesioned(entry, synapse_type="static_synapse", **simulation):
    model = spikemux.Model(20)
    model.document["simulation"] |= simulation
    model.add_synapse_type("learning", "stdp_synapse")
    model.add_population("E", 100, "iaf_psc_exp", first_id=11, params={"I_e": 600})
    gain = entry and {
        "set": [{"source": {"first": 11, "last": 60}, "target": [12, 110], "weight": 0} | entry]
    }
    model.add_projection("E", "E", "fixed_indegree", indegree=30, synapse_type=synapse_type, gain=gain)
    return model


def test_a_branch_may_make_a_lesion(tmp_path):
    run = spikemux.run(lesioned(None), tmp_path / "run", progress=False)
    branch = spikemux.branch(
        run, tmp_path / "branch", model=lesioned({"weight": 0}), duration=30, progress=False
    )
    rows = branch.weights("static_synapse")
    is_cut = (rows["source"] <= 60) & np.isin(rows["target"], [12, 110])
    assert rows["weight"].tolist() == np.where(is_cut, 0, 1).tolist() and is_cut.any()


@pytest.mark.parametrize(
    ("entry", "keys", "words"),
    [
        ({"target": [13, 12]}, {}, "must ascend"),
        ({"target": 5}, {}, "from 11 to 110"),
        ({"source": 111}, {}, "from 11 to 110"),
        ({"weight": 1e300}, {}, "weight"),
        ({"weight": [1, 2]}, {}, "one id"),
        ({"source": [11], "weight": [1, 2]}, {}, "as many entries"),
        ({"source": [12, 11], "target": [13, 13], "weight": [1, 2]}, {}, "sorted by target"),
        ({"weight": 0}, {"synapse_type": "learning"}, "they learn"),
        ({"weight": 0}, {"wiring": "by-source"}, "drawn by source"),
    ],
)
def test_a_bad_set_in_a_model_file_is_refused(entry, keys, words, tmp_path):
    result = attempt("plan", lesioned(entry, **keys).save(tmp_path / "model.toml"))
    assert result.returncode == 2 and words in result.stderr and "model.toml:" in result.stderr


def test_weights_for_which_blocks_do_not_pay_move_no_neuron(tmp_path):
    start(tmp_path, processes=2, checkpoint_every=10)
    for _ in range(32):
        area = nest.Create("iaf_psc_exp", 256, {"I_e": 400.0, "V_m": nest.random.uniform(-70, -55)})
        learning = {"synapse_model": "stdp_pl_synapse_hom", "delay": 10.0}
        nest.Connect(area, area, {"rule": "fixed_indegree", "indegree": 60}, learning)
    jumping = nest.Create("iaf_psc_delta", 2, {"I_e": 370.0})
    nest.Connect(area, jumping, syn_spec={"weight": 0.25, "delay": 10.0})
    nest.Connect(jumping, nest.Create("spike_recorder"))
    nest.Simulate(5)
    nest.GetConnections(area[:99], jumping).weight = 0.1  # which stays a double
    nest.Simulate(20)
    kill_a_rank(random.Random(0))
    nest.Simulate(10)
    nest.ResetKernel()
    run = spikemux.Run(tmp_path / "run-1")
    assert_equals_reference(run.folder)
    branch = spikemux.branch(run, tmp_path / "branch", duration=40, progress=False)
    assert run.report()["block_size"] > branch.report()["block_size"] == 1
