"""No command removes or overwrites what no run has made, or reaches out of its folder through a link."""

import os
import random
import shutil
import subprocess
import tempfile
import tomllib
from pathlib import Path

import pytest
from cluster import Cluster
from lab import MODEL, PROGRAM, ROOT, until
from slurm import RUN, start_task
from trees import NAMES_OF_A_RUN, OTHER_NAMES, are_intact, plant, snapshot


def test_a_folder_without_a_run_is_refused_if_a_name_is_taken(lab):
    cluster = Cluster(lab, 2)
    lab.call("run", MODEL, "--out", "warm", "--duration", 3)
    for name in NAMES_OF_A_RUN:
        shutil.rmtree(lab.path / "project", ignore_errors=True)
        plant(lab.path / "project", name)
        before = snapshot(lab.path / "project")
        for words in (
            ("run", MODEL, "--out", "project"),
            ("reference", MODEL, "--out", "project"),
            ("branch", "warm", "--out", "project"),
            ("branch", "no-origin", "--out", "project", *cluster.host_options(1), "--timeout", 1),
            ("resume", "project", *cluster.host_options(1), "--timeout", 1),
        ):
            message = lab.call(*words, expect=2).stderr
            assert "is in the way" in message or name == "run.json"
            assert snapshot(lab.path / "project") == before


def test_a_command_that_only_waited_makes_no_name_the_runs(lab):
    cluster = Cluster(lab, 2)
    assert cluster.resume(0, "--timeout", 0.1).end() == 3
    for name in ("model/model.toml", "report.json", "trace.json", "machine-1.json"):
        files = plant(lab.path / "run", name)
        assert "is in the way" in lab.call("run", MODEL, "--out", "run", expect=2).stderr
        assert are_intact(files)
        subprocess.run(["rm", "-r", lab.path / "run" / Path(name).parts[0]], check=True)
    files = plant(lab.path / "run", "machine-learning.json", "status/week1.txt")
    lab.call("run", MODEL, "--out", "run", "--audit")
    assert are_intact(files)
    lab.check()


def test_the_users_files_in_a_runs_folder_stay(lab):
    cluster = Cluster(lab, 2)
    assert [run.end() for run in [cluster.run(each) for each in cluster.all]] == [0, 0]
    files = [file for folder in cluster.folders for file in plant(lab.path / folder, *OTHER_NAMES)]
    (lab.path / "disk1/model/edges_0.rows").write_text("damaged")
    cluster.finish()
    assert [task.end() for task in [start_task(lab, i, 2, "resume", "run") for i in range(2)]] == [0, 0]
    lab.call("resume", "run", "--hosts", "localhost")
    assert are_intact(files)


@pytest.mark.parametrize("seed", range(4))
def test_a_machine_that_has_lost_some_files_rejoins(lab, seed):
    cluster = Cluster(lab, 2)
    assert [run.end() for run in [cluster.run(each, "--trace", 3) for each in cluster.all]] == [0, 0]
    folder = lab.path / cluster.folders[seed % 2]
    others = sorted({path.name for path in folder.iterdir()} - {"run.json"})
    for name in ["run.json", *random.Random(seed).sample(others, 3 * (seed // 2) + 1)]:
        subprocess.run(["rm", "-r", folder / name], check=True)
    cluster.finish(at_least=2000)


@pytest.mark.parametrize(
    "link, target",
    [
        ("status", "."),
        ("status/rank-0", "rank-0"),
        ("status/launcher-0", "new"),
        ("lock", "new"),
        ("lock-probe", "table"),
        ("rendezvous", "."),
        ("rendezvous/notes", "."),
        ("model", "."),
        ("report.json", "table"),
        ("trace.json", "table"),
    ],
)
def test_no_link_in_a_received_folder_leads_outside(lab, link, target):
    cluster = Cluster(lab, 2)
    assert [run.end() for run in [cluster.run(each) for each in cluster.all]] == [0, 0]
    plant(lab.path / "home", "rank-0", "table", "0", "model.toml", "thesis.tex")
    before = snapshot(lab.path / "home")
    place = lab.path / "run" / link
    subprocess.run(["rm", "-rf", place], check=True)
    place.parent.mkdir(exist_ok=True)
    place.symlink_to(lab.path / "home" / target)
    if not link.startswith("status/"):  # which a process replaces
        first = cluster.resume(0, "--timeout", 1)
        assert first.end() == 2 and f"{link} is a link" in first.log
        place.unlink()
    cluster.finish("--trace", 3)
    assert snapshot(lab.path / "home") == before


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("setpriv"), reason="it takes two users")
def test_a_colleague_resumes_where_a_private_rendezvous_was_left(lab):
    shared = Path(lab.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    os.chown(shared, 0, 61000)
    shared.chmod(0o2775)
    for file in (PROGRAM, MODEL, *MODEL.parent.glob("*.csv")):
        shutil.copy(file, shared)

    def start(user, *words, **variables):
        words = ("setpriv", f"--reuid={user}", "--regid=61000", "--clear-groups", "./spikemux", *words)
        process = subprocess.Popen(map(str, words), cwd=shared, umask=0o002, env=os.environ | variables)
        lab.callback(process.kill)
        return process

    if start(61001, "models").wait() != 0:
        pytest.skip("another user cannot run the program here")
    step = {"SLURM_STEP_NUM_TASKS": "2", "SLURM_STEP_NUM_NODES": "1"}
    for user, duration in ((61001, 50), (61002, 60), (61001, 70)):
        words = ("run", MODEL.name, *RUN[2:-1], duration, "--resume")
        tasks = [start(user, *words, **step, SLURM_PROCID=task) for task in "01"]
        until(lambda tasks=tasks: all(task.poll() is not None for task in tasks))
        assert [task.returncode for task in tasks] == [0, 0]
    lab.check(shared / "run")


@pytest.mark.parametrize("name", ["model/model.toml.spare", "run.json.spare"])
def test_an_upgrade_overwrites_no_file_with_the_name_of_a_spare(lab, name):
    run = shutil.copytree(ROOT / "tests/data/release-0.5.0/static", lab.path / "run")
    (file,) = plant(run, name)
    before = snapshot(run)
    assert f"{name} is in the way" in lab.call("resume", "run", "--duration", 150, expect=2).stderr
    assert snapshot(run) == before
    file.rename(run / "model/notes.spare")
    lab.call("resume", "run", "--duration", 150)
    assert are_intact([run / "model/notes.spare"])


def test_a_refused_machine_keeps_no_copy_of_an_edge_file_that_was_set(lab):
    shutil.copy(MODEL.with_name("plastic_edges.csv"), lab.path / "other.csv")
    projections = tomllib.loads(MODEL.read_text())["projection"]
    number = next(nth for nth, each in enumerate(projections) if "file" in each)
    cluster, edges = Cluster(lab, 2), ("--set", f"projection.{number}.file={lab.path}/other.csv")
    first = cluster.run(0, *edges)
    assert cluster.run(1, *edges, "--seed", 99).end() == 2
    assert not (lab.path / "disk1").exists()
    assert [cluster.run(1, *edges).end(), first.end()] == [0, 0]


def test_a_rerun_takes_no_files_of_the_last_release(lab):
    old = shutil.copytree(ROOT / "tests/data/release-0.5.0/static", lab.path / "backup")
    lab.call("run", old / "model/model.toml", "--out", "run", "--duration", 10)
    assert lab.report()["model_digest"] == lab.report("backup")["model_digest"]
    shutil.copytree(lab.path / "run", old, dirs_exist_ok=True)
    lab.call("resume", "backup", "--duration", 150, expect=2)
