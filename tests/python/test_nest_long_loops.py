"""What a script does many times meets no limit, and takes no more room with each time."""

import tomllib

import numpy as np
import pytest
import spikemux.nest as nest
from later_jobs import PRELUDE, assert_equal_runs, job, undisturbed
from live_scripts import assert_equals_reference, no_program_is_left, start  # noqa: F401
from spikemux.nest import kernel, listing, small_rules, type_values, wiring
from spikemux.program import call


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


WINDOWS = f"""{PRELUDE}
at("start")
cells = nest.Create("iaf_psc_exp", 3, {{"I_e": [700.0, 800.0, 900.0]}})
recorder = nest.Create("weight_recorder")
nest.CopyModel("stdp_synapse", "watched", {{"weight_recorder": recorder}})
nest.Connect(cells, cells, syn_spec="watched")
generators = nest.Create("poisson_generator", 60, {{"rate": np.arange(60.0).tolist()}})
nest.Connect(generators, cells)
nest.Connect(many := nest.Create("iaf_psc_exp", 120), cells)
for turn in range(120):
    recorder.set(origin=nest.biological_time, start=1.0, stop=4.0)
    generators[turn % 3].rate = 100.0 + turn
    many.I_e = np.random.default_rng(turn).uniform(300, 900, len(many))
    nest.Simulate(5.0)
    print(recorder.n_events, recorder.events["weights"].sum(), flush=True)
    at(turn)
"""


def test_a_new_window_takes_no_more_room_after_many(tmp_path):
    size = "print(os.path.getsize('kept/run-1/model/changes.log'), file=sys.stderr)"
    sizes = list(map(int, job(WINDOWS, tmp_path, dict.fromkeys((30, 60, 89, 119), size)).stderr.split()))
    assert sizes[3] - sizes[2] < 1.02 * (sizes[1] - sizes[0])


def test_packed_values_are_the_very_numbers_for_a_branch(tmp_path):
    start(tmp_path)
    neurons, currents = nest.Create("iaf_psc_exp", 500), np.random.default_rng(1).uniform(300, 900, 500)
    nest.Simulate(5.0)
    neurons.I_e = currents
    nest.Simulate(50.0)
    nest.ResetKernel()
    assert (tmp_path / "run-1/model/changes.log").stat().st_size < 13 * len(neurons)
    call("branch", tmp_path / "run-1", "--out", tmp_path / "branch", "--duration", "60")
    [population] = tomllib.loads((tmp_path / "branch/model/model.toml").read_text())["population"]
    assert population["params"]["I_e"] == currents.tolist()


def test_a_script_goes_on_with_the_long_lists_of_release_0_11_0(tmp_path):
    listing_all = "from spikemux.nest import orders, packing\n"
    listing_all += "orders.SHORTEST_RUN = packing.LONGEST_PLAIN_ARRAY = 1 << 30"
    assert job(WINDOWS, tmp_path, {"start": listing_all, 70: "sys.exit()"}).returncode == 0
    log = (tmp_path / "kept/run-1/model/changes.log").read_bytes()
    assert b"recorder = [[" not in log and b"packed" not in log
    assert job(WINDOWS, tmp_path).stdout == undisturbed(WINDOWS, tmp_path)
    assert_equal_runs(tmp_path / "kept", tmp_path / "good/kept")
    assert_equals_reference(tmp_path / "kept/run-1")
