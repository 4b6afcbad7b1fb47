"""What a script does many times meets no limit, and takes no more room with each time."""

import numpy as np
import pytest
import spikemux.nest as nest
from live_scripts import assert_equals_reference, no_program_is_left, start  # noqa: F401
from spikemux.nest import kernel, listing, small_rules, type_values, wiring


@pytest.mark.parametrize(
    "rule", [{"rule": "all_to_all", "allow_autapses": False}, {"rule": "fixed_indegree", "indegree": 3}]
)
def test_connects_with_parameters_of_their_own_meet_no_limit(monkeypatch, rule):
    def simulated():
        start()
        cells = nest.Create("iaf_psc_exp", 12, {"I_e": np.linspace(500, 900, 12)})
        for nth, U in enumerate(np.linspace(0.1, 0.9, 72).tolist()):
            synapse = {"synapse_model": "tsodyks2_synapse", "U": U, "weight": 30.0}
            nest.Connect(cells[nth % 5 :], cells[nth % 12], rule, synapse)
        nest.Simulate(100.0)
        found = nest.GetConnections().get(["source", "target", "U"])
        return cells.V_m, sorted(zip(*found.values(), strict=True))

    expected = simulated()
    for module in (small_rules, wiring):
        monkeypatch.setattr(module, "MOST_PARAMETER_SETS", 70)
    assert simulated() == expected


def test_rules_whose_sets_fit_are_not_listed(monkeypatch):
    """Listing starts the program for each random rule."""
    start()
    cells = nest.Create("iaf_psc_exp", 12)
    for U in np.linspace(0.1, 0.9, 60).tolist():
        synapse = {"synapse_model": "tsodyks2_synapse", "U": U}
        nest.Connect(cells, cells, {"rule": "fixed_indegree", "indegree": 3}, synapse)
    for module in (small_rules, wiring):
        monkeypatch.setattr(module, "MOST_PARAMETER_SETS", 70)
    listed, to_list = [], listing.Listing.listed
    monkeypatch.setattr(listing.Listing, "listed", lambda *link: listed.append(link) or to_list(*link))
    nest.Simulate(1.0)
    assert not listed


def test_later_values_of_synapses_replace_earlier_ones(tmp_path, monkeypatch):
    def simulated(out):
        start(out)
        draw = np.random.default_rng(1)
        cells = nest.Create("iaf_psc_exp", 12, {"I_e": np.linspace(500, 900, 12)})
        for _ in range(2):
            nest.Connect(cells, cells, syn_spec={"synapse_model": "stdp_synapse", "weight": 5.0})
        for turn in range(60):
            nest.Simulate(5.0)
            some = nest.GetConnections(cells[draw.integers(3) * 3 :][:6], cells[draw.integers(2) * 4 :])
            key, values = "alpha" if turn % 7 == 0 else "lambda", draw.random(len(some.source)) / 10
            some.set({key: values.tolist() if turn % 3 else values[0]})
        [values] = kernel.current()._description.wiring.values.values()
        return nest.GetConnections().get(["weight", "lambda", "alpha"]), len(values.state.sections)

    monkeypatch.setattr(type_values, "SMALL_SIZE", np.inf)
    expected, sections = simulated(None)
    monkeypatch.setattr(type_values, "SMALL_SIZE", 0)
    found, fewer = simulated(tmp_path)
    assert found == expected and fewer < sections / 2
    nest.ResetKernel()
    assert_equals_reference(tmp_path / "run-1")


@pytest.mark.parametrize(
    "model, key", [("step_current_generator", "amplitude"), ("inhomogeneous_poisson_generator", "rate")]
)
def test_a_generators_change_does_not_repeat_its_past_levels(tmp_path, model, key):
    start(tmp_path)
    generator = nest.Create(model)
    nest.Connect(generator, nest.Create("iaf_psc_exp"))
    for turn in range(100):
        generator.set({f"{key}_times": [turn + 0.5], f"{key}_values": [1000.125 + turn]})
        nest.Simulate(1.0)
    nest.ResetKernel()
    assert 0 < (tmp_path / "run-1/model/changes.log").read_bytes().count(b"1000.125") < 5


def test_what_is_left_of_a_rule_is_counted_without_a_list(monkeypatch):
    start()
    nest.Create("dc_generator", 7)
    cells = nest.Create("iaf_psc_exp", 100)
    nest.Connect(cells, cells, {"rule": "fixed_indegree", "indegree": 50})
    monkeypatch.setattr(listing, "MOST_LISTED", 2000)
    monkeypatch.setattr("spikemux.nest.synapse_collection.MOST_LISTED", 2000)
    nest.Disconnect(nest.GetConnections(target=cells[-20:]))
    assert nest.num_connections == 80 * 50
    some = nest.GetConnections(cells[:30], cells[:3])
    size = len(some)
    nest.Disconnect(some)
    assert nest.GetKernelStatus()["num_connections"] == 80 * 50 - size < 80 * 50
