"""A script goes on although a machine has missed one of its jobs, or has another place in the list."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import spikemux
from known_bugs import demand, open_bug
from later_jobs import PRELUDE, SWEEP, assert_equal_runs, faults, job, undisturbed
from script_machines import SERVED, Machines
from spikemux.program import attempt

RARELY = ("--checkpoint-every", "100")
ALL, OTHERS = (0, 1, 2), (1, 2)
LOOP = f"""{PRELUDE}
neurons, recorder = nest.Create("iaf_psc_exp", 10, {{"I_e": 900.0}}), nest.Create("spike_recorder")
nest.Connect(neurons, recorder)
for turn in range(22):
    nest.Simulate(10.0)
    print(turn, recorder.n_events, flush=True)
    at(turn)
"""
CLOSED_LOOP = LOOP.replace("    at(turn)", "    neurons.I_e = 900.0 + recorder.n_events\n    at(turn)")


def job_on(order, text, folder, places=None, options=RARELY):
    with (
        faults(places or {}),
        Machines(folder, text, len(order), "--out", "kept", *options, order=order) as machines,
    ):
        if "kill_job()" not in (places or {}).values():
            return machines.ends()
        machines.end(0)  # The others are then killed too.
        return None


def killed_in(turn):
    return {turn: "kill_job()"}


def ended_in(turn):
    return {turn: "sys.exit()"}


def assert_goes_on(order, text, folder):
    assert job_on(order, text, folder) == [(0, undisturbed(text, folder)), SERVED, SERVED]
    assert_equal_runs(folder / f"machine-{order[0]}/kept", folder / "good/kept")


@pytest.mark.parametrize(
    "more", ["", "nest.Simulate(50.0)\nprint(np.mean(synapses.weight))"], ids=["", "longer"]
)
def test_a_former_first_machine_gives_no_answer_to_a_change_that_was_taken_back(more, tmp_path):
    text = f"""{PRELUDE}
neurons = nest.Create("iaf_psc_exp", 10, {{"I_e": 900.0}})
nest.Connect(neurons, neurons, syn_spec={{"synapse_model": "stdp_synapse"}})
nest.Simulate(50.0)
nest.GetConnections(source=neurons[:3], target=neurons).weight = 10.0
synapses = nest.GetConnections(target=neurons)
print(np.mean(synapses.weight))
"""
    edited = text.replace("= 10.0", "= 30.0")
    [before, *_], [after, *_] = job_on(ALL, text, tmp_path), job_on((1, 2, 0), edited, tmp_path)
    assert before[0] == after[0] == 0 and before[1] != after[1]
    assert_goes_on(ALL, edited + more, tmp_path)


def test_nor_does_one_with_answers_of_release_0_10_0(tmp_path):
    stored, run = Path(__file__).parents[1] / "data/last-read-0.10.0", tmp_path / "kept/run-1"
    shutil.copytree(stored / "kept", tmp_path / "kept")
    text = (stored / "script.py").read_text()
    assert job(text + "neurons.I_e = 0.0", tmp_path).returncode == 0
    answers = {file: file.read_bytes() for file in run.glob("answers.log*")}
    edited = text.replace("= 10.0", "= 30.0")
    assert job(edited, tmp_path).returncode == 0
    for file, content in answers.items():  # As if another machine had been the first.
        file.write_bytes(content)
    assert job(edited, tmp_path).stdout == undisturbed(edited, tmp_path)


def test_the_first_machine_has_missed_a_job_that_saved_no_further(tmp_path):
    job_on(ALL, LOOP, tmp_path, ended_in(3))
    job_on(OTHERS, LOOP, tmp_path, killed_in(5))
    assert_goes_on(ALL, LOOP, tmp_path)


@pytest.mark.parametrize("order", [ALL, (1, 2, 0)], ids=["second", "first"])
@pytest.mark.parametrize("call_ms", [10.0, 10.3])
def test_a_resume_takes_a_machine_that_has_missed_such_a_job(call_ms, order, tmp_path):
    text = LOOP.replace("Simulate(10.0)", f"Simulate({call_ms})")
    job_on(ALL, text, tmp_path, ended_in(3))
    job_on((0, 2), text, tmp_path, killed_in(5))
    with Machines(tmp_path, text, 3, late=ALL, order=order) as machines, ThreadPoolExecutor(3) as pool:
        words = ("--hosts", ",".join(machines.hosts), "--secret-file", machines.secret)
        words += ("--duration", f"{22 * call_ms:.1f}")
        runs = [own / "kept/run-1" for own in machines.folders]
        ends = list(pool.map(lambda at: attempt("resume", runs[at], *words, "--host-index", str(at)), ALL))
    assert [each.returncode for each in ends] == [0] * 3, ends[0].stderr
    undisturbed(text, tmp_path)
    assert_equal_runs(runs[0].parent, tmp_path / "good/kept")


@pytest.mark.parametrize("order", [ALL, (1, 2, 0)], ids=["first", "last"])
def test_a_machine_has_run_ahead_and_missed_a_job(order, tmp_path):
    job_on(ALL, LOOP, tmp_path, killed_in(18))
    job_on(OTHERS, LOOP, tmp_path, ended_in(12))
    assert_goes_on(order, LOOP, tmp_path)


def test_a_closed_loop_goes_on_with_an_old_first_disk(tmp_path):
    job_on(ALL, CLOSED_LOOP, tmp_path, killed_in(3))
    job_on(OTHERS, CLOSED_LOOP, tmp_path, ended_in(14))
    assert_goes_on(ALL, CLOSED_LOOP, tmp_path)


def test_the_others_make_up_for_the_first_machines_damaged_manifest(tmp_path):
    job_on(ALL, LOOP, tmp_path, ended_in(3))
    file = tmp_path / "machine-0/kept/run-1/run.json"
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 4
    file.write_bytes(content)
    assert_goes_on(ALL, LOOP, tmp_path)


WRITING = f"""{PRELUDE}
nest.data_path = os.path.abspath("..")
neuron = nest.Create("iaf_psc_exp", params={{"I_e": 900.0}})
for turn in range(2):  # The second recorder comes while the machines simulate.
    nest.Connect(neuron, nest.Create("spike_recorder", {{"record_to": "ascii"}}))
    with nest.RunManager():
        nest.Run(50.0)
    nest.GetNodes({{"model": "spike_recorder"}}).record_to = "memory"
"""


def written_in(folder):
    return {file.name: file.read_text() for file in folder.glob("*.dat")}


def test_new_disks_and_another_first_machine_take_the_recorders_files(tmp_path):
    assert job_on((0, 1), WRITING, tmp_path) == [SERVED] * 2
    assert len(written := written_in(tmp_path)) == 2
    for lost, order in (0, (0, 1)), (1, (0, 1)), (0, (1, 0)):
        shutil.rmtree(tmp_path / f"machine-{lost}/kept")
        assert job_on(order, WRITING, tmp_path) == [SERVED] * 2 and written_in(tmp_path) == written


def test_a_new_first_disk_of_three_takes_the_recorders_files_in_a_relative_folder(tmp_path):
    text = WRITING.replace('os.path.abspath("..")', '".."')
    assert job_on(ALL, text, tmp_path) == [SERVED] * 3
    assert len(written := written_in(tmp_path)) == 2
    shutil.rmtree(tmp_path / "machine-0/kept")
    assert job_on(ALL, text, tmp_path) == [SERVED] * 3 and written_in(tmp_path) == written


@pytest.mark.parametrize("is_foreign", [True, False], ids=["foreign", "without its runs"])
def test_no_machine_vouches_for_another_file(is_foreign, tmp_path):
    if is_foreign:
        job_on((0, 1), WRITING.replace("range(2)", "range(1)"), tmp_path)
        (tmp_path / "spike_recorder-3-0.dat").write_text("1 the user's own")
    else:
        job_on((0, 1), WRITING, tmp_path)
        for run in tmp_path.glob("machine-*/kept/run-1"):
            shutil.rmtree(run)
    written = written_in(tmp_path)
    for _ in range(2):
        assert job_on((0, 1), WRITING, tmp_path)[0][0] != 0 and written_in(tmp_path) == written
    assert (tmp_path / "machine-0/errors").read_text().count("overwrite_files is False") == 2


@pytest.mark.parametrize("into, other", [(0, 1), (1, 0)])
def test_gather_takes_a_machine_that_has_missed_a_short_job(into, other, tmp_path):
    job_on((0, 1), LOOP, tmp_path, ended_in(3))
    shutil.copytree(tmp_path / "machine-1/kept", tmp_path / "machine-2/kept")
    shutil.rmtree(tmp_path / "machine-1/kept")
    job_on((0, 1), LOOP, tmp_path, killed_in(5))
    runs = [tmp_path / f"machine-{each}/kept/run-1" for each in (0, 2)]
    spikemux.program.call("gather", runs[into], runs[other])
    spikemux.program.call("resume", runs[into], "--hosts", "localhost", "--duration", "220")
    undisturbed(LOOP, tmp_path)
    assert_equal_runs(runs[into].parent, tmp_path / "good/kept")


def test_a_sweep_outlasts_the_loss_of_a_disk_after_each_job(tmp_path):
    for place, lost in ("1 1", 1), ("1 3", 0):
        assert job_on((0, 1), SWEEP, tmp_path, ended_in(place))[0][0] == 0
        shutil.rmtree(tmp_path / f"machine-{lost}/kept")
    # Without any copy, the next job would just begin that trial anew.
    assert (tmp_path / "machine-1/kept/run-1/run.json").exists()
    assert job_on((0, 1), SWEEP, tmp_path) == [(0, undisturbed(SWEEP, tmp_path)), SERVED]
    assert_equal_runs(tmp_path / "machine-0/kept", tmp_path / "good/kept")


def outlasts_the_first_disk(folder):
    assert job_on((0, 1), SWEEP, folder, ended_in("1 3"))[0][0] == 0
    shutil.rmtree(folder / "machine-0/kept")
    return job_on((0, 1), SWEEP, folder) == [(0, undisturbed(SWEEP, folder)), SERVED]


def test_a_sweep_mends_a_backup_from_the_middle_of_a_finished_trial(tmp_path):
    disk, backup = tmp_path / "machine-1/kept", tmp_path / "backup"
    copy = f"import shutil, time; time.sleep(0.5); shutil.copytree('{disk}', '{backup}')"
    assert job_on((0, 1), SWEEP, tmp_path, {"0 2 read": copy} | ended_in("1 1"))[0][0] == 0
    shutil.rmtree(disk)
    backup.rename(disk)
    assert outlasts_the_first_disk(tmp_path)
    assert_equal_runs(tmp_path / "machine-0/kept", tmp_path / "good/kept")


@open_bug(2952, "a sweep does not look for damage in another machine's files of a finished trial")
def test_a_sweep_mends_a_damaged_copy_of_a_finished_trial(tmp_path):
    assert job_on((0, 1), SWEEP, tmp_path, ended_in("1 1"))[0][0] == 0
    with (tmp_path / "machine-1/kept/run-1/model/changes.log").open("r+b") as log:
        log.seek(100)
        log.write(b"spoilt")
    demand(outlasts_the_first_disk(tmp_path))


def test_a_sweep_goes_on_beyond_a_finished_trial_that_its_machines_cannot_mend(tmp_path):
    text = SWEEP.replace("range(3)", "range(TRIALS)")
    assert job_on((0, 1, 2, 3), f"TRIALS = 1{text}", tmp_path)[0][0] == 0
    for trials, order in (2, (0, 4, 5, 6)), (3, (0, 4, 5, 6)):
        ends = job_on(order, f"TRIALS = {trials}{text}", tmp_path)
        assert ends == [(0, undisturbed(f"TRIALS = {trials}{text}", tmp_path)), *[SERVED] * 3]
    assert "cannot renew its copies" in (tmp_path / "machine-0/errors").read_text()
    assert_equal_runs(tmp_path / "machine-0/kept", tmp_path / "good/kept")


@pytest.mark.parametrize("spares", ["0", "1"])
def test_a_later_job_starts_no_finished_trial_that_all_machines_hold(spares, tmp_path):
    def outcome():
        ends = job_on(ALL, LOOP, tmp_path, options=("--spares", spares, "--evict-after", "60"))
        return ends, sorted(tmp_path.glob("machine-*/kept/run-1/checkpoints/*"))

    first = outcome()
    assert first[0][0][0] == 0 and first[1] and outcome() == first
