"""A run stays within its --disk-budget, and `plan` gives one that is enough."""

import json
import shutil

import pytest
from budgets import VOLTAGES, network, on_all, planned, watch
from cluster import Cluster
from gates import needs_gates
from lab import MODEL

pytestmark = needs_gates

NORMALIZED = network(512, 4000, 10).replace(
    'hom" }', 'hom", normalization = { interval = 0.1, mean = 0.001 } }'
)

# The model, --weights-every, the processes, machines and disks, and whether it ends with slices.
RUNS = {
    "static": (network(2000, 4000, 50, "static_synapse") + VOLTAGES, "auto", 2, 1, 1, False),
    "whole": (network(), "checkpoint", 4, 4, 4, False),
    "cheap": (network(indegree=25_000), "auto", 1, 1, 1, False),
    "period": (network(), 45, 2, 1, 1, True),
    "slices": (network(), "8checkpoints", 1, 1, 1, True),
    "many-neurons": (network(20_000, 5000, 200), "8checkpoints", 3, 1, 1, True),
    "normalized": (NORMALIZED, "8checkpoints", 1, 1, 1, True),
    "few-sources": (network(3), "4checkpoints", 1, 1, 1, True),
    "shared-folder": (network(), "4checkpoints", 4, 2, 1, True),
    "two-disks": (network(), "8checkpoints", 4, 2, 2, True),
    "four-disks": (network(indegree=20_000), "8checkpoints", 4, 4, 4, True),
}


@pytest.mark.parametrize("has_budget", [True, False], ids=["budget", "quota"])
@pytest.mark.parametrize("kind", RUNS)
def test_a_run_finishes_in_the_planned_room(lab, monkeypatch, kind, has_budget):
    model, weights_every, processes, machines, disks, has_slices = RUNS[kind]
    (lab.path / "m.toml").write_text(model)
    options = ("--processes", processes, "--checkpoint-every", 15, "--weights-every", weights_every)
    room = planned(lab, *options, "--machines", machines, "--disks", disks)
    cluster = Cluster(lab, machines, shared_folder=disks == 1)
    peak = watch(lab, monkeypatch, cluster.folders, *(() if has_budget else (room,)))
    assert "lacks about" not in on_all(cluster, *options, *(("--disk-budget", room) if has_budget else ()))
    assert room / 4 < peak() <= room
    assert any(lab.path.glob("run/checkpoints/slices/*")) >= has_slices


@pytest.mark.parametrize(
    ("disks", "every", "has_budget"),
    [(1, 15, False), (1, 1.5, False), (1, 1.5, True), (4, 3, False), (4, 15, True)],
)
def test_a_branch_stores_slices_in_the_planned_room(lab, monkeypatch, disks, every, has_budget):
    (lab.path / "m.toml").write_text(network())
    origin, cluster = Cluster(lab, disks), Cluster(lab, disks)
    origin.folders = [f"origin{each}" for each in origin.all]
    options = ("--processes", disks, "--checkpoint-every", every, "--weights-every", "8checkpoints")
    on_all(origin, *options, "--duration", 15)
    duration = ("--duration", 15 + 12 * every)
    room = planned(lab, *options, *duration, "--disks", disks, "--branch")
    peak = watch(lab, monkeypatch, cluster.folders, *(() if has_budget else (room,)))
    budget = ("--disk-budget", room) if has_budget else ()
    logs = on_all(cluster, *duration, *budget, "--set", "projection.0.gain=2", origins=origin.folders)
    assert "lacks about" not in logs
    assert room / 2 < peak() <= room
    assert len([*lab.path.glob("run/checkpoints/slices/*")]) >= 8


@pytest.mark.parametrize("disks", [3, 4, 5])
def test_the_room_that_is_planned_for_evictions_lets_a_run_go_on_without_a_disk(lab, monkeypatch, disks):
    (lab.path / "m.toml").write_text(network(indegree=20_000))
    options = ("--processes", disks, "--checkpoint-every", 15, "--weights-every", "8checkpoints")
    room = planned(lab, *options, "--disks", disks, "--evict-after", 5, "--duration", 360)
    cluster = Cluster(lab, disks)
    peak = watch(lab, monkeypatch, cluster.folders)
    on_all(cluster, *options, "--disk-budget", room)
    rest = cluster.only(range(disks - 1))
    runs = [rest.resume(each, "--duration", 360, "--processes", disks - 1) for each in rest.all]
    assert [run.end() for run in runs] == [0] * len(runs)
    assert not any("lack" in run.log for run in runs)
    assert peak() <= room


@pytest.mark.parametrize(("processes", "machines", "disks"), [(1, 1, 1), (4, 1, 1), (4, 2, 1), (4, 2, 2)])
@pytest.mark.parametrize(("kind", "megabytes"), [("whole", 22), ("static", 44)])
def test_a_small_budget_stops_a_run_within_it_and_the_planned_one_lets_it_go_on(
    lab, monkeypatch, kind, megabytes, processes, machines, disks
):
    (lab.path / "m.toml").write_text(RUNS[kind][0])
    options = ("--processes", processes, "--checkpoint-every", 15, "--weights-every", "checkpoint")
    cluster = Cluster(lab, machines, shared_folder=disks == 1)
    peak = watch(lab, monkeypatch, cluster.folders)
    logs = on_all(cluster, *options, "--disk-budget", f"{megabytes}MB", expect=3)
    assert f"budget of {megabytes} MB" in logs and "--disk-budget" in logs
    assert peak() <= megabytes * 1e6
    saved = lab.status()["last_saved_step"]
    budget = ("--disk-budget", planned(lab, *options, "--machines", machines, "--disks", disks))
    if machines == 1:
        lab.call("resume", "run", *budget)
    else:
        cluster.resume_until(180, *budget)
    assert lab.report()["first_step"] >= saved > 0
    lab.call("reference", "m.toml", "--out", "reference")
    lab.call("compare", "run", "reference")


@pytest.mark.parametrize("weights_every", ["checkpoint", "4checkpoints"])
def test_a_process_without_synapses_has_room_for_its_copy_of_anothers(lab, monkeypatch, weights_every):
    (lab.path / "m.toml").write_text(network(targets=3, indegree=400_000))
    options = ("--processes", 4, "--checkpoint-every", 45, "--weights-every", weights_every)
    room = planned(lab, *options, "--machines", 2, "--disks", 2)
    cluster = Cluster(lab, 2)
    peak = watch(lab, monkeypatch, cluster.folders)
    on_all(cluster, *options, "--disk-budget", room)
    assert peak() <= room


@pytest.mark.parametrize(("neurons", "recorders"), [(1, 1), (2, 1), (1, 3)])
def test_the_plan_grows_at_least_as_fast_as_the_record_of_few_neurons(lab, neurons, recorders):
    """Only a long run outgrows the plan's allowances, so this compares what further steps add."""
    meters = "".join(VOLTAGES.replace('"V"', f'"V{nth}"') for nth in range(recorders))
    (lab.path / "m.toml").write_text(network(20_000, neurons, 1, "static_synapse") + meters)
    lab.call("run", "m.toml", "--out", "run", "--duration", 500, "--set", "stimulus.0.rate=0", "--threads", 1)
    stored = sum(file.stat().st_size for file in lab.path.glob("run/record/**/*") if file.is_file())
    plans = [planned(lab, "--duration", 500 * times, "--rate", 0) for times in (100_000, 200_000)]
    assert stored <= (plans[1] - plans[0]) / 100_000 < 2 * stored


def test_a_budget_is_kept_until_another_is_given(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 30, "--disk-budget", "2 MiB")
    with (lab.path / "run/other").open("wb") as file:
        file.truncate(2 << 20)
    assert "budget of 2.09715 MB" in lab.call("resume", "run", "--duration", 60, expect=3).stderr
    lab.call("resume", "run", "--disk-budget", "none")


@pytest.mark.parametrize("size", ["5G", "500", "-1GB", "GB", "1.2.3GB", "inf"])
def test_a_size_that_may_be_misread_is_refused(lab, size):
    done = lab.call("run", MODEL, "--out", "run", f"--disk-budget={size}", "--threads", 1, expect=2)
    assert "--disk-budget" in done.stderr
    assert not (lab.path / "run").exists()


def test_the_plan_prints_a_budget_that_a_run_takes(lab):
    option = lab.call("plan", MODEL).stdout.split()[-2:]
    assert option[0] == "--disk-budget"
    lab.call("run", MODEL, "--out", "run", *option)
    assert "--disks must be from 1 to" in lab.call("plan", MODEL, "--disks", 2, expect=2).stderr


def test_a_recovery_removes_the_filler_of_release_0_8_2(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 30, "--processes", 2)
    (last,) = lab.path.glob("run/checkpoints/step0000000300*")
    folder = lab.path / "run/checkpoints/bases" / last.name.replace("0000000300", "0000000001")
    folder.mkdir(parents=True)
    for name in ("room0.tmp", "room3.tmp"):
        shutil.copy(MODEL, folder / name)
    lab.call("resume", "run", "--duration", 60)
    assert not folder.exists()


def test_plan_and_the_report_agree_on_the_bytes_and_calls_of_an_hour(lab):
    (lab.path / "m.toml").write_text(network())
    options = ("--processes", 2, "--checkpoint-every", 3, "--weights-every", "8checkpoints")
    lab.call("run", "m.toml", "--out", "run", *options)
    storage = lab.report()["storage"]
    factor = 3600 * storage["written_bytes"] / storage["written_bytes_per_hour"] / 0.18
    planned = json.loads(lab.call("plan", "m.toml", *options, "--real-time-factor", factor, "--json").stdout)
    for key in "written_bytes_per_hour", "metadata_calls_per_hour":
        assert 0.6 < planned["storage"][key] / storage[key] < 1.6, key


def test_a_longer_recovery_plans_less_writing(lab):
    (lab.path / "m.toml").write_text(network(sources=5000, targets=5000))
    usual, patient = (
        json.loads(lab.call("plan", "m.toml", "--recover-within", seconds, "--json").stdout)["storage"]
        for seconds in (120, 600)
    )
    for key in "written_bytes_per_hour", "metadata_calls_per_hour":
        assert patient[key] < usual[key] / 3
