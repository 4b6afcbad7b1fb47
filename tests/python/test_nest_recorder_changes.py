"""A kept run and a written model have the events and samples that a script's changed recorders got."""

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from live_scripts import assert_equals_reference, no_program_is_left, start  # noqa: F401
from spikemux.nest import kernel
from spikemux.nest.options import Options
from spikemux.program import call

# Each with the sections that it leaves. A neuron fires in step 999, which passes only in the next call.
CHANGES = {
    "another recorder": ("nest.SetDefaults('watched', {'weight_recorder': second})", 2),
    "none": ("nest.SetDefaults('watched', {'weight_recorder': nest.NodeCollection()})", 1),
    "later window": ("first.set(origin=nest.biological_time, start=20.0)", 3),
    "longer window": ("first.stop = nest.biological_time + 100", 1),
    "other senders": ("first.senders = cells[trial:]", 3),
    "no neurons for a while": ("first.targets = [first, cells][trial - 1]", 2),
}


def three_trials(change):
    cells = nest.Create("iaf_psc_exp", 3, {"I_e": [600.0, 700.0, 800.0]})
    parrot = nest.Create("parrot_neuron")
    first, second = nest.Create("weight_recorder", 2)
    first.stop = 250.0
    nest.CopyModel("stdp_synapse", "watched", {"weight_recorder": first})
    nest.Connect(nest.Create("spike_generator", params={"spike_times": [98.9, 198.9]}), parrot)
    nest.Connect(cells + parrot, cells, syn_spec="watched")
    for trial in range(3):
        if trial > 0:
            exec(change, {"nest": nest, **locals()})
        nest.Simulate(100.0)
    return first, second


def events_in(run):
    """By the recorder's node. The last slice has passed only in the run."""
    found, names = {5: [], 6: []}, []
    for node in found:
        for number in ("", "-2", "-3", "-4"):
            name = f"weights_{node}{number}_watched"
            try:
                rows = call("traces", run, "--recorder", name, "--to", "299").splitlines()[1:]
            except spikemux.InputError:
                break
            names.append(name)
            found[node] += [round(float(row.split(",")[2]), 1) for row in rows]
    return {node: sorted(times) for node, times in found.items()}, len(names)


@pytest.mark.parametrize("change, sections", CHANGES.values(), ids=CHANGES)
def test_each_section_of_a_weight_recorder_can_be_read(tmp_path, change, sections):
    start(tmp_path / "kept")
    got = {each.global_id: sorted(each.events["times"].round(1)) for each in three_trials(change)}
    kernel.start(Options(write_model=tmp_path / "model.toml"))
    three_trials(change)
    call("run", tmp_path / "model.toml", "--out", tmp_path / "written", "--threads=1")
    assert got[5]
    assert events_in(tmp_path / "kept/run-1") == events_in(tmp_path / "written") == (got, sections)
    assert_equals_reference(tmp_path / "kept/run-1")
    assert spikemux.compare(tmp_path / "kept/run-1", tmp_path / "written")


@pytest.mark.parametrize("before, after", [({}, {"stop": 17.0}), ({"stop": 16.0}, {"stop": 23.0})])
@pytest.mark.parametrize("pause", [20.0, 18.0])
def test_a_new_window_acts_on_the_kept_samples_of_the_last_slice(tmp_path, before, after, pause):
    start(tmp_path)
    cell = nest.Create("iaf_psc_exp", params={"I_e": 300.0})
    nest.Connect(cell, cell, syn_spec={"delay": 5.0})
    meter = nest.Create("multimeter", params={"record_from": ["V_m"], **before})
    nest.Connect(meter, cell, syn_spec={"delay": 5.0})
    nest.Simulate(pause)
    meter.set(after)
    nest.Simulate(20.0)
    times = meter.events["times"].tolist()
    nest.ResetKernel()
    rows = call("traces", tmp_path / "run-1", "--recorder", "multimeter_1").splitlines()[1:]
    assert [float(row.split(",")[1]) for row in rows] == times == np.arange(1, after["stop"] + 1).tolist()
    assert_equals_reference(tmp_path / "run-1")
