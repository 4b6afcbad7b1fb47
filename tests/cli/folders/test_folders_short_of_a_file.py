"""A folder that lacks one file, or cannot take one, goes on or says how to."""

import errno
import os
import shutil
import subprocess

import pytest
from cluster import Cluster
from gates import needs_gates
from lab import MODEL
from sweep import arm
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


def test_a_machine_rejoins_with_only_its_steps_intact(lab):
    cluster = Cluster(lab, 3).run_until(30)
    disk = lab.path / "disk1"
    shutil.rmtree(disk / "model")
    for name in ("run.json", "run.json.spare", "lock"):
        (disk / name).unlink()
    os.truncate(disk / "machine-1.json", 10)
    runs = [cluster.resume(machine, "--duration", 60) for machine in (1, 0, 2)]
    for run in runs:
        assert run.end() == 0, run.log
    assert lab.report("disk1")["first_step"] == 300


@pytest.mark.parametrize(
    ("damage", "place"), [("truncate -s 40 model/model.toml", "first"), ("rm -r model", "first/run")]
)
def test_the_model_is_put_back_from_a_gathered_folder(lab, damage, place):
    Cluster(lab, 2).run_until(30)
    shutil.copytree(lab.path / "run", lab.path / "disk1" / place)
    subprocess.run(f"rm -f model/*.spare && {damage}", shell=True, check=True, cwd=lab.path / "disk1")
    alone = ("resume", "disk1", "--hosts", "localhost", "--duration", 60)
    advice = lab.call(*alone, expect=2).stderr.partition("put it back with: ")[2]
    subprocess.run(advice, shell=True, check=True, cwd=lab.path)
    lab.call(*alone)
    assert lab.report("disk1")["first_step"] == 300
    lab.check("disk1")


@needs_gates
@pytest.mark.parametrize("error", [errno.ENOSPC, errno.EDQUOT])
@pytest.mark.parametrize("site", ["make *run", "open *run/lock"])
def test_a_disk_without_room_for_the_folder_is_no_bad_input(lab, site, error):
    (lab.path / "disk").mkdir()
    full = os.environ | arm(lab.path / "fault", lab.path / "disk", site, 1, error)
    done = lab.call("run", MODEL, "--out", "disk/run", env=full, expect=3)
    assert os.strerror(error) in done.stderr


@needs_gates
@pytest.mark.parametrize("site", ["make *run", "open *run/lock"])
def test_a_folder_is_bad_input_only_if_its_name_is_at_fault(lab, site):
    passing = dict.fromkeys((errno.ETIMEDOUT, errno.ENOMEM, errno.ENFILE, errno.ENOTCONN), 3)
    for error, status in (passing | {errno.EROFS: 2, errno.EACCES: 2, errno.EINVAL: 2}).items():
        (disk := lab.path / f"disk{error}").mkdir()
        fault = os.environ | arm(lab.path / f"fault{error}", disk, site, 1, error)
        assert (
            os.strerror(error)
            in lab.call("run", MODEL, "--out", disk / "run", env=fault, expect=status).stderr
        )


@needs_gates
def test_an_export_is_bad_input_only_if_its_name_is_at_fault(lab):
    lab.call("run", MODEL, "--out", "run", "--duration", 30)
    (lab.path / "disk").mkdir()
    for error, status in {errno.ETIMEDOUT: 1, errno.ENOSPC: 1, errno.EIO: 1, errno.EROFS: 2}.items():
        fault = os.environ | arm(lab.path / f"fault{error}", lab.path / "disk", "open *.part", 1, error)
        done = lab.call("spikes", "run", "--output", "disk/spikes", env=fault, expect=status)
        assert os.strerror(error) in done.stderr
