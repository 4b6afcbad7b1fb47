"""`run-N` is a script's Nth trial, and no fault opens another folder."""

import errno
import os
import shutil
from pathlib import Path

import pytest
from later_jobs import (
    PRELUDE,
    SWEEP,
    assert_equal_runs,
    faults,
    first_step,
    gates_in,
    job,
    saved,
    undisturbed,
)
from script_machines import EVICTING, SERVED, Machines

OFTEN = ("--checkpoint-every", "20")


@pytest.fixture(scope="module")
def good(tmp_path_factory):
    folder = tmp_path_factory.mktemp("sweep")
    return undisturbed(SWEEP, folder, *OFTEN), folder / "good/kept"


def assert_goes_on(good, folder, places=None):
    last = job(SWEEP, folder, places, *OFTEN)
    assert (last.returncode, last.stderr, last.stdout) == (0, "", good[0])
    assert_equal_runs(folder / "kept", good[1])


def test_a_killed_program_goes_on_from_its_saved_step(good, tmp_path):
    assert_goes_on(good, tmp_path, {"1 3": "assert kill_program()"})
    assert first_step(tmp_path / "kept/run-2") >= 1200


@pytest.mark.parametrize(
    "jobs",
    [
        [{"1 1": "assert kill_program()", "1 3": "kill_job()"}],
        [{"1 0": "kill_next_program()", "2 2": "time_limit()"}],
        [{"0 1 read": "time_limit()"}, {"0 0": "kill_next_program()", "0 3": "time_limit()"}],
    ],
    ids=["between calls", "before its folder is made", "between two equal reads"],
)
def test_a_later_job_goes_on_after_a_killed_program(jobs, good, tmp_path):
    for places in jobs:
        assert job(SWEEP, tmp_path, places, *OFTEN).returncode < 0
    assert_goes_on(good, tmp_path)


def test_the_answers_may_be_killed(tmp_path):
    """They are more than the pipe holds, so their process still lives."""
    text = PRELUDE + 'neurons = nest.Create("iaf_psc_exp", 20000, {"I_e": 400.0})\n'
    text += "for turn in range(8):\n    at(turn)\n    nest.Simulate(1)\n    print(sum(neurons.V_m))\n"
    expected = job(text, tmp_path).stdout
    again = job(text, tmp_path, {"2": "assert kill('answers')"})
    assert (again.returncode, again.stderr, again.stdout) == (0, "", expected)


@pytest.mark.parametrize("current", [1e6, float("inf")], ids=["diverges", "is refused"])
def test_a_trial_that_fails_fails_again_in_a_later_job(current, tmp_path):
    text = f"""{PRELUDE}
for trial, current in enumerate([700.0, float("{current}"), 900.0]):
    nest.ResetKernel()
    neurons = nest.Create("aeif_psc_exp", 5, {{"I_e": current}})
    try:
        nest.Simulate(100.0)
        print(trial, neurons[0].V_m)
    except Exception:
        print(trial, "failed")
"""
    first, again = job(text, tmp_path), job(text, tmp_path)
    assert first.stdout.count("failed") == 1 and (again.returncode, again.stdout) == (
        first.returncode,
        first.stdout,
    )


def test_a_rank_that_is_killed_after_the_last_save_leaves_a_finished_trial(good, tmp_path):
    killing = """
import spikemux, threading
def kill_rank():
    until(lambda: os.path.lexists("sync.reached"))
    os.kill(spikemux.Run("kept/run-1").status().pids[0], signal.SIGKILL)
    os.unlink("sync")
threading.Thread(target=kill_rank).start()
"""
    (tmp_path / "sync").symlink_to("run-1/report.json")
    with gates_in(tmp_path):
        assert_goes_on(good, tmp_path, {"0 3": killing})
    assert first_step(tmp_path / "kept/run-1") == 2012


def test_a_full_disk_of_another_machine_costs_no_saved_step(good, tmp_path):
    (tmp_path / "sync.error").symlink_to(str(errno.ENOSPC))
    filling = {"0 3": "os.symlink('machine-1/kept/', '../sync')"}
    with (
        faults(filling),
        gates_in(tmp_path),
        Machines(tmp_path, SWEEP, 2, "--out", "kept", *OFTEN) as machines,
    ):
        assert [status for status, _ in machines.ends()] == [3, 3]
    (tmp_path / "sync").unlink()
    with Machines(tmp_path, SWEEP, 2, "--out", "kept", *OFTEN) as machines:
        assert machines.ends() == [(0, good[0]), SERVED]
    assert_equal_runs(machines.folders[0] / "kept", good[1])
    assert first_step(machines.folders[0] / "kept/run-1") >= 1200


@pytest.mark.parametrize("count", [1, 2])
def test_a_later_job_has_only_the_layout_of_its_own_command(count, good, tmp_path):
    options = ("--out", "kept", *OFTEN, "--timeout", "30")
    earlier = (*options, *EVICTING, "--racks", "a,b,c"[: 2 * count + 1])
    with faults({"0 2": "sys.exit()"}), Machines(tmp_path, SWEEP, count + 1, *earlier) as machines:
        machines.ends()
    if count == 1:
        assert job(SWEEP, machines.folders[0], {}, "--timeout", "30").stdout == good[0]
    else:
        with Machines(tmp_path, SWEEP, count, *options) as machines:
            assert machines.ends() == [(0, good[0]), SERVED]
    assert first_step(machines.folders[0] / "kept/run-1") >= 800


def test_a_later_job_without_the_machines_that_hold_the_state_needs_the_users_word(good, tmp_path):
    with faults({"0 2": "sys.exit()"}), Machines(tmp_path, SWEEP, 4, "--out", "kept", *OFTEN) as machines:
        machines.ends()
    first = machines.folders[0]
    refused = job(SWEEP, first)
    assert refused.returncode == 2 and "add --accept-lost-steps" in refused.stderr
    assert saved(first / "kept/run-1") == 1006
    assert job(SWEEP, first, {}, "--accept-lost-steps").stdout == good[0]
    assert_equal_runs(first / "kept", good[1])


def test_a_live_script_computes_lost_checkpoints_again_in_their_folder(good, tmp_path):
    losing = """
import shutil
kill_program()
for checkpoint in glob.glob("../machine-*/kept/run-1/checkpoints/step*"):
    shutil.rmtree(checkpoint, ignore_errors=True)
"""
    with faults({"0 3": losing}), Machines(tmp_path, SWEEP, 2, "--out", "kept", *OFTEN) as machines:
        assert machines.ends() == [(0, good[0]), SERVED] and "simulated again" in machines.errors(0)
    assert_equal_runs(machines.folders[0] / "kept", good[1])


def test_a_sweep_with_an_earlier_releases_further_folder_is_told_what_to_rename(good, tmp_path):
    kept = tmp_path / "kept"
    for old, new in ((1, 1), (1, 2), (2, 3), (3, 4)):
        shutil.copytree(good[1] / f"run-{old}", kept / f"run-{new}")
    refused = job(SWEEP, tmp_path)
    assert (
        refused.returncode == 2 and "move run-2 away on each machine, and give each later" in refused.stderr
    )
    shutil.rmtree(kept / "run-2")
    for number in (3, 4):
        os.rename(kept / f"run-{number}", kept / f"run-{number - 1}")
    assert_goes_on(good, tmp_path)


def test_a_script_that_catches_its_refusal_gets_no_other_folder(good, tmp_path):
    shutil.copytree(good[1], tmp_path / "kept")
    trying = "for _ in range(3):\n    try:\n        nest.Simulate(1)\n    except ValueError:\n        pass"
    refused = job(SWEEP, tmp_path, {"0 2": trying})
    assert refused.returncode == 2 and "simulates for another time" in refused.stderr
    assert_equal_runs(tmp_path / "kept", good[1])


def test_a_worker_whose_program_is_killed_at_once_goes_on_in_its_folder(tmp_path):
    text = f"""{PRELUDE}
import multiprocessing
def work():
    when_started(lambda _: (until(lambda: os.path.exists("kept/run-1/run.json")), kill_program()))
    neuron = nest.Create("iaf_psc_exp", params={{"I_e": 300.0}})
    nest.Simulate(1000.0)
    print(round(neuron.V_m), flush=True)
    nest.ResetKernel()
(worker := multiprocessing.get_context("fork").Process(target=work)).start()
worker.join()
"""
    assert job(text, tmp_path).stdout == "-58\n" and os.listdir(tmp_path / "kept") == ["run-1"]


def test_a_sweep_of_release_0_10_0_goes_on(good, tmp_path):
    shutil.copytree(Path(__file__).parents[1] / "data/sweep-0.10.0/kept", tmp_path / "kept")
    assert_goes_on(good, tmp_path)
    assert first_step(tmp_path / "kept/run-2") >= 1000


def test_a_doubtful_run_goes_on_by_the_option_that_its_refusal_names(tmp_path):
    stored = Path(__file__).parents[1] / "data/consent-0.10.0"
    shutil.copytree(stored / "kept", tmp_path / "kept")
    text = (stored / "script.py").read_text()
    refused = job(text, tmp_path)
    assert refused.returncode == 2 and "--accept-earlier-results" in refused.stderr
    accepted = job(text, tmp_path, {}, "--accept-earlier-results")
    assert (accepted.returncode, accepted.stdout) == (0, undisturbed(text, tmp_path)), accepted.stderr
    assert os.listdir(tmp_path / "kept") == ["run-1"]


def test_a_longer_tau_plus_begins_a_folder_without_the_earlier_reads(tmp_path):
    """As in release 0.10.0, whose folders would otherwise lack their answers."""
    longer = 'nest.SetDefaults("stdp_pl_synapse_hom", {"tau_plus": 40.0})'
    text = (
        SWEEP.replace("stdp_synapse", "stdp_pl_synapse_hom")
        .replace("range(3)", "range(1)")
        .replace('at(f"{trial} {turn}")', f"turn == 3 and {longer}")
    )
    first, again = job(text, tmp_path), job(text, tmp_path)
    assert (again.returncode, again.stdout) == (0, first.stdout)
    reads = [(tmp_path / f"kept/run-{each}/answers.log").read_bytes().count(b"V_m") for each in (1, 2)]
    assert reads == [3, 2]  # The last one only shows that the log is whole.


def test_a_later_job_ends_the_run_before_a_longer_tau_plus(tmp_path):
    text = f"""{PRELUDE}
neurons = nest.Create("iaf_psc_exp", 10, {{"I_e": 900.0}})
nest.Connect(neurons, neurons, syn_spec={{"synapse_model": "stdp_synapse"}})
nest.Simulate(50.0)
at("between")
nest.GetConnections(synapse_model="stdp_synapse").set(tau_plus=30.0)
nest.Simulate(50.0)
"""
    undisturbed(text, tmp_path)
    job(text, tmp_path, {"between": "kill_job()"})
    assert job(text, tmp_path).returncode == 0
    assert_equal_runs(tmp_path / "kept", tmp_path / "good/kept")
    assert job(text, tmp_path, {"between": "Server.start = None"}).returncode == 0  # It needs no program.


def test_a_later_job_goes_on_beside_a_spoilt_run(tmp_path):
    spoiling = "kill_program(); [os.unlink(each) for each in glob.glob('kept/run-1/model/changes.log*')]"
    job(SWEEP, tmp_path, {"0 2": spoiling, "0 3": "sys.exit()"}, "--checkpoint-every", "20")
    later = job(SWEEP, tmp_path)
    assert (later.returncode, later.stdout) == (0, undisturbed(SWEEP, tmp_path))
    assert first_step(tmp_path / "kept/run-1.2") >= 1400
