"""A quota that the system tells counts like a small disk, and so does a budget. Any other stops the run."""

import shutil

import pytest
from cluster import Cluster
from gates import Gates, needs_gates
from lab import MOCKS
from layers import LAYERS, WEIGHT_BYTES, run_layers

pytestmark = needs_gates

GAIN = ("--set", "projection.0.gain=2")


def set_quota(lab, monkeypatch, factor, told, folders=("run",)):
    """Each folder may hold `factor` times the weights. Gives the options with which a user tells of that."""
    for folder in folders:
        (lab.path / f"{folder}.quota").symlink_to(str(int(factor * WEIGHT_BYTES)))
    (lab.path / "told").symlink_to(told)
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libquota.so"))
    monkeypatch.setenv("MOCK_QUOTA", str(lab.path.resolve()))
    return ("--disk-budget", int(factor * WEIGHT_BYTES)) if told == "budget" else ()


def run_on(cluster, every, duration, sources=4096):
    (cluster.lab.path / "m.toml").write_text(LAYERS.format(others=64, sources=sources, indegree=20000))
    options = ("--threads", 1, "--shares", "equal", "--checkpoint-every", 15, "--weights-every", every)
    runs = [cluster.run(each, *options, "--duration", duration, model="m.toml") for each in cluster.all]
    assert [run.end() for run in runs] == [0] * len(runs)


def test_a_run_writes_nothing_to_find_its_quota(lab, monkeypatch):
    set_quota(lab, monkeypatch, 1.1 * 1.25, "no")  # for one whole checkpoint
    run_layers(lab, "auto", "--duration", 15, indegree=25000)
    assert not (lab.path / "reserved").is_symlink()
    assert (lab.report()["recoveries"], lab.status()["last_saved_step"]) == (0, 150)


@pytest.mark.parametrize(
    ("told", "factor"),
    [
        *((told, factor) for told in ("user-hard", "budget") for factor in (1.5, 3)),
        ("user-soft", 1.5),
        ("group-hard", 1.5),
    ],
)
def test_a_run_begins_no_slices_that_its_quota_could_not_complete(lab, monkeypatch, told, factor):
    budget = set_quota(lab, monkeypatch, factor, told)
    assert ("lacks about" in run_layers(lab, "8checkpoints", *budget).stderr) == (factor < 2.5)
    assert any(lab.path.glob("run/checkpoints/slices/*")) == (factor > 2.5)
    assert lab.report()["recoveries"] == 0


def test_a_quota_that_is_not_told_stops_a_run_until_it_is_given_as_the_budget(lab, monkeypatch):
    set_quota(lab, monkeypatch, 1.45, "no")
    assert "--disk-budget" in run_layers(lab, "8checkpoints", expect=3).stderr
    saved = lab.status()["last_saved_step"]
    done = lab.call("resume", "run", "--disk-budget", int(1.45 * WEIGHT_BYTES))
    assert "lacks about" in done.stderr
    assert lab.report()["first_step"] == saved > 0
    lab.call("run", "m.toml", "--out", "whole", "--weights-every", "checkpoint")
    assert have_same_weights(lab, "run", "whole")


@pytest.mark.parametrize("told", ["user-hard", "budget"])
def test_whole_checkpoints_leave_the_room_to_go_on_without_them(lab, monkeypatch, told):
    budget = set_quota(lab, monkeypatch, 4 * 1.25, told)
    # One save for each command, so that no measured time decides on its form.
    run_layers(lab, "auto", "--duration", 15, *budget, indegree=25000)
    lab.call("resume", "run", "--duration", 30)
    with (lab.path / "run/other").open("wb") as file:  # another program's
        file.truncate(int(1.5 * WEIGHT_BYTES))
    lab.call("resume", "run", "--duration", 45)


@pytest.mark.parametrize("saved", [0, 150])
def test_a_run_stops_if_its_quota_refuses_only_the_names_of_slices(lab, monkeypatch, saved):
    set_quota(lab, monkeypatch, 10, "no")
    if saved:
        run_layers(lab, "8checkpoints", "--duration", 15)
    (lab.path / "unnamed").symlink_to("/slices/")
    assert "--disk-budget" in run_layers(lab, "8checkpoints", "--duration", 45, "--resume", expect=3).stderr
    assert lab.status()["last_saved_step"] == saved
    (lab.path / "unnamed").unlink()
    lab.call("resume", "run")
    assert (lab.report()["first_step"], lab.report()["last_step"]) == (saved, 450)
    assert any(lab.path.glob("run/checkpoints/slices/*"))
    lab.call("run", "m.toml", "--out", "whole", "--duration", 45, "--weights-every", "checkpoint")
    assert have_same_weights(lab, "run", "whole")


@pytest.mark.parametrize("wholes", [1.5, 2.5, 3.08])
def test_a_run_goes_on_in_a_budget_without_lasting_room_for_three_whole_checkpoints(lab, monkeypatch, wholes):
    budget = set_quota(lab, monkeypatch, wholes * 1.25, "budget")
    voltages = '[[recorder]]\nname = "V"\nmodel = "multimeter"\ntarget = "E"\n'
    voltages += 'record_from = ["V_m"]\ninterval = 0.1'
    (lab.path / "m.toml").write_text(LAYERS.format(others=64, sources=64, indegree=25000) + voltages)
    # With a command for each save, no measured time decides on its form.
    lab.call("run", "m.toml", "--out", "run", "--duration", 15, *budget)
    for nth in range(2, 9):
        lab.call("resume", "run", "--duration", 15 * nth)
    assert lab.report()["recoveries"] == 0


def resume_on_six(lab, monkeypatch, machines, limited, factor, duration=240, cluster=None):
    """A run of so many `machines` goes on with six, of which the last `limited` have a quota."""
    cluster = cluster or Cluster(lab, 6)
    run_on(cluster.only(range(machines)), "8checkpoints", 150)
    set_quota(lab, monkeypatch, factor, "user-hard", cluster.folders[-limited:])
    runs = [cluster.resume(each, "--duration", duration) for each in cluster.all]
    return [run.end() for run in runs], "".join(run.log for run in runs)


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("duration", [180, 240])
def test_slices_stay_where_they_are_if_new_machines_have_too_small_a_quota(
    lab, monkeypatch, machines, duration
):
    ends, logs = resume_on_six(lab, monkeypatch, machines, 4, 0.2, duration)
    assert not any(ends), logs
    assert "lack the room to move" in logs
    lab.call("run", "m.toml", "--out", "whole", "--duration", duration, "--weights-every", "checkpoint")
    assert lab.report()["weights_digest"] == lab.report("whole")["weights_digest"]


def test_slices_move_past_the_one_machine_whose_quota_is_too_small(lab, monkeypatch):
    ends, logs = resume_on_six(lab, monkeypatch, 2, 1, 0.2)
    assert not any(ends) and "lack the room to move" not in logs, logs


def test_a_run_goes_on_though_its_last_slices_only_just_fit(lab, monkeypatch):
    ends, logs = resume_on_six(lab, monkeypatch, 2, 4, 0.05)
    assert not any(ends), logs


def test_a_replay_without_room_for_its_files_stops_the_run_and_loses_nothing(lab, monkeypatch):
    cluster = Cluster(lab, 6)
    ends, logs = resume_on_six(lab, monkeypatch, 2, 4, 0.04, cluster=cluster)
    assert ends == [3] * 6 and "--disk-budget" in logs, logs
    assert lab.status()["last_saved_step"] == 1500
    monkeypatch.delenv("LD_PRELOAD")
    cluster.resume_until(240)
    assert lab.report()["first_step"] == 1500
    lab.call("run", "m.toml", "--out", "whole", "--duration", 240, "--weights-every", "checkpoint")
    assert have_same_weights(lab, "run", "whole")


def test_a_recovery_on_the_same_processes_goes_past_a_quota(lab, monkeypatch):
    cluster = Cluster(lab, 4)
    run_on(cluster, "8checkpoints", 150)
    shutil.rmtree(lab.path / "disk2")
    set_quota(lab, monkeypatch, 0.3, "user-hard", ["disk2"])
    runs = [cluster.resume(each, "--duration", 240) for each in cluster.all]
    assert [run.end() for run in runs] == [0] * 4, runs[2].log
    lab.call("run", "m.toml", "--out", "whole", "--duration", 240, "--weights-every", "checkpoint")
    assert lab.report()["weights_digest"] == lab.report("whole")["weights_digest"]


def test_slices_that_go_past_a_quota_still_outlast_a_rack(lab, monkeypatch):
    cluster = Cluster(lab, 4)
    run_on(cluster, "8checkpoints", 150)
    shutil.rmtree(lab.path / "disk2")
    set_quota(lab, monkeypatch, 0.3, "user-hard", ["disk2"])
    runs = [cluster.resume(each) for each in cluster.all]
    assert [run.end() for run in runs] == [0] * 4, runs[2].log
    disks = {}
    for nth, folder in enumerate(cluster.folders):
        for file in lab.path.glob(f"{folder}/checkpoints/slices/*/*.state"):
            disks.setdefault((file.parent.name, file.name[4:]), set()).add(nth)
    needed = [held for (link, _), held in disks.items() if link >= "step0000000450"]
    assert len(needed) == 8 * 4
    assert all(held - {first, (first + 1) % 4} for held in needed for first in cluster.all), needed


def test_the_disks_beside_a_shared_folder_hold_equal_shares_of_a_checkpoint(lab):
    cluster = Cluster(lab, 6)
    cluster.folders[:3] = ["run"] * 3
    run_on(cluster, "checkpoint", 15)
    shares = [
        len([*lab.path.glob(f"{disk}/checkpoints/step0000000150*/*.state")]) for disk in cluster.folders[2:]
    ]
    assert shares == [6, 4, 4, 4]  # Each of the six shares is on three disks.


def prepare_branches(lab, monkeypatch, told, duration, changes=GAIN):
    """The folders `branch` and `twig` have no room for a second whole checkpoint beside the slices.
    `whole` is a branch of `run` without slices."""
    run_layers(lab, "8checkpoints", "--duration", 30)
    lab.call(
        "branch", "run", "--out", "whole", *changes, "--duration", duration, "--weights-every", "checkpoint"
    )
    factor = 1.05 * (2.5 + 2 + 228 * 10_000 / WEIGHT_BYTES)
    return set_quota(lab, monkeypatch, factor, told, ["branch", "twig"])


def have_same_weights(lab, *folders):
    return len({lab.report(folder)["weights_digest"] for folder in folders}) == 1


@pytest.mark.parametrize(("told", "changes"), [("user-hard", ()), ("user-hard", GAIN), ("budget", GAIN)])
def test_a_learning_branch_stores_slices_in_little_room(lab, monkeypatch, told, changes):
    budget = prepare_branches(lab, monkeypatch, told, 210, changes)
    done = lab.call("branch", "run", "--out", "branch", *changes, "--duration", 210, *budget)
    assert have_same_weights(lab, "branch", "whole")
    assert "lacks about" not in done.stderr


def test_a_chain_that_a_branch_has_laid_outlasts_faults_and_serves_a_further_branch(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    prepare_branches(lab, monkeypatch, "user-hard", 45)
    monkeypatch.setenv("LD_PRELOAD", f"{MOCKS}/libgates.so:{MOCKS}/libquota.so")
    with gates.closed("sync", "slices/*.tmp", 9) as reached:
        run = lab.start("branch", "run", "--out", "branch", *GAIN, "--duration", 45, folder="branch")
        reached()
        run.crash()
    lab.call("resume", "branch")
    (last,) = lab.path.glob("branch/checkpoints/step0000000450*/part0.state")
    last.unlink()
    assert "recomputing from step 420" in lab.call("resume", "branch").stderr
    changes = ("--set", "projection.0.gain=3", "--set", "synapse_type.0.params.lambda=0.05", "--duration", 60)
    lab.call("branch", "whole", "--out", "whole_twig", *changes)
    lab.call("branch", "branch", "--out", "twig", *changes)
    assert have_same_weights(lab, "twig", "whole_twig")


def branch_on_four_disks(lab, monkeypatch, told):
    """In the room of slices, and of the first checkpoint with two copies."""
    origin = Cluster(lab, 4)
    origin.folders = [f"origin{each}" for each in origin.all]
    run_on(origin, "8checkpoints", 15, sources=512)
    cluster = Cluster(lab, 4)
    budget = set_quota(lab, monkeypatch, 1.05 * (2.5 + 3) / 4, told, cluster.folders)
    options = ("--duration", 45, "--threads", 1, "--shares", "equal", *budget)
    runs = [
        lab.start("branch", origin.folders[each], "--out", folder, *options, *cluster.host_options(each))
        for each, folder in enumerate(cluster.folders)
    ]
    assert [run.end() for run in runs] == [0] * 4, runs[0].log
    return cluster


@pytest.mark.parametrize("told", ["user-hard", "budget"])
def test_a_learning_branch_on_four_disks_saves_and_outlasts_one_in_the_stated_room(lab, monkeypatch, told):
    cluster = branch_on_four_disks(lab, monkeypatch, told)
    shutil.rmtree(lab.path / cluster.folders[2])
    runs = [cluster.resume(each, "--duration", 60) for each in cluster.all]
    assert [run.end() for run in runs] == [0] * 4, runs[0].log
    lab.call("run", "m.toml", "--out", "whole", "--duration", 60, "--weights-every", "checkpoint")
    assert have_same_weights(lab, "run", "whole")


def test_a_learning_branch_outlasts_a_disk_with_more_processes_in_the_stated_room(lab, monkeypatch):
    cluster = branch_on_four_disks(lab, monkeypatch, "user-hard")
    shutil.rmtree(lab.path / cluster.folders[2])
    runs = [cluster.resume(each, "--duration", 60, "--processes", 8) for each in cluster.all]
    assert [run.end() for run in runs] == [0] * 4, runs[0].log
    for part in range(4):
        files = lab.path.glob(f"*/checkpoints/step0000000150-parts4-*/*[ty]{part}.state")
        assert len([file for file in files if file.parts[-4] in cluster.folders]) == 3
