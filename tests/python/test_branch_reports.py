"""A branch's SONATA report has every sample that its table has."""

import numpy as np
import pytest
import spikemux

h5py = pytest.importorskip("h5py")


@pytest.mark.parametrize("keys", [{"record_from": ["V_m"]}, {"synapse_type": "static_synapse"}])
def test_the_report_has_the_origins_times_and_neurons(keys, network, tmp_path):
    model = "multimeter" if "record_from" in keys else "weight_sampler"
    network.add_recorder("r", model, "E", neurons=[2, 9], interval=10, **keys)
    warm = spikemux.run(network, tmp_path / "warm", duration=100)
    for key, value in {"interval": 15, "start": 150, "stop": 50, "neurons": [5, 9]}.items():
        branch = spikemux.branch(warm, tmp_path / key, duration=200, set={f"recorder.r.{key}": value})
        branch.export_traces("r", tmp_path / "r.h5", "sonata")
        with h5py.File(tmp_path / "r.h5") as file:
            data, mapping = file["report/E/data"][:], file["report/E/mapping"]
            first_ms, _, step_ms = mapping["time"]
            ids = np.repeat(mapping["node_ids"][:] + 1, np.diff(mapping["index_pointers"]).astype(int))
        frames, columns = np.nonzero(~np.isnan(data))
        times = np.round(first_ms + frames * step_ms, 3)
        table = branch.traces("r")
        neurons, values = ("id", "V_m") if model == "multimeter" else ("target", "weight")
        expected = zip(table["time_ms"], table[neurons], table[values].astype(np.float32), strict=True)
        assert sorted(zip(times, ids[columns], data[frames, columns], strict=True)) == sorted(expected)


def test_a_report_of_two_populations_is_refused(network, tmp_path):
    network.add_recorder("r", "multimeter", "E", record_from=["V_m"])
    warm = spikemux.run(network, tmp_path / "warm", duration=100)
    branch = spikemux.branch(warm, tmp_path / "branch", duration=200, set={"recorder.r.target": "I"})
    with pytest.raises(spikemux.InputError, match="--from 100.1"):
        branch.export_traces("r", tmp_path / "r.h5", "sonata")
    branch.export_traces("r", tmp_path / "r.h5", "sonata", from_ms=100.1)
