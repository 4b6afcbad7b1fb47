"""A later job takes back its earlier job's end, gives up no more than it must, and never loads it."""

import shutil

import pytest
import spikemux
from later_jobs import PRELUDE, assert_equal_runs, faults, first_step, gates_in, job, saved, undisturbed
from script_machines import SERVED, Machines
from spikemux.program import call

REWIRING = (
    PRELUDE
    + """
neurons = nest.Create("iaf_psc_exp", 60, {"I_e": np.linspace(400, 1500, 60)})
learning = {"synapse_model": "stdp_synapse", "weight": 30.0, "delay": 2.0}
nest.Connect(neurons, neurons, {"rule": "fixed_indegree", "indegree": 20}, learning)
recorder = nest.Create("spike_recorder")
nest.Connect(neurons, recorder, syn_spec={"delay": 2.0})
for turn in range(7):
    nest.Simulate(100.7)
    at(f"{turn} before")
    if turn == 3:
        nest.Connect(neurons, neurons, syn_spec={"weight": 20.0, "delay": 2.0})
    print(turn, recorder.n_events, recorder.events["times"].sum(), flush=True)
    at(turn)
"""
)
RARELY = ("--checkpoint-every", "300")


@pytest.mark.parametrize(
    "duration, place", [("100.7", "3"), ("100.7", "3 before"), ("100.0", "3 before")], ids=str
)
def test_an_end_that_an_old_copy_brings_back_is_passed_over(duration, place, tmp_path):
    """The copy has the newest checkpoint that is left."""
    text, checkpoints = REWIRING.replace("100.7", duration), tmp_path / "kept/run-1/checkpoints"
    expected = undisturbed(text, tmp_path, *RARELY)
    job(text, tmp_path, {place: "sys.exit()"}, *RARELY)
    end, backup = saved(checkpoints.parent), shutil.copytree(checkpoints, tmp_path / "backup")
    job(text, tmp_path, {"4": "sys.exit()"}, *RARELY)
    for checkpoint in sorted(checkpoints.glob("step*"))[:-1]:
        shutil.rmtree(checkpoint)
    shutil.copytree(backup, checkpoints, dirs_exist_ok=True)
    assert [*checkpoints.glob(f"step{end:010}-*")]
    last = job(text, tmp_path, {}, *RARELY)
    assert (last.returncode, last.stdout) == (0, expected)
    assert_equal_runs(tmp_path / "kept", tmp_path / "good/kept")
    assert first_step(checkpoints.parent) == 3000


@pytest.mark.parametrize("place", ["3", "4"])
def test_machines_that_have_missed_a_job_come_back(place, tmp_path):
    expected = undisturbed(REWIRING, tmp_path, *RARELY)
    for count, places in ((4, {"3 before": "sys.exit()"}), (2, {place: "sys.exit()"}), (4, {})):
        with faults(places), Machines(tmp_path, REWIRING, count, "--out", "kept", *RARELY) as machines:
            ends = machines.ends()
            assert [status for status, _ in ends] == [0] * count
    assert ends == [(0, expected), *[SERVED] * 3]
    assert_equal_runs(machines.folders[0] / "kept", tmp_path / "good/kept")


KILL_AT_THE_GATE = """
import threading
reached = lambda: os.path.lexists("sync.reached")
threading.Thread(target=lambda: (until(reached), kill_job()), daemon=True).start()
"""


def test_the_earlier_end_stays_saved_until_the_step_before_it_is(tmp_path):
    run, expected = tmp_path / "kept/run-1", undisturbed(REWIRING, tmp_path, *RARELY)
    job(REWIRING, tmp_path, {"3": "sys.exit()"}, *RARELY)
    weights = call("weights", run, "--synapse-type", "stdp_synapse")
    (tmp_path / "sync").symlink_to("checkpoints/step@(0000004020|0000006)")
    with gates_in(tmp_path):
        assert job(REWIRING, tmp_path, {"0": KILL_AT_THE_GATE}, *RARELY).returncode < 0
    assert saved(run) == 4028 and call("weights", run, "--synapse-type", "stdp_synapse") == weights
    assert job(REWIRING, tmp_path, {}, *RARELY).stdout == expected
    assert_equal_runs(tmp_path / "kept", tmp_path / "good/kept")


@pytest.mark.parametrize("place, least", [("3", 4020), ("4", 4028)])
def test_a_kill_of_the_later_job_costs_less_than_an_interval(place, least, tmp_path):
    expected = undisturbed(REWIRING, tmp_path)
    job(REWIRING, tmp_path, {"3 before": "sys.exit()"}, "--checkpoint-every", "5000")
    job(REWIRING, tmp_path, {place: "neurons.V_m, kill_job()"})
    assert saved(tmp_path / "kept/run-1") >= least
    assert job(REWIRING, tmp_path).stdout == expected


SETTING = (
    PRELUDE
    + """
neurons = nest.Create("iaf_psc_exp", 10, {"I_e": 400.0})
nest.Connect(neurons, nest.Create("spike_recorder"))
nest.Simulate(100.0)
for nth in range(10):
    neurons[nth].I_e = 900.0
    at(nth)
nest.Simulate(100.0)
"""
)


@pytest.mark.parametrize("end", ["sys.exit()", "time_limit()", "kill_job()"])
def test_a_later_job_stores_the_changes_that_the_earlier_one_had_not_made(end, tmp_path):
    undisturbed(SETTING, tmp_path)
    job(SETTING, tmp_path, {"3": end})
    job(SETTING, tmp_path, {"9": "kill_job()"})
    call("resume", tmp_path / "kept/run-1", "--duration", "200")
    assert spikemux.compare(tmp_path / "kept/run-1", tmp_path / "good/kept/run-1")
