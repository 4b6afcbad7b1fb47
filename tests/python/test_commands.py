"""How the package starts the program: with long arguments, and from other threads."""

import json
import os
import signal
import subprocess
import sys
import time

import numpy as np
import pytest
import spikemux
from script_commands import environment


def test_set_takes_an_array_of_any_length(tmp_path):
    model = spikemux.Model(0.1)
    model.add_population("E", 20_000, "iaf_psc_delta")
    potentials = np.random.default_rng(1).uniform(-70, -40, 20_000)
    values = {"population.E.params.V_m": potentials, "population.E.params.tau_m": 1e100}
    assert spikemux.plan(model, set=values)
    run = spikemux.run(model, tmp_path / "run", set=values, progress=False)
    assert run.spikes().ids.tolist() == (np.flatnonzero(potentials >= -55) + 1).tolist()


def test_a_terminals_ctrl_c_stops_the_run_of_another_thread(network, tmp_path):
    network.save(tmp_path / "model.toml")
    text = """
import concurrent.futures, signal, spikemux
signal.signal(signal.SIGINT, signal.default_int_handler)
with concurrent.futures.ThreadPoolExecutor() as pool:
    pool.submit(spikemux.run, "model.toml", "run", duration=1e8, threads=1, progress=False).result()
"""
    run, deadline = spikemux.Run(tmp_path / "run"), time.monotonic() + 120
    with subprocess.Popen(
        [sys.executable, "-c", text], cwd=tmp_path, env=environment(), process_group=0
    ) as script:
        try:
            while not ((run.folder / "run.json").exists() and run.status().done_step > 0):
                assert time.monotonic() < deadline
            os.killpg(script.pid, signal.SIGINT)
            script.wait(60)
        finally:
            script.kill()
    assert run.status().state == "stopped"


def test_false_turns_an_option_off_or_is_refused(network, tmp_path):
    def options(name, **given):
        spikemux.run(network, tmp_path / name, progress=False, threads=1, **given)
        return json.loads((tmp_path / name / "run.json").read_text())["options"]

    by_word = options("words", compression="off", checkpoint_every="never")
    assert options("false", compression=False, checkpoint_every=False, audit=False) == by_word
    with pytest.raises(spikemux.InputError, match="timeout cannot be False"):
        options("refused", timeout=False)


@pytest.mark.parametrize("audit, stays_on", [(False, False), (None, True), (True, True)])
def test_false_turns_off_the_audit_of_an_earlier_run(audit, stays_on, network, tmp_path):
    quiet = {"progress": False, "threads": 1}
    spikemux.run(network, tmp_path / "run", audit=True, **quiet)
    branch = spikemux.branch(tmp_path / "run", tmp_path / "branch", duration=220, audit=audit, **quiet)
    assert spikemux.compare(branch, spikemux.resume(tmp_path / "run", duration=220, audit=audit, **quiet))
    for name in ("branch", "run"):
        report = json.loads((tmp_path / name / "report.json").read_text())
        assert (report.get("delivery_digest") is not None) == stays_on


def test_a_loaded_copy_of_a_runs_model_finds_the_origins_edge_files(network, tmp_path):
    network.add_edges([1], [2], 300.0, 1.5)
    spikemux.run(network, tmp_path / "run", progress=False)
    (copy := tmp_path / "copy.toml").write_bytes((tmp_path / "run/model/model.toml").read_bytes())
    longer = {"duration": 220, "progress": False}
    branch = spikemux.branch(tmp_path / "run", tmp_path / "branch", model=spikemux.Model.load(copy), **longer)
    assert spikemux.compare(branch, spikemux.resume(tmp_path / "run", **longer))


def test_a_model_whose_run_is_gone_does_not_take_another_runs_edges(network, tmp_path):
    network.add_edges([1], [2], 300.0, 1.5)
    for name in "gone", "other":
        spikemux.run(network, tmp_path / name, progress=False)
    model = spikemux.Model.load(tmp_path / "gone/model/model.toml")
    (tmp_path / "gone").rename(tmp_path / "moved")
    with pytest.raises(spikemux.InputError, match="edges_"):
        spikemux.branch(tmp_path / "other", tmp_path / "branch", model=model, duration=220, progress=False)


def test_the_status_has_the_rates_and_the_population_that_ran_away(tmp_path):
    (tmp_path / "model.toml").write_text(
        'simulation = { duration_ms = 5000 }\npopulation = [{ name = "E", size = 2, model = "iaf_psc_exp", '
        "params = { I_e = 1000 } }]"
    )
    with pytest.raises(spikemux.SpikemuxError, match="beyond --stop-above"):
        spikemux.run(tmp_path / "model.toml", tmp_path / "run", stop_above=50, progress=False)
    status = spikemux.Run(tmp_path / "run").status()
    assert (status.runaway, status.measured_step, status.weights) == ("E", 5000, [])
    assert status.rates_hz["E"] > 50
