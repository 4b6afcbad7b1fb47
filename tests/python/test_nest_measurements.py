"""A script's rates, and the events of a weight_recorder that is closed for a while."""

import json

import pytest
from script_commands import run_text
from spikemux.program import call


@pytest.mark.parametrize("call_ms", [100.0, 500.0])
def test_a_script_that_rewires_is_measured_up_to_its_end(tmp_path, call_ms):
    text = f"""import nest
cells = nest.Create("iaf_psc_exp", 10, {{"I_e": 500.0}})
nest.Connect(cells, spikes := nest.Create("spike_recorder"))
nest.Connect(cells, cells, syn_spec={{"synapse_model": "stdp_synapse", "weight": 5.0}})
for turn in range(round(1000 / {call_ms})):
    nest.Connect(cells[0], cells[turn], syn_spec={{"weight": 5.0}})
    nest.Simulate({call_ms})
"""
    assert run_text(text, "--out", "kept", folder=tmp_path).returncode == 0
    status = json.loads(call("status", tmp_path / "kept/run-1", "--json"))
    assert status["measured_step"] == 10_000 and status["weights"][0]["mean"] > 0
    spikes = call("spikes", tmp_path / "kept/run-1", "--from", "500", "--to", "1000")
    assert status["rates"][0]["rate_hz"] == pytest.approx(len(spikes.splitlines()) / 10 / 0.5)


@pytest.mark.parametrize(("delay", "start"), [(1.0, 150.0), (3.0, 101.0)])
def test_a_weight_recorder_sees_nothing_before_its_start(tmp_path, delay, start):
    text = f"""import nest
cells = nest.Create("iaf_psc_alpha", 20, {{"I_e": [500.0 + 23 * each for each in range(20)]}})
nest.Connect(cells, nest.Create("spike_recorder"))
recorder = nest.Create("weight_recorder", params={{"start": {start}}})
nest.CopyModel("stdp_synapse", "recorded", {{"weight_recorder": recorder, "delay": {delay}}})
nest.Connect(cells, cells, syn_spec="recorded")
nest.Simulate(100.0)
nest.Simulate(100.0)
print(recorder.n_events)
"""
    result = run_text(text, "--out", "kept", folder=tmp_path)
    assert result.returncode == 0, result.stderr
    rows = call("traces", tmp_path / "kept/run-1", "--recorder", "weights_22_recorded").splitlines()[1:]
    assert len(rows) >= int(result.stdout) > 0 and min(float(row.split(",")[2]) for row in rows) > start
