"""A folder that lacks one file, or cannot take one, goes on or says how to."""

import os
import shutil
import subprocess

import pytest
from cluster import Cluster
from lab import MODEL
from trees import snapshot


@pytest.mark.skipif(os.geteuid() == 0 and not shutil.which("setpriv"), reason="root can write anything")
def test_a_run_goes_on_if_its_model_is_write_protected(lab):
    lab.call("run", MODEL, "--out", "run", "--audit")
    model = lab.path / "run/model"
    (model / "model.toml.spare").unlink()  # as in an earlier release's folder
    model.chmod(0o555)
    lab.callback(model.chmod, 0o755)
    plain = ("setpriv", "--bounding-set=-dac_override") if os.geteuid() == 0 else ()
    assert lab.start("resume", "run", "--duration", 210, through=plain).end() == 0
    lab.check()


def test_the_jobs_own_command_tells_how_to_put_run_json_back(lab):
    words = ("run", MODEL, "--out", "run", "--resume")
    lab.call(*words)
    (lab.path / "run/run.json").unlink()
    assert "run.json.spare" in lab.call(*words, expect=2).stderr


def test_a_killed_run_without_its_mark_is_not_called_unsaved(lab):
    lab.call("run", MODEL, "--out", "run")
    for file in [lab.path / "run/report.json", *lab.path.glob("run/record/saved*")]:
        file.unlink()
    for words in ("weights", "run", "--synapse-type", "learning"), ("branch", "run", "--out", "next"):
        assert "resume restores it" in lab.call(*words, expect=2).stderr


def test_an_empty_mark_does_not_hide_that_the_record_is_another_runs(lab):
    for seed, folder in enumerate(("run", "other"), 1):
        lab.call("run", MODEL, "--out", folder, "--seed", seed)
        next(lab.path.glob(f"{folder}/record/saved*")).write_bytes(b"")
        assert lab.call("spikes", folder).stdout
    shutil.rmtree(lab.path / "run/record")
    (lab.path / "other/record").rename(lab.path / "run/record")
    assert "different models" in lab.call("spikes", "run", expect=2).stderr


def test_the_spare_of_run_json_has_the_latest_options(lab):
    lab.call("run", MODEL, "--out", "run")
    lab.call("resume", "run", "--duration", 210)
    (lab.path / "run/run.json").unlink()
    _, command = lab.call("resume", "run", expect=2).stderr.split("put it back with: ")
    subprocess.run(command, shell=True, check=True, cwd=lab.path)
    lab.call("resume", "run")
    assert lab.report()["last_step"] == 2100


def test_a_run_without_its_mark_cannot_end_before_its_saved_step(lab):
    lab.call("run", MODEL, "--out", "run", "--audit", "--duration", 90, "--checkpoint-every", 10)
    next(lab.path.glob("run/record/saved*")).unlink()
    before = snapshot(lab.path / "run", leave_out=("status", "lock"))
    assert "saved up to step 900" in lab.call("resume", "run", "--duration", 30, expect=2).stderr
    assert snapshot(lab.path / "run", leave_out=("status", "lock")) == before
    lab.call("resume", "run")
    assert lab.report()["first_step"] == 900
    lab.check()


@pytest.mark.parametrize("also", [[], ["run.json.spare"]])  # which an earlier release's folder lacks
def test_a_machine_rejoins_although_it_lost_run_json_the_lock_and_the_model(lab, also):
    cluster = Cluster(lab, 2)
    assert [each.end() for each in [cluster.run(machine) for machine in cluster.all]] == [0, 0]
    shutil.rmtree(lab.path / "disk1/model")
    for name in ("run.json", "lock", *also):
        (lab.path / "disk1" / name).unlink()
    first, second = (cluster.resume(machine, "--duration", 210) for machine in cluster.all)
    assert second.end() == 0, second.log
    assert first.end() == 0


def test_a_machine_rejoins_with_only_its_model_and_its_steps_intact(lab):
    cluster = Cluster(lab, 2)
    assert [each.end() for each in [cluster.run(machine) for machine in cluster.all]] == [0, 0]
    disk = lab.path / "disk1"
    for file in (disk / "run.json", disk / "lock", disk / "model/given.toml", *disk.glob("model/*.spare")):
        file.unlink()
    for file in (disk / "run.json.spare", *disk.glob("*-1.json")):
        os.truncate(file, 20)
    first, second = (cluster.resume(machine, "--duration", 210) for machine in cluster.all)
    assert second.end() == 0, second.log
    assert first.end() == 0
