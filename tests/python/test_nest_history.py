"""All of a script's changes reach its run, in their order, wherever the script ends."""

import itertools
import os
import random
import shutil
import signal
from pathlib import Path

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from cut_scripts import kept_run
from live_scripts import (
    SEEDS,
    assert_equals_reference,
    driven_neuron,
    group,
    no_program_is_left,  # noqa: F401
    ranks,
    start,
)
from random_scripts import Script


@pytest.mark.parametrize("seed", SEEDS)
def test_a_kept_run_goes_on_as_its_script_would_have(seed, tmp_path):
    for actions in random.Random(seed).sample(range(1, 16, 2), 3):
        own = tmp_path / str(actions)
        (run, time_ms), (longer, _) = (kept_run(own / str(ms), seed, actions, ms) for ms in (0, 40))
        options = {"duration": round(time_ms + 40, 1), "threads": 1, "progress": False}
        spikes = [
            each.spikes(from_ms=round(time_ms + 0.1, 1))
            for each in (spikemux.branch(run, own / "branch", **options), spikemux.Run(longer))
        ]
        assert spikes[0].steps.tolist() == spikes[1].steps.tolist() != []
        assert spikemux.compare(spikemux.resume(run, **options), longer)
        assert_equals_reference(run, "--duration", str(options["duration"]))


def test_a_last_change_that_the_run_cannot_take_is_refused(tmp_path):
    neuron, _ = driven_neuron(tmp_path)
    nest.Connect(neuron, neuron, syn_spec="stdp_pl_synapse_hom")
    nest.Simulate(20)
    nest.SetDefaults("stdp_pl_synapse_hom", {"lambda": float("inf")})
    with pytest.raises(spikemux.UnsupportedError, match="run-1 lacks changes.*lambda"):
        nest.ResetKernel()
    assert spikemux.Run(tmp_path / "run-1").status().state == "finished"


def test_a_new_weight_is_checked_against_the_present_wmax(tmp_path):
    start(tmp_path)
    sources, target = nest.Create("iaf_psc_exp", 3, {"I_e": 500.0}), nest.Create("iaf_psc_exp")
    nest.Connect(sources, target, syn_spec={"synapse_model": "stdp_synapse_hom", "weight": 5.0})
    nest.Simulate(50)
    nest.SetDefaults("stdp_synapse_hom", {"Wmax": -200.0})
    nest.GetConnections(sources).weight = -15.0
    nest.Simulate(50)
    assert target.V_m == pytest.approx(-70.2925, abs=0.002)  # NEST's


def kill_the_launcher():
    [launcher] = Path(f"/proc/{ranks()[0]}/stat").read_text().rpartition(")")[2].split()[1:2]
    os.kill(int(launcher), signal.SIGKILL)


KILLS = {"launcher": kill_the_launcher, "all": lambda: os.killpg(group(), signal.SIGKILL)}


@pytest.mark.parametrize("victim", KILLS)
@pytest.mark.parametrize("seed", SEEDS[:3])
def test_a_kill_between_two_calls_changes_no_result(seed, victim, tmp_path):
    start()
    expected = Script(nest, seed, noisy=True).play(calls=8)
    passed, moment = itertools.count(), random.Random(seed).randrange(4)
    start(tmp_path)
    got = Script(nest, seed, noisy=True).play(8, lambda: next(passed) == moment and KILLS[victim]())
    np.testing.assert_equal(got, expected)
    assert next(passed) > moment
    KILLS[victim]()
    nest.ResetKernel()
    run = max(tmp_path.glob("run-*"))
    assert spikemux.Run(run).status().state == "finished"
    assert_equals_reference(run)


def test_a_rank_that_finds_the_log_cut_loses_no_change(tmp_path):
    neuron, recorder = driven_neuron(tmp_path, checkpoint_every="never")
    nest.Simulate(50)
    size = (log := tmp_path / "run-1/model/changes.log").stat().st_size
    neuron.I_e = 0.0
    nest.Simulate(50)
    os.truncate(log, size)
    os.kill(*ranks(), signal.SIGKILL)
    nest.Simulate(50)
    assert recorder.n_events == 4


def test_resuming_a_copy_by_hard_links_leaves_the_live_run_its_changes(tmp_path):
    neuron, _ = driven_neuron(tmp_path, checkpoint_every="never")
    nest.Simulate(50)
    os.killpg(group(), signal.SIGSTOP)  # So that no file goes while it is copied.
    try:
        shutil.copytree(tmp_path / "run-1", tmp_path / "copy", copy_function=os.link)
    finally:
        os.killpg(group(), signal.SIGCONT)
    spikemux.resume(tmp_path / "copy", duration=80, progress=False)
    neuron.I_e = 600.0
    nest.Simulate(50)
    nest.ResetKernel()
    assert_equals_reference(tmp_path / "run-1")
