"""A kept run's answers reach as far as its saved steps, and outlast any one disk or file."""

import shutil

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
from spikemux.program import call

OFTEN = ("--checkpoint-every", "20")


@pytest.fixture(scope="module")
def good(tmp_path_factory):
    folder = tmp_path_factory.mktemp("sweep")
    return undisturbed(SWEEP, folder, *OFTEN), folder / "good/kept"


def flip_a_bit(file):
    content = bytearray(file.read_bytes())
    content[len(content) // 3] ^= 1
    file.write_bytes(content)


def test_they_are_stored_after_the_script_has_died(tmp_path):
    text = f"""{PRELUDE}
neurons, recorder = nest.Create("iaf_psc_exp", 5, {{"I_e": 400.0}}), nest.Create("spike_recorder")
nest.Connect(neurons, recorder)
at("start")
nest.Simulate(1000.0)
print(recorder.n_events, recorder.events["times"].sum())
"""
    killing = """
import threading
threading.Thread(target=lambda: (until(lambda: os.path.lexists("sync.reached")), kill_job())).start()
"""
    run, expected = tmp_path / "kept/run-1", undisturbed(text, tmp_path)
    (tmp_path / "sync").symlink_to("checkpoints/step0000005")
    with gates_in(tmp_path):
        job(text, tmp_path, {"start": killing}, "--checkpoint-every", "100")
    assert saved(run) == 4000
    job(text, tmp_path, {"start": "when_started(lambda _: os.kill(os.getpid(), signal.SIGKILL))"})
    job(text.replace("nest.Simulate(1000.0)", "nest.Simulate(1.0)"), tmp_path)  # It waits for that program.
    by_then = saved(run)
    assert job(text, tmp_path).stdout == expected and first_step(run) == by_then > 4000


@pytest.mark.parametrize("name", ["answers.log", "answers.log.spare"])
def test_one_disk_has_them_twice(name, good, tmp_path):
    job(SWEEP, tmp_path, {"1 3": "sys.exit()"}, *OFTEN)
    for run in (tmp_path / "kept").glob("run-*"):
        flip_a_bit(run / name)
    assert job(SWEEP, tmp_path).stdout == good[0] and first_step(tmp_path / "kept/run-2") >= 1400
    assert_equal_runs(tmp_path / "kept", good[1])


@pytest.mark.parametrize("harm", ["lost", "damaged", "old", "lost beside a spare"])
def test_another_machine_makes_up_for_the_first_disk(harm, good, tmp_path):
    kept, options = tmp_path / "machine-0/kept", ("--out", "kept", *OFTEN)
    options += (*EVICTING, "--spares", "1") if "spare" in harm else ()
    for place in ("1 1", "1 3"):
        if kept.exists():
            shutil.copytree(kept, tmp_path / "backup")
        with faults({place: "sys.exit()"}), Machines(tmp_path, SWEEP, 3, *options) as machines:
            machines.ends()
    if harm == "damaged":
        for file in kept.glob("run-*/answers.log*"):
            flip_a_bit(file)
    else:
        shutil.rmtree(kept)
    if harm == "old":
        (tmp_path / "backup").rename(kept)
    with Machines(tmp_path, SWEEP, 3, *options) as machines:
        assert machines.ends() == [(0, good[0]), SERVED, SERVED]
    assert_equal_runs(kept, good[1])
    assert first_step(kept / "run-2") >= 1400


def test_gather_takes_them_in(good, tmp_path):
    with faults({"0 3": "sys.exit()"}), Machines(tmp_path, SWEEP, 3, "--out", "kept", *OFTEN) as machines:
        machines.ends()
    runs = [own / "kept/run-1" for own in machines.folders]
    call("gather", runs[2], runs[1])
    assert job(SWEEP, machines.folders[2]).stdout == good[0] and first_step(runs[2]) >= 1400


def test_a_later_job_needs_no_room_for_a_third_copy(tmp_path):
    counting = """
import threading
def count():
    until(lambda: os.path.lexists("sync.reached"))
    print("copies", len(glob.glob("kept/run-1/answers.log*")), flush=True)
    os.unlink("sync")
threading.Thread(target=count).start()
"""
    job(SWEEP, tmp_path, {"0 2": "sys.exit()"})
    (tmp_path / "sync").symlink_to("answers.log.")
    with gates_in(tmp_path):
        later = job(SWEEP, tmp_path, {"0 0": counting, "0 3": "sys.exit()"})
    assert later.returncode == 0 and "copies 2\n" in later.stdout
