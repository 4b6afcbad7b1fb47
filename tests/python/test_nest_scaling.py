"""Weights that a script scales between Simulates, and scripts with very many lists of connections."""

import shlex

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from large_scripts import (
    STILL,
    fresh_kernel,  # noqa: F401
)
from spikemux.nest import kernel
from spikemux.nest.options import Options
from spikemux.program import call

LEARNING = "stdp_pl_synapse_hom"


def firing_at(times):
    source = nest.Create("parrot_neuron")
    nest.Connect(nest.Create("spike_generator", params={"spike_times": times}), source)
    return source


@pytest.mark.parametrize("model", ["static_synapse", LEARNING])
def test_each_trial_delivers_the_very_weights_that_were_set_however_they_were_computed(model):
    weights = np.linspace(0.11, 9.7, 60) * np.resize([1, 1, 1 if model == LEARNING else -1], 60)
    nest.SetDefaults(LEARNING, {"lambda": 0.0})
    source, targets = firing_at([7.0, 17.0, 27.0, 37.0]), nest.Create("iaf_psc_delta", 60, STILL)
    nest.Connect(source, targets, syn_spec={"synapse_model": model, "weight": weights[:, None]})
    synapses = nest.GetConnections(source)
    nest.Simulate(9)
    for scaled in (lambda w: w / 3, lambda w: w / w.sum() * 77, lambda w: w + 0.1 * w):
        nest.Simulate(3)
        for _ in range(2):
            weights = scaled(weights)
            synapses.weight = weights.tolist()
        targets.V_m = 0.0
        nest.Simulate(7)
        assert list(targets.V_m) == synapses.weight == weights.tolist()


def test_equal_weights_can_come_to_differ_by_a_bit():
    source, targets = firing_at([7.0]), nest.Create("iaf_psc_delta", 3, STILL)
    nest.Connect(source, targets, syn_spec={"weight": [[1.1], [1.1], [2.0]]})
    nest.Simulate(5)
    nest.GetConnections(source).weight = weights = [2.2, np.nextafter(2.2, 3), 4.0]
    nest.Simulate(4)
    assert list(targets.V_m) == weights


def test_many_lists_share_one_file_and_each_can_still_be_scaled(tmp_path):
    kernel.start(Options(out=tmp_path, accepts_any_order=True))
    source, targets = firing_at([7.0]), nest.Create("iaf_psc_delta", 200, STILL)
    weights = np.arange(1.0, 201.0)
    for first in range(0, 200, 2):
        nest.Connect(
            source, targets[first : first + 2], syn_spec={"weight": weights[first : first + 2, None]}
        )
    nest.Simulate(3)
    weights[40:42] *= 0.3
    nest.GetConnections(source, targets[40:42]).weight = weights[40:42]
    nest.Simulate(6)
    assert list(targets.V_m) == weights.tolist()
    assert [len(list(run.glob("model/*.rows"))) for run in tmp_path.iterdir()] == [1] * len(
        list(tmp_path.iterdir())
    )


def test_the_written_models_provide_for_a_longer_tau_plus(tmp_path, monkeypatch):
    def script(options):
        kernel.start(options)
        nest.SetDefaults(LEARNING, {"tau_plus": 1.0})
        source, target = firing_at([5.0, 1500.0]), nest.Create("iaf_psc_exp", params={"I_e": 400.0})
        nest.Connect(source, target, syn_spec=LEARNING)
        nest.Simulate(500)
        target.I_e = 450.0
        nest.Simulate(900)
        nest.SetDefaults(LEARNING, {"tau_plus": 500.0})
        nest.Simulate(200)
        return nest.GetConnections(source)

    learned = script(Options()).weight
    monkeypatch.chdir(tmp_path)
    script(Options(write_model=tmp_path / "model.toml"))
    for line in kernel.current().writer.summary().splitlines()[1:]:
        call(*(words := shlex.split(line))[1:], "--threads", "1")
    assert spikemux.Run(words[-1]).weights(LEARNING)["weight"].tolist() == [learned]
    assert learned > 2


def test_weights_that_are_only_multiplied_and_divided_are_not_listed_in_the_model(tmp_path):
    kernel.start(Options(out=tmp_path, accepts_any_order=True))
    weights = np.linspace(0.11, 9.7, 60)
    source, targets = firing_at([7.0]), nest.Create("iaf_psc_delta", 60, STILL)
    nest.Connect(source, targets, syn_spec={"weight": weights[:, None]})
    for scaled in (lambda w: w * 0.3, lambda w: w / 7, lambda w: w * 1.9):
        nest.Simulate(1)
        weights = scaled(weights)
        nest.GetConnections(source).weight = weights
    nest.Simulate(6)
    assert list(targets.V_m) == weights.tolist()
    assert not any("exact" in model.read_text() for model in tmp_path.glob("*/model/model.toml"))
