"""A file of the model that is damaged while the run goes on is no bad input."""

import contextlib
import os
import shutil
import signal

import pytest
from cluster import Cluster
from gates import Gates, needs_gates
from lab import MODEL, send, until
from mpi import needs_mpi, on_nodes

DAMAGES = {
    "row": lambda rows: rows[:-48] + rows[-24:],
    "garbage": lambda rows: rows + b"1,x\n",
}


def damage(lab, folder, kind):
    file = lab.path / folder / "model/edges_0.rows"
    whole = file.read_bytes()
    file.write_bytes(DAMAGES[kind](whole))
    return lambda: file.exists() and file.read_bytes() == whole


@pytest.mark.parametrize("kind", DAMAGES)
def test_a_machine_fetches_damaged_edges_and_rejoins(lab, kind):
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(4)
    is_mended = damage(lab, "disk1", kind)
    send(runs[1].status()["pids"][:1], signal.SIGKILL)
    until(lambda: runs[1].process.poll() is not None or "getting the model" in runs[1].log)
    runs[0].when_saved_again()
    runs[1].when_saved_again()
    assert is_mended()
    cluster.stop(runs)
    cluster.finish()


def test_one_machine_stops_with_a_fault(lab):
    run = lab.start_endless(2)
    damage(lab, "run", "row")
    send(run.status()["pids"][:1], signal.SIGKILL)
    assert run.end() == 3 and "edges_0.rows was changed" in run.log


def spoil_model(lab, folder):
    file = lab.path / folder / "model/model.toml"
    whole = file.read_bytes()
    file.write_bytes(whole[:-1] + b"?")

    def is_mended():
        with contextlib.suppress(FileNotFoundError):  # while the copy is replaced
            return file.read_bytes() == whole
        return False

    return is_mended


@pytest.mark.parametrize("killed", [0, 1])
@pytest.mark.parametrize("harmed", [0, 1])
def test_a_recovery_mends_each_disks_model(lab, harmed, killed):
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(4)
    is_mended = spoil_model(lab, cluster.folders[harmed])
    send(runs[killed].status()["pids"][-1:], signal.SIGKILL)
    until(is_mended, "the model to be mended")
    runs[0].when_saved_again()
    runs[1].when_saved_again()
    assert is_mended()
    cluster.stop(runs)
    cluster.finish()


@needs_gates
def test_a_finished_run_has_its_model_on_every_disk(lab, monkeypatch):
    cluster = Cluster(lab, 2)
    with Gates(lab, monkeypatch).closed("write", "disk1/checkpoints/step") as reached:
        runs = [cluster.run(each) for each in cluster.all]
        reached()
        is_mended = spoil_model(lab, "disk1")
    assert [run.end() for run in runs] == [0, 0] and is_mended()
    lab.check()


def lose_manifest(lab, folder):
    for name in ("run.json", "run.json.spare"):
        (lab.path / folder / name).unlink()


@pytest.mark.parametrize("harmed", [0, 1])
def test_a_recovery_puts_back_each_disks_manifest(lab, harmed):
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(4)
    file = lab.path / cluster.folders[harmed] / "run.json"
    whole, pids = file.read_bytes(), runs[1].status()["pids"]
    lose_manifest(lab, cluster.folders[harmed])
    send(pids[-1:], signal.SIGKILL)
    runs[0].when_logged("going on from step")
    until(file.exists, "run.json to be put back")
    runs[0].when_saved_again()
    assert file.read_bytes() == whole
    cluster.stop(runs)
    cluster.finish()


@needs_gates
def test_a_finished_run_has_its_manifest_on_every_disk(lab, monkeypatch):
    cluster = Cluster(lab, 2)
    with Gates(lab, monkeypatch).closed("write", "disk1/checkpoints/step") as reached:
        runs = [cluster.run(each) for each in cluster.all]
        reached()
        whole = (lab.path / "disk1/run.json").read_bytes()
        lose_manifest(lab, "disk1")
    assert [run.end() for run in runs] == [0, 0]
    assert (lab.path / "disk1/run.json").read_bytes() == whole


@pytest.mark.parametrize(
    ("name", "loss"), [("model", "lost"), ("model/model.toml", "loop"), ("run.json", "loop")]
)
def test_a_restarted_rank_does_not_end_the_run_for_what_another_disk_has(lab, name, loss):
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(2)
    path, pids = lab.path / "disk1" / name, runs[1].status()["pids"]
    path.rename(lab.path / "lost")
    if loss == "loop":  # It cannot be opened.
        path.symlink_to(path.name)
    send(pids, signal.SIGKILL)
    until(lambda: os.path.exists(path) or runs[1].process.poll() is not None)
    assert runs[1].process.poll() is None
    runs[0].when_logged("going on from step")
    runs[0].when_saved_again()
    cluster.stop(runs)
    cluster.finish()


@needs_mpi
@pytest.mark.parametrize("harm", ["model", "manifest"])
def test_a_finished_job_has_its_model_and_manifest_on_every_disk(lab, monkeypatch, harm):
    nodes = ("a", "b")
    with Gates(lab, monkeypatch).closed("write", "b/run/checkpoints/step") as reached:
        job = on_nodes(lab, nodes, "run", MODEL, "--out", "run", "--duration", 50)
        reached()
        (spoil_model if harm == "model" else lose_manifest)(lab, "b/run")
    if harm == "model":
        assert job.end() == 3 and "model.toml was changed" in job.log
        job = on_nodes(lab, nodes, "resume", "run")
    assert job.end() == 0
    shutil.rmtree(lab.path / "a/run")
    assert on_nodes(lab, nodes, "resume", "run", "--duration", 60).end() == 0
    assert lab.report("a/run")["first_step"] == 500
    lab.check("a/run")
