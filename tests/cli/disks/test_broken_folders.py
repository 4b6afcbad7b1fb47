"""One of several disks has an inode or a block of a folder that its file system calls corrupt."""

import errno

import pytest
from cluster import Cluster
from gates import needs_gates
from known_bugs import demand, open_bug
from lab import MOCKS, MODEL
from mpi import needs_mpi, on_nodes

pytestmark = needs_gates


def corrupt(lab, monkeypatch, call, folder, name=""):
    monkeypatch.setenv("LD_PRELOAD", str(MOCKS / "libbad_disk.so"))
    monkeypatch.setenv("MOCK_BAD_DISK", str(lab.path))
    setting = f"{call}-{(lab.path / folder).stat().st_ino}" + (name and f"-{name}")
    (lab.path / setting).symlink_to(str(errno.EUCLEAN))


def set_aside(lab):
    return [folder.name.partition(".")[0] for folder in lab.path.glob("*.broken-*")]


@pytest.mark.parametrize(
    "folder, name",
    [("run", "run.json"), ("run", "record"), ("disk1", "checkpoints"), ("disk2", "model"), ("disk2", "lock")],
)
def test_a_machine_with_a_broken_inode_goes_on_with_an_empty_folder(lab, monkeypatch, folder, name):
    cluster = Cluster(lab, 3).run_until(60, "--threads", 1)
    (lab.path / folder / "notes.txt").write_text("mine")
    corrupt(lab, monkeypatch, "name", folder, name)
    cluster.resume_until(90, "--timeout", 20)
    assert lab.report()["first_step"] == 600 and set_aside(lab) == [folder]
    assert (lab.path / folder / "notes.txt").read_text() == "mine"
    lab.check()


@pytest.mark.parametrize(
    "name", ["model/model.toml", "model/given.toml", "status/rank-1", "status/launcher-1"]
)
def test_so_does_a_machine_with_a_broken_inode_further_down(lab, monkeypatch, name):
    cluster = Cluster(lab, 3).run_until(60, "--threads", 1)
    file = lab.path / "disk1" / name
    assert file.exists()
    corrupt(lab, monkeypatch, "name", file.parent, file.name)
    cluster.resume_until(90, "--timeout", 20)
    assert lab.report()["first_step"] == 600 and set_aside(lab) == ["disk1"]
    lab.check()


def test_a_folder_that_takes_no_new_name_stops_no_run(lab, monkeypatch):
    cluster = Cluster(lab, 3).run_until(60, "--threads", 1, "--checkpoint-every", 30)
    corrupt(lab, monkeypatch, "mkdir", "disk2/checkpoints")
    cluster.resume_until(90, "--timeout", 20)
    assert lab.report()["first_step"] >= 600 and set_aside(lab) == ["disk2"]
    lab.check()


def test_slices_go_to_their_second_folder_if_the_first_takes_no_new_name(lab, monkeypatch):
    saving = ("--threads", 1, "--checkpoint-every", 15, "--weights-every", "4checkpoints")
    cluster = Cluster(lab, 1).run_until(60, *saving)
    corrupt(lab, monkeypatch, "mkdir", "run/checkpoints/slices")
    cluster.resume_until(120, "--timeout", 20)
    assert lab.report()["first_step"] == 600 and set_aside(lab) == []
    lab.check()


@pytest.mark.parametrize("machines", [1, 2])
def test_a_runs_only_folder_is_never_set_aside(lab, monkeypatch, machines):
    cluster = Cluster(lab, machines, shared_folder=True).run_until(60, "--threads", 1)
    corrupt(lab, monkeypatch, "name", "run", "checkpoints")
    runs = [cluster.resume(each, "--duration", 90) for each in cluster.all]
    assert [run.end() for run in runs] == [3] * machines and set_aside(lab) == []


def job(lab, *words, nodes="abbc"):
    return on_nodes(lab, nodes, *words, "--threads", 1, "--checkpoint-every", 30).end()


@needs_mpi
@pytest.mark.parametrize("node, name", [("a", "run.json"), ("b", "checkpoints"), ("b", "lock")])
def test_a_jobs_node_with_a_broken_inode_goes_on_with_an_empty_folder(lab, monkeypatch, node, name):
    command = ("run", MODEL, "--out", "run", "--resume", "--witness", lab.path)
    assert job(lab, *command, "--duration", 60) == 0
    (lab.path / node / "run/notes.txt").write_text("mine")
    corrupt(lab, monkeypatch, "name", f"{node}/run", name)
    assert job(lab, *command, "--duration", 90) == 0
    assert [each.parent.name for each in lab.path.glob("*/run.broken-*")] == [node]
    assert (lab.path / node / "run/notes.txt").read_text() == "mine"
    assert lab.report("a/run")["first_step"] == 600
    lab.check("a/run")


@needs_mpi
def test_a_folder_that_takes_no_new_name_stops_only_one_job(lab, monkeypatch):
    assert job(lab, "run", MODEL, "--out", "run", "--duration", 60, "--witness", lab.path) == 0
    corrupt(lab, monkeypatch, "mkdir", "b/run/checkpoints")
    assert [job(lab, "resume", "run", "--duration", 90) for _ in range(2)] == [3, 0]
    assert lab.report("a/run")["first_step"] == 600
    lab.check("a/run")


@needs_mpi
def test_a_folder_that_has_become_a_jobs_only_one_is_never_set_aside(lab, monkeypatch):
    assert job(lab, "run", MODEL, "--out", "run", "--duration", 60, "--witness", lab.path, nodes="ab") == 0
    assert job(lab, "resume", "run", "--duration", 90, nodes="aa") == 0
    corrupt(lab, monkeypatch, "name", "a/run", "checkpoints")
    assert job(lab, "resume", "run", "--duration", 120, nodes="aa") == 3
    assert not [*lab.path.glob("*/run.broken-*")]


@needs_mpi
@open_bug(1262, "a job sets a folder aside only after an earlier job has marked it")
def test_a_jobs_node_sets_aside_a_folder_that_no_job_has_had(lab, monkeypatch):
    cluster = Cluster(lab, 3)
    cluster.folders = [f"{node}/run" for node in "abc"]
    cluster.run_until(60, "--threads", 1)
    corrupt(lab, monkeypatch, "name", "b/run", "checkpoints")
    status = job(lab, "resume", "run", "--duration", 90)
    assert status == 0 or "Structure needs cleaning" in lab.commands[-1].log
    demand(status == 0)


@needs_mpi
@open_bug(1262, "a folder that cannot be renamed is not set aside")
def test_a_broken_working_folder_stops_no_job(lab, monkeypatch):
    assert job(lab, "run", MODEL, "--out", "run", "--duration", 60, "--witness", lab.path) == 0
    corrupt(lab, monkeypatch, "name", "b/run", "checkpoints")
    resumed = on_nodes(lab, "abbc", "resume", ".", "--duration", 90, workplace="$NODE/run")
    assert resumed.end() == 0 or "Structure needs cleaning" in resumed.log
    demand(resumed.end() == 0)
