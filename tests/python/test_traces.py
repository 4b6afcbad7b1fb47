"""Recorders, from the model to the arrays and files that users read."""

import json
import struct
from xml.etree import ElementTree

import h5py
import numpy as np
import pytest
import spikemux
from spikemux import binary
from spikemux.program import call


@pytest.fixture
def model(network):
    network.add_recorder(
        "V", "multimeter", "E", neurons=[70, 2, 9], record_from=["I_syn_ex", "V_m"], start=10
    )
    network.add_recorder("w", "weight_sampler", "E", neurons=4, synapse_type="learning", interval=12.5)
    network.add_recorder(
        "fixed", "weight_sampler", "E", neurons=2, synapse_type="static_synapse", interval=100
    )
    return network


@pytest.fixture
def run(model, tmp_path):
    return spikemux.run(model, tmp_path / "run", progress=False, processes=2, threads=2)


def test_potentials_come_by_time_and_id_and_show_the_reset(run):
    traces = run.traces("V")
    assert traces.dtype.names == ("id", "time_ms", "I_syn_ex", "V_m")
    assert traces[["time_ms", "id"]].tolist() == [(t, id) for t in range(11, 201) for id in (2, 9, 70)]
    assert np.array_equal(
        run.traces("V", 50, 60), traces[(traces["time_ms"] >= 50) & (traces["time_ms"] <= 60)]
    )
    spikes = run.spikes("E", from_ms=11, to_ms=190)
    held_at = np.ceil(spikes.times_ms[spikes.ids == 9])
    own = traces[traces["id"] == 9]
    assert len(held_at) > 2
    assert np.all(own["V_m"][np.isin(own["time_ms"], held_at)] == -70)


def test_a_sample_of_weights_is_what_a_run_to_that_time_saves(model, run, tmp_path):
    shorter = spikemux.run(model, tmp_path / "shorter", progress=False, duration=112.5)
    for recorder, synapse_type, targets, time_ms in (
        ("w", "learning", 4, 112.5),
        ("fixed", "static_synapse", 2, 100),
    ):
        saved = shorter.weights(synapse_type)
        saved = saved[saved["target"] <= targets]
        saved = saved[np.argsort(saved["source"], kind="stable")]
        sampled = run.traces(recorder, time_ms, time_ms)
        assert sampled.dtype.names == ("source", "target", "time_ms", "weight")
        assert (
            sampled[["source", "target", "weight"]].tolist() == saved[["source", "target", "weight"]].tolist()
        )
        assert len(set(sampled["weight"])) > 30


def test_an_extended_run_on_another_layout_has_the_samples_of_the_reference(model, tmp_path):
    reference = spikemux.reference(model, tmp_path / "reference")
    spikemux.run(model, tmp_path / "run", progress=False, duration=37.5, threads=3)
    run = spikemux.resume(tmp_path / "run", progress=False, duration=200, processes=3, threads=1)
    for recorder in "V", "w":
        assert run.traces(recorder).tobytes() == reference.traces(recorder).tobytes()
    assert spikemux.compare(run, reference)
    with pytest.warns(UserWarning, match="recorded together with all their sources"):
        verdict = spikemux.verify(run, neurons=5, seed=1, to_ms=100)
    assert verdict
    assert " 5 neurons" in verdict.summary


def test_compare_finds_a_potential_that_differs(tmp_path):
    model = spikemux.Model(5)
    model.add_population("a", 2, "iaf_psc_exp")
    model.add_recorder("V", "multimeter", "a", record_from=["V_m"])
    first = spikemux.reference(model, tmp_path / "first")
    second = spikemux.reference(model, tmp_path / "second", set={"population.a.params.I_e": [0, 1]})
    comparison = spikemux.compare(first, second)
    assert not comparison
    assert "step 10 recorder V has -70 for neuron 2" in comparison.summary


@pytest.mark.parametrize("name", ["V", "w", "fixed", "learning"])
def test_the_arrays_are_the_csv_bit_for_bit(run, name, monkeypatch):
    monkeypatch.setattr(binary, "ROWS_PER_READ", 7)
    command = ("weights", run, "--synapse-type") if name == "learning" else ("traces", run, "--recorder")
    header, *lines = call(*command, name).splitlines()
    columns = [(key, int if key in ("id", "source", "target") else float) for key in header.split(",")]
    rows = getattr(run, command[0])(name)
    assert rows.dtype == columns and len(rows) > 7
    assert rows.tobytes() == np.loadtxt(lines, columns, delimiter=",").tobytes()


def test_the_binary_format_is_as_documented(run, tmp_path):
    run.export_traces("V", tmp_path / "V.bin", "binary")
    header, rows = (tmp_path / "V.bin").read_bytes().split(b"\n", 1)
    assert json.loads(header) == {"version": 1, "ids": ["id"], "reals": ["time_ms", "I_syn_ex", "V_m"]}
    assert list(struct.iter_unpack("<Iddd", rows)) == run.traces("V").tolist()


def test_the_nest_format_has_the_same_numbers(run, tmp_path):
    run.export_traces("V", tmp_path / "V.dat", "nest")
    assert (tmp_path / "V.dat").read_text().split("\n")[2] == "sender\ttime_ms\tI_syn_ex\tV_m"
    assert np.loadtxt(tmp_path / "V.dat", skiprows=3).tolist() == [
        list(row) for row in run.traces("V").tolist()
    ]


def test_the_nest_format_has_the_columns_of_a_weight_recorder(run, tmp_path):
    run.export_traces("w", tmp_path / "w.dat", "nest")
    assert (tmp_path / "w.dat").read_text().split("\n")[2] == "sender\ttime_ms\tweights\ttargets"
    assert np.loadtxt(tmp_path / "w.dat", skiprows=3).tolist() == [
        list(row) for row in run.traces("w")[["source", "time_ms", "weight", "target"]].tolist()
    ]


def test_a_sonata_report_has_a_column_for_each_element(run, tmp_path):
    run.export_traces("V", tmp_path / "V.h5", "sonata", to_ms=100.5)
    traces = run.traces("V", to_ms=100.5)
    with h5py.File(tmp_path / "V.h5") as file:
        mapping = {name: values[:].tolist() for name, values in file["report/E/mapping"].items()}
        assert mapping == {
            "node_ids": [1, 8, 69],
            "index_pointers": [0, 2, 4, 6],
            "index_pointer": [0, 2, 4, 6],
            "element_ids": [0, 1] * 3,
            "element_pos": [0] * 6,
            "time": [11, 101, 1],
        }
        assert file["report/E/data"].attrs["units"] == "pA,mV"
        assert np.array_equal(file["report/E/data"][:, 1::2], traces["V_m"].reshape(90, 3).astype(np.float32))

    run.export_traces("w", tmp_path / "w.h5", "sonata")
    last = run.traces("w", 200)
    last = last[np.argsort(last["target"], kind="stable")]
    with h5py.File(tmp_path / "w.h5") as file:
        assert np.array_equal(file["report/E/mapping/element_ids"], last["source"] - 1)
        assert np.array_equal(file["report/E/data"][-1], last["weight"].astype(np.float32))


def test_bmtk_reads_every_frame_of_a_report(tmp_path):
    compartment = pytest.importorskip("bmtk.utils.reports.compartment")
    model = spikemux.Model(100)
    model.add_population("E", 3, "iaf_psc_exp", params={"I_e": [300, 400, 500]})
    model.add_recorder("V", "multimeter", "E", record_from=["V_m"], interval=0.1)
    run = spikemux.run(model, tmp_path / "run", progress=False)
    for to_ms in 64, 100:
        run.export_traces("V", tmp_path / f"{to_ms}.h5", "sonata", to_ms=to_ms)
        data = compartment.CompartmentReport(str(tmp_path / f"{to_ms}.h5"), mode="r").data(node_id=0)
        assert data.shape == (10 * to_ms, 1)
    assert data[-1, 0] == pytest.approx(-58.0005, abs=1e-4)  # NEST's


def test_the_plot_has_a_panel_for_each_quantity(run, tmp_path):
    run.plot(tmp_path / "run.svg")
    texts = set(ElementTree.parse(tmp_path / "run.svg").getroot().itertext())
    assert {
        "V_m (mV) of recorder V",
        "I_syn_ex (pA) of recorder V",
        "weight of recorder w",
        "neuron 70",
    } <= texts


def test_an_unknown_recorder_is_bad_input(run):
    with pytest.raises(spikemux.InputError, match="unknown recorder 'v'; did you mean 'V'"):
        run.traces("v")


def test_a_branch_keeps_its_origins_samples_and_may_record_more(model, tmp_path):
    warm = spikemux.run(model, tmp_path / "warm", progress=False, duration=100)
    model.document["recorder"][1]["neurons"] = [2, 50]
    model.add_recorder("later", "multimeter", "I", record_from=["V_m"])
    branch = spikemux.branch(warm, tmp_path / "branch", model=model, progress=False, processes=2)
    whole = spikemux.reference(model, tmp_path / "whole")
    assert np.array_equal(branch.traces("V"), whole.traces("V"))
    assert np.array_equal(branch.traces("later"), whole.traces("later", 101))
    assert np.array_equal(branch.traces("w"), np.concatenate([warm.traces("w"), whole.traces("w", 101)]))
    assert spikemux.compare(branch, whole)


def test_the_plan_counts_the_memory_of_sampled_weights(network):
    network.document["population"][0]["size"] = 1_000_000
    without = spikemux.plan(network)["memory_bytes"]["peak_rss"]
    network.add_recorder("w", "weight_sampler", "E", synapse_type="learning", interval=100)
    added = spikemux.plan(network)["memory_bytes"]["peak_rss"] - without
    assert 25 < added / 10_000_000 < 40  # A weight has a slot, a value, and one or two packed samples.
