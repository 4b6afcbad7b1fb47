"""Reads the exports with the tools that users read them with."""

from urllib.parse import unquote
from xml.etree import ElementTree

import h5py
import neo
import numpy as np
import pytest
import quantities
import spikemux

AWKWARD_NAMES = ["L2/3", "L2%2F3", ".", "50%", "007", '<b>&"é神', "=1+1"]


@pytest.fixture
def run(network, tmp_path):
    for name in AWKWARD_NAMES:
        network.add_population(name, 2, "iaf_psc_delta", params={"I_e": [0, 500]})
    network.add_population("silent", 1, "parrot_neuron")
    network.add_population("unrecorded", 1, "parrot_neuron", record=False)
    return spikemux.run(network, tmp_path / "run", progress=False)


def test_sonata_follows_the_specification(run, tmp_path):
    run.export(tmp_path / "spikes.h5", "sonata")
    with h5py.File(tmp_path / "spikes.h5") as file:
        assert (file.attrs["magic"], file.attrs["magic"].dtype) == (0x0A7A, "<u4")
        assert (file.attrs["version"].tolist(), file.attrs["version"].dtype) == ([0, 1], "<u4")
        assert {unquote(name) for name in file["spikes"]} == {"E", "I", "silent", *AWKWARD_NAMES}
        for name, group in file["spikes"].items():
            assert group.attrs["name"] == unquote(name)
            orders = h5py.check_enum_dtype(group.attrs.get_id("sorting").dtype)
            assert orders == {"none": 0, "by_id": 1, "by_time": 2}
            assert group.attrs["sorting"] == orders["by_time"]
            assert (group["timestamps"].dtype, group["node_ids"].dtype) == ("<f8", "<u8")
            assert group["timestamps"].attrs["units"] == "ms"
            spikes = run.spikes(unquote(name))
            assert np.array_equal(group["timestamps"], spikes.times_ms)
            assert np.array_equal(group["node_ids"], spikes.ids - spikes.populations[0].first_id)


def test_sonata_holds_more_spikes_than_its_buffer(tmp_path):
    model = spikemux.Model(100)
    for name in "ab":
        model.add_population(name, 400, "iaf_psc_delta", params={"I_e": 1e6, "t_ref": 0})
    spikemux.run(model, tmp_path / "run").export(tmp_path / "spikes.h5", "sonata", from_ms=10.1)
    with h5py.File(tmp_path / "spikes.h5") as file:
        assert np.array_equal(file["spikes/b/node_ids"], np.tile(np.arange(400), 900))
        assert np.array_equal(file["spikes/b/timestamps"], np.repeat(np.arange(101, 1001) / 10, 400))


def test_neo_reads_gdf(run, tmp_path):
    run.export(tmp_path / "spikes.gdf", "gdf")
    reader = neo.io.NestIO(str(tmp_path / "spikes.gdf"))
    segment = reader.read_segment(gid_list=[], t_start=0 * quantities.ms, t_stop=201 * quantities.ms)
    read = {train.annotations["id"]: train.magnitude.tolist() for train in segment.spiketrains}
    assert read == {
        train.annotations["id"]: train.magnitude.tolist() for train in run.spikes().to_neo() if len(train)
    }


def test_the_nest_format_has_three_lines_above_its_rows(run, tmp_path):
    run.export(tmp_path / "spikes.dat", "nest")
    spikes = run.spikes()
    rows = np.loadtxt(tmp_path / "spikes.dat", skiprows=3, comments=None)
    assert np.array_equal(rows, np.column_stack([spikes.ids, spikes.times_ms]))


def test_the_plot_is_well_formed_and_keeps_names_as_text(run, tmp_path):
    run.plot(tmp_path / "plot.svg")
    texts = [element.text for element in ElementTree.parse(tmp_path / "plot.svg").iter() if element.text]
    assert {"deliver", *AWKWARD_NAMES} <= set(texts)
