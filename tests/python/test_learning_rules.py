"""The declared learning rules, through the program's commands. tests/data/pynest has NEST's results."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import spikemux
from spikemux import nest

RULES = {
    "vogels_sprekeler_synapse": "eta = 0.1, Wmax = 100.0, tau = 3.0",
    "stdp_triplet_synapse": "Aplus_triplet = 0.1, tau_plus = 3.0",
    "stdp_nn_symm_synapse": "tau_plus = 3.0",
    "stdp_nn_restr_synapse": "tau_plus = 3.0",
    "stdp_nn_pre_centered_synapse": "tau_plus = 3.0, Kplus = 2.0",
}
NETWORK = """
[simulation]
duration_ms = 400.0
[[population]]
name = "cells"
size = 60
model = "iaf_psc_exp"
[[stimulus]]
model = "poisson_generator"
target = "cells"
rate = 2000.0
weight = 100.0
"""
PROJECTION = """
[[synapse_type]]
name = "{rule}"
model = "{rule}"
params = {{ {parameters} }}
[[projection]]
source = "cells"
target = "cells"
rule = "fixed_indegree"
indegree = 10
synapse_type = "{rule}"
weight = {{ distribution = "uniform", min = 5.0, max = 25.0 }}
delay = {{ distribution = "uniform", min = 1.0, max = 5.0 }}
"""
OPTIONS = {"progress": False, "checkpoint_every": 20, "weights_every": "4checkpoints"}


def write_model(path, rules=RULES):
    path.write_text(NETWORK + "".join(PROJECTION.format(rule=each, parameters=RULES[each]) for each in rules))
    return path


def weights(run):
    return np.array([run.weights(rule)["weight"] for rule in RULES])


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return write_model(tmp_path_factory.mktemp("rules") / "model.toml")


@pytest.fixture(scope="module")
def whole(model):
    return spikemux.run(model, model.with_name("whole"), progress=False)


@pytest.fixture(scope="module")
def origin(model):
    return spikemux.run(model, model.with_name("origin"), duration=210, processes=2, **OPTIONS)


def test_a_resumed_run_has_the_references_spikes_and_weights(model, whole, tmp_path):
    spikemux.run(model, tmp_path / "run", duration=130, processes=3, **OPTIONS)
    run = spikemux.resume(tmp_path / "run", duration=400, processes=2, threads=2, progress=False)
    reference = spikemux.reference(model, tmp_path / "reference")
    assert len(run.spikes()) > 200
    assert spikemux.compare(run, reference) and spikemux.verify(run)
    assert run.report()["weights_digest"] == reference.report()["weights_digest"]
    assert np.array_equal(weights(run), weights(whole))


def test_a_branch_without_changes_goes_on_as_the_run_does(origin, whole, tmp_path):
    branch = spikemux.branch(origin, tmp_path / "branch", duration=400, **OPTIONS)
    assert np.array_equal(weights(branch), weights(whole))
    assert (weights(branch) != weights(origin)).mean(axis=1).min() > 0.5


def test_a_gain_scales_only_its_own_weights(origin, tmp_path):
    """The learning rates are 0 in the branch, so only the gain acts."""
    rule = "stdp_nn_pre_centered_synapse"
    changes = {"projection.4.gain": 0.5, f"synapse_type.{rule}.params.lambda": 0}
    branch = spikemux.branch(origin, tmp_path / "branch", duration=220, set=changes, **OPTIONS)
    assert branch.weights(rule)["weight"] == pytest.approx(origin.weights(rule)["weight"] / 2, rel=1e-12)


def test_a_branch_takes_a_new_tau_minus_triplet(origin, whole, tmp_path):
    changes = {"population.cells.params.tau_minus_triplet": 10}
    branch = spikemux.branch(origin, tmp_path / "branch", duration=400, set=changes, **OPTIONS)
    means = [each.weights("stdp_triplet_synapse")["weight"].mean() for each in (branch, whole)]
    assert means[0] < means[1]


@pytest.mark.parametrize(
    "key, message",
    [
        ("vogels_sprekeler_synapse.params.tau", "a longer tau needs spikes that the origin has forgotten"),
        ("stdp_triplet_synapse.params.tau_plus", "a longer tau_plus needs spikes"),
        ("stdp_triplet_synapse.params.Kplus_triplet", "that initial value"),
        ("stdp_nn_pre_centered_synapse.params.Kplus", "that initial value"),
    ],
)
def test_a_branch_refuses_what_needs_forgotten_spikes(key, message, origin, tmp_path):
    with pytest.raises(spikemux.InputError, match=message):
        spikemux.branch(origin, tmp_path / "branch", duration=400, set={f"synapse_type.{key}": 9})


@pytest.mark.parametrize("rule, size", [("stdp_triplet_synapse", 8), ("stdp_nn_pre_centered_synapse", 16)])
def test_forecasts_count_all_that_a_synapse_keeps(rule, size, tmp_path):
    model = write_model(tmp_path / "model.toml", [rule])
    assert spikemux.plan(model, processes=2, threads=1)["weight_bytes"] == 300 * size
    assert (
        spikemux.rehearse(model, processes=2, threads=1, rate=20)["rehearsal"]["weight_bytes"] == 300 * size
    )


def with_protocol(path, keys, rule="stdp_triplet_synapse"):
    text = write_model(path, [rule]).read_text()
    path.write_text(text.replace("[[projection]]", keys + "\n[[projection]]"))
    return path


def sums_onto_targets(run):
    listed = run.weights("stdp_triplet_synapse")
    return np.bincount(listed["target"], listed["weight"])[1:]


@pytest.mark.parametrize("keys", ["sum = 170.0", "mean = 17.0, method = 'shift'"])
def test_a_round_gives_each_target_the_sum(keys, tmp_path):
    model = with_protocol(tmp_path / "model.toml", f"normalization = {{ interval = 10.0, {keys} }}")
    origin = spikemux.run(model, tmp_path / "origin", duration=210, processes=2, **OPTIONS)
    assert sums_onto_targets(origin) == pytest.approx(170, rel=1e-13)
    same = spikemux.branch(origin, tmp_path / "same", duration=400, **OPTIONS)
    assert spikemux.compare(same, spikemux.reference(model, tmp_path / "reference")) and spikemux.verify(
        origin
    )
    stop = {"synapse_type.stdp_triplet_synapse.normalization.stop": 300}
    free = spikemux.branch(origin, tmp_path / "free", duration=400, set=stop, **OPTIONS)
    assert sums_onto_targets(free).std() > 0.1
    assert spikemux.rehearse(model, processes=2, threads=1, rate=20)["rehearsal"]["weight_bytes"] == 2400


def test_a_schedule_does_what_a_branch_does(tmp_path):
    schedule = "schedule = [{ start = 210.0, params = { Aminus = 0.5 } }]"
    run = spikemux.run(with_protocol(tmp_path / "phases.toml", schedule), tmp_path / "run", **OPTIONS)
    origin = spikemux.run(
        with_protocol(tmp_path / "plain.toml", ""), tmp_path / "origin", duration=210, **OPTIONS
    )
    change = {"synapse_type.stdp_triplet_synapse.params.Aminus": 0.5}
    branch = spikemux.branch(origin, tmp_path / "branch", duration=400, set=change, **OPTIONS)
    assert run.report()["weights_digest"] == branch.report()["weights_digest"]
    assert sums_onto_targets(run).mean() < sums_onto_targets(origin).mean()
    with pytest.raises(spikemux.InputError, match="its schedule has set another value"):
        spikemux.branch(run, tmp_path / "late", duration=500, set=change)


@pytest.mark.parametrize(
    "keys, message",
    [
        ("normalization = { interval = 10.0 }", "either sum or mean"),
        ("normalization = { interval = 0.0, sum = 1 }", "interval must be above 0"),
        ("normalization = { interval = 1.0, sum = -1 }", "sum must be above 0"),
        ("schedule = [{ start = 5.0, params.tau_plus = 1 }]", "cannot change tau_plus"),
        ("schedule = [{ start = 5.0, params.Wmax = -1 }]", "cannot change the sign"),
        (
            "schedule = [{ start = 5.0, params = {} }, { start = 5.0, params = {} }]",
            "later than the one before",
        ),
    ],
)
def test_a_wrong_protocol_is_refused(keys, message, tmp_path):
    with pytest.raises(spikemux.InputError, match=message):
        spikemux.plan(with_protocol(tmp_path / "model.toml", keys), processes=1, threads=1)


def test_dopamine_goes_through_branches_and_forecasts(tmp_path):
    model = with_protocol(tmp_path / "model.toml", "volume_transmitter = 61")
    text = model.read_text().replace("stdp_triplet", "stdp_dopamine").replace("Aplus_triplet", "b")
    text += "[[population]]\nname = 'reward'\nsize = 1\nmodel = 'volume_transmitter'\n"
    model.write_text(text + "[[projection]]\nsource = 'cells'\ntarget = 'reward'\nrule = 'all_to_all'\n")
    origin = spikemux.run(model, tmp_path / "origin", duration=210, processes=2, **OPTIONS)
    same = spikemux.branch(origin, tmp_path / "same", duration=400, processes=3, **OPTIONS)
    reference = spikemux.reference(model, tmp_path / "reference")
    assert spikemux.compare(same, reference) and spikemux.verify(origin)
    assert same.report()["weights_digest"] == reference.report()["weights_digest"]
    higher = {"synapse_type.stdp_dopamine_synapse.params.b": 9}
    other = spikemux.branch(origin, tmp_path / "other", duration=400, set=higher, **OPTIONS)
    means = [each.weights("stdp_dopamine_synapse")["weight"].mean() for each in (same, other)]
    assert means[0] != pytest.approx(means[1], rel=0.01)
    with pytest.raises(spikemux.InputError, match="cannot be scaled"):
        spikemux.branch(origin, tmp_path / "scaled", duration=400, set={"projection.0.gain": 0.5})
    assert spikemux.rehearse(model, processes=2, threads=1, rate=20)["rehearsal"]["weight_bytes"] == 4800
    model.write_text(text.replace("= 61", "= 60"))
    with pytest.raises(spikemux.InputError, match="the id of a volume_transmitter"):
        spikemux.plan(model, processes=1, threads=1)


def test_a_weight_recorder_has_each_passage_with_its_weight(tmp_path):
    model = with_protocol(tmp_path / "model.toml", "")
    recorder = (
        "[[recorder]]\nname = 'seen'\nmodel = 'weight_recorder'\nsynapse_type = 'stdp_triplet_synapse'\n"
    )
    model.write_text(
        model.read_text() + recorder + "senders = { first = 1, last = 30 }\ntargets = [2, 7, 40]\n"
    )
    spikemux.run(model, tmp_path / "run", duration=130, processes=3, **OPTIONS)
    run = spikemux.resume(tmp_path / "run", duration=400, processes=2, threads=2, progress=False)
    assert spikemux.compare(run, spikemux.reference(model, tmp_path / "reference"))
    events, listed = run.traces("seen"), run.weights("stdp_triplet_synapse")
    listed = listed[(listed["source"] <= 30) & np.isin(listed["target"], [2, 7, 40])]
    counts = np.bincount(run.spikes().ids, minlength=61)[listed["source"]]
    assert len(events) == counts.sum() > 20
    assert set(listed["weight"][counts > 0]) <= set(events["weight"])


def test_a_weight_recorder_works_beside_thousands_of_samples_in_an_interval(tmp_path):
    model = spikemux.Model(duration_ms=20)
    model.add_population("cells", 500, "iaf_psc_exp", params={"I_e": spikemux.uniform(600, 900)})
    model.add_synapse_type("learning", "stdp_synapse")
    model.add_projection("cells", "cells", "one_to_one", synapse_type="learning", delay=3.0)
    model.add_recorder("V", "multimeter", "cells", record_from=["V_m"], interval=0.1)
    model.document["recorder"] += [{"name": "seen", "model": "weight_recorder", "synapse_type": "learning"}]
    run = spikemux.run(model, tmp_path / "run", processes=1, progress=False)
    assert len(run.traces("seen")) == len(run.spikes()) > 500
    assert spikemux.compare(run, spikemux.reference(model, tmp_path / "reference"))


def test_a_script_sees_a_transmitter_and_a_weight_recorder_as_in_nest():
    nest.ResetKernel()
    cells = nest.Create("iaf_psc_exp", 3, {"I_e": 600.0})
    nodes = {model: nest.Create(model) for model in ("volume_transmitter", "weight_recorder")}
    nest.CopyModel("stdp_dopamine_synapse", "rewarded", nodes)
    nest.Connect(cells, nodes["volume_transmitter"])
    nest.Simulate(100.0)
    assert nest.local_spike_counter == 24  # As in NEST 3.11.
    assert nest.GetNodes({"element_type": "neuron"}) == cells
    assert nest.GetDefaults("rewarded", list(nodes)) == list(nodes.values())
    nest.ResetKernel()


def test_stored_runs_stay_valid(whole):
    """A run is known by these, so no later list of rules or way of computing them may change them."""
    report = whole.report()
    assert (report["model_digest"], report["weights_digest"]) == ("506a872567a208dd", "87741ea85b7b9338")


# A new baseline is refused within a slice.
@pytest.mark.parametrize(("pause_ms", "baseline"), [(100.4, 0.0), (100.0, 0.5)])
def test_the_reference_follows_a_script_whose_change_builds_the_rows_anew(tmp_path, pause_ms, baseline):
    (tmp_path / "script.py").write_text(
        f"pause_ms, baseline = {pause_ms}, {baseline}"
        + """
import nest
cells = nest.Create("iaf_psc_exp", 4, {"I_e": [400.0, 500.0, 700.0, 1500.0]})
nest.Connect(cells, transmitter := nest.Create("volume_transmitter"))
nest.CopyModel("stdp_dopamine_synapse", "rewarded", {"volume_transmitter": transmitter, "A_plus": 0.1})
for model in "static_synapse", "stdp_nn_pre_centered_synapse", "stdp_triplet_synapse", "rewarded":
    nest.Connect(cells, cells, syn_spec={"synapse_model": model, "weight": 20.0})
nest.Connect(cells, nest.Create("spike_recorder"))
nest.Normalize("stdp_triplet_synapse", 0.7, mean=30.0)
nest.SetDefaults("rewarded", {"weight_recorder": nest.Create("weight_recorder")})
nest.Simulate(pause_ms)
assert abs(sum(nest.GetConnections(synapse_model="stdp_triplet_synapse").weight) - 16 * 30) < 1
nest.Normalize("stdp_triplet_synapse", None)
nest.Normalize("stdp_nn_pre_centered_synapse", 25.1, sum=50.0, method="shift")
nest.GetConnections(cells[0], synapse_model="rewarded").weight = 7.1
assert set(nest.GetConnections(cells[0], synapse_model="rewarded").weight) == {7.1}
nest.SetDefaults("rewarded", {"b": baseline, "A_minus": 1.0})
cells.tau_minus_triplet = 20.0
nest.GetConnections(synapse_model="static_synapse").weight = 40.0
nest.Simulate(100)
"""
    )
    command = [sys.executable, "-m", "spikemux.nest", "--processes", "2", "--out", "kept", "script.py"]
    package = {"PYTHONPATH": str(Path(spikemux.__file__).parents[1])}
    subprocess.run(command, cwd=tmp_path, env=os.environ | package, check=True)
    run, model = spikemux.Run(tmp_path / "kept/run-1"), tmp_path / "kept/run-1/model"
    reference = spikemux.reference(model / "model.toml", tmp_path / "plain", changes=model / "changes.log")
    assert spikemux.compare(run, reference)
    assert run.report()["weights_digest"] == reference.report()["weights_digest"]
