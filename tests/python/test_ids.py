"""A population's first_id changes the ids that users read and write, and nothing else."""

import shlex
import subprocess

import h5py
import numpy as np
import pytest
import spikemux
from script_commands import run_text
from spikemux.program import program_path

PLAIN = np.arange(1, 7)
SKIPPING = np.array([3, 4, 10, 11, 12, 13])


def network(ids):
    """Three populations of two. The last has no first_id of its own."""
    ids = ids.tolist()
    model = spikemux.Model(20)
    for name, first_id in zip("ABC", (ids[0], ids[2], None), strict=True):
        params = {"I_e": spikemux.normal(900, 100)}
        model.add_population(name, 2, "iaf_psc_exp", first_id=first_id, params=params)
    model.add_projection({"first": ids[1], "last": ids[2]}, "C", "all_to_all", weight=spikemux.normal(50, 9))
    model.add_edges([ids[0], ids[5]], [ids[4], ids[3]], 70, 1.5)
    model.add_stimulus("poisson_generator", "B", rate=9000, neurons=[ids[3], ids[2]], weight=[1, 40])
    model.add_recorder("V", "multimeter", "C", neurons=[ids[5]], record_from=["V_m"])
    model.add_recorder(
        "w", "weight_sampler", "C", neurons=[ids[4]], synapse_type="static_synapse", interval=20
    )
    return model


@pytest.fixture
def runs(tmp_path):
    return [spikemux.run(network(ids), tmp_path / str(ids[0]), progress=False) for ids in (PLAIN, SKIPPING)]


def test_all_readers_give_the_same_results_under_the_other_ids(runs):
    plain, skipping = runs
    assert plain.report()["model_digest"] == skipping.report()["model_digest"]
    assert set(plain.spikes().ids) == set(PLAIN)
    assert skipping.spikes().ids.tolist() == SKIPPING[plain.spikes().ids - 1].tolist()
    assert [each.first_id for each in skipping.spikes().populations] == [3, 10, 12]
    for read in (
        lambda run: run.traces("V"),
        lambda run: run.traces("w"),
        lambda run: run.weights("static_synapse"),
    ):
        expected = read(plain)
        for column in {"id", "source", "target"} & set(expected.dtype.names):
            expected[column] = SKIPPING[expected[column] - 1]
        assert read(skipping).tolist() == expected.tolist() != []


def test_all_files_have_them(runs, tmp_path):
    run, file = runs[1], tmp_path / "export"

    def ids_in(column, separator=None, header=0):
        return np.loadtxt(file, usecols=column, delimiter=separator, skiprows=header, dtype=int).tolist()

    for form, header in ("text", 0), ("gdf", 0), ("nest", 3):
        run.export(file, form)
        assert ids_in(0, header=header) == run.spikes().ids.tolist()
    for form, separator, header, targets in ("csv", ",", 1, 1), ("nest", None, 3, 3):
        run.export_traces("V", file, form)
        assert set(ids_in(0, separator, header)) == {13}
        run.export_traces("w", file, form)
        assert ids_in((0, targets), separator, header) == [[3, 12], [4, 12], [10, 12]]
    run.export_traces("w", file, "sonata")
    with h5py.File(file) as report:
        assert report["report/C/mapping/node_ids"][:].tolist() == [0]
        assert report["report/C/mapping/element_ids"][:].tolist() == [2, 3, 9]
    run.plot(tmp_path / "plot.svg")
    assert "neuron 13" in (tmp_path / "plot.svg").read_text()


def test_exported_weights_load_as_the_same_connections(runs, tmp_path):
    words = [program_path(), "weights", runs[1], "--synapse-type", "static_synapse"]
    subprocess.run([*words, "--output", tmp_path / "w.csv"], check=True)
    model = network(SKIPPING)
    model.document["projection"].clear()
    model.add_edge_file(tmp_path / "w.csv")
    again = spikemux.run(model, tmp_path / "again", progress=False)
    assert again.weights("static_synapse").tolist() == runs[1].weights("static_synapse").tolist()


def test_a_run_goes_on_only_under_its_own(runs):
    assert runs[0].report()["record_digest"] == runs[1].report()["record_digest"]
    assert runs[0].report()["sample_digest"] == runs[1].report()["sample_digest"]
    assert not spikemux.compare(*runs)
    spikemux.run(network(SKIPPING), runs[1], resume=True, progress=False)
    with pytest.raises(spikemux.InputError, match="its neurons other ids"):
        spikemux.run(network(PLAIN), runs[1], resume=True, progress=False)


def test_a_branch_keeps_them(runs, tmp_path):
    branch = spikemux.branch(runs[1], tmp_path / "branch", duration=40, progress=False)
    assert set(branch.spikes(from_ms=20).ids) == set(SKIPPING)
    with pytest.raises(spikemux.InputError, match="'A' has the first_id 1 instead of 3"):
        spikemux.branch(runs[1], tmp_path / "other", model=network(PLAIN), progress=False)


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (lambda model: model.document["population"][1].update(first_id=4), "must be above 4"),
        (lambda model: model.document["population"][1].update(first_id=2**31), "this makes ids up to"),
        (lambda model: model.add_edges(3, 5, 1, 1), "no neuron has an id between 4 and 10"),
        (lambda model: model.add_edges(1, 3, 1, 1), "whole numbers from 3 to 13"),
        (lambda model: model.add_projection({"first": 3, "last": 9}, "A", "all_to_all"), "last is 9, but no"),
        (lambda model: model.add_stimulus("dc_generator", "B", neurons=[3]), "whose ids are 10 to 11"),
    ],
)
def test_an_id_that_no_neuron_has_is_refused(change, cause):
    model = network(SKIPPING)
    change(model)
    with pytest.raises(spikemux.InputError, match=cause):
        spikemux.plan(model)


SCRIPT = """
import nest, numpy
recorder = nest.Create("spike_recorder")
first = nest.Create("iaf_psc_delta", 3)
generator = nest.Create("spike_generator", params={"spike_times": [1.0]})
meter = nest.Create("voltmeter")
second = nest.Create("iaf_psc_delta", 3)
strong = {"weight": 20.0}
nest.Connect(generator, first[2], syn_spec=strong)
nest.Connect(first[1:] + second[:1], second[2], syn_spec=strong)
nest.Connect(numpy.array([9]), numpy.array([2]), "one_to_one", {"weight": numpy.array([20.0])})
nest.Connect(first + second, recorder)
nest.Connect(meter, second[1])
nest.Simulate(6)
second.I_e = 1.0
nest.Simulate(4)
print(*recorder.events["senders"], *set(meter.events["senders"]))
"""


def test_a_written_model_has_the_ids_of_its_script(tmp_path):
    assert run_text(SCRIPT, folder=tmp_path).stdout == "4 9 2 8\n"
    for line in run_text(SCRIPT, "--write-model", "m.toml", folder=tmp_path).stderr.splitlines():
        if line.startswith("  spikemux "):
            subprocess.run([program_path(), *shlex.split(line)[1:]], cwd=tmp_path, check=True)
    run = spikemux.Run(tmp_path / "run-2")
    assert run.spikes().ids.tolist() == [4, 9, 2]
    assert set(
        run.traces(spikemux.Model.load(tmp_path / "m-2.toml").document["recorder"][0]["name"])["id"]
    ) == {8}


CHANGES = """
later = nest.Create("spike_generator", params={"spike_times": [12.0]})
nest.Connect(later, second[1], syn_spec=strong)
nest.Connect(nest.Create("voltmeter"), second[2])
nest.GetConnections(first[2], second[2]).weight = 0.5
nest.Connect(later, first[2], syn_spec=strong)
second.tau_m = 11.0
nest.Simulate(10)
print(*recorder.events["senders"])
"""


def test_a_kept_run_and_its_branch_have_the_ids_of_the_script(tmp_path):
    senders = run_text(SCRIPT + CHANGES, "--out", "kept", folder=tmp_path).stdout.splitlines()[1]
    assert senders == "4 9 2 4 8"
    run = spikemux.Run(tmp_path / "kept/run-1")
    branch = spikemux.branch(run, tmp_path / "branch", duration=30, progress=False)
    for each in run, branch:
        assert each.spikes().ids.tolist() == [4, 9, 2, 4, 8]
        assert each.spikes(neurons=[9]).ids.tolist() == [9]
        weights = each.weights("static_synapse")[["source", "target", "weight"]]
        assert sorted(weights.tolist()) == [(3, 9, 20), (4, 9, 0.5), (7, 9, 20), (9, 2, 20)]
    recorders = spikemux.Model.load(tmp_path / "branch/model/model.toml").document["recorder"]
    assert [set(branch.traces(each["name"])["id"]) for each in recorders] == [{8}, {9}]
