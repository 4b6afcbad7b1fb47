"""Runs of release 0.4.0 meet new and old disks, and the commands that began them."""

import errno
import json
import shutil
import signal

import pytest
from cluster import Cluster
from gates import Gates, needs_gates
from lab import send, until
from test_earlier_releases import stored
from test_identity import ends


@pytest.mark.parametrize("kept", [0, 1])
def test_a_wrong_run_is_refused_whichever_disk_is_lost(lab, kept):
    cluster = Cluster(lab, 2)
    stored(lab, "0.4.0", "conductances", cluster.folders[kept])
    for _ in range(2):
        runs = [cluster.resume(each, "--duration", 500) for each in cluster.all]
        assert runs[kept].end() == 2 and "results may be wrong" in runs[kept].log
        # The other refuses too if it had the time to fetch the model, and else waits. It says why.
        other = runs[1 - kept]
        other.when_logged("results may be wrong")
        send([other.pid], signal.SIGTERM)
        assert other.end() == (3 if "stopped on request" in other.log else 2)
        for file in lab.path.glob("*/run.json"):  # Either way, it has not passed the run.
            assert "0.5" not in json.loads(file.read_text()).get("simulated_by", [])


def test_no_other_machines_verdict_covers_a_wrong_folder(lab):
    cluster = Cluster(lab, 2)
    for folder in cluster.folders:
        stored(lab, "0.4.0", "conductances", folder)
    for name in ("checkpoints", "record"):  # a disk from before the first save, which goes on alone
        shutil.rmtree(lab.path / "run" / name)
    lab.call("resume", "run", "--duration", 1, "--processes", 2)
    runs = [cluster.resume(each, "--duration", 500) for each in cluster.all]
    assert runs[1].end() == 2 and "results may be wrong" in runs[1].log


@pytest.mark.parametrize("old", [0, 1])
def test_what_one_disk_shows_of_a_wrong_release_counts_on_all(lab, old):
    cluster = Cluster(lab, 2)
    folders = [stored(lab, "0.4.0", "template-continued", each) for each in cluster.folders]
    for path in folders[old].glob("*/*-epoch41877574*"):  # all that 0.4.0 added to the run of 0.3.0
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    for duration in (45, 46):  # which is right, and makes its run.json the one that counts
        lab.call("resume", cluster.folders[old], "--duration", duration, "--processes", 2)
    runs = [cluster.resume(each, "--duration", 50) for each in cluster.all]
    assert ends(runs) == [2, 2]
    assert all("release 0.4.0 delivered wrong weights" in run.log for run in runs)


@pytest.mark.parametrize("kept", [0, 1])
@pytest.mark.parametrize("name", ["noise", "delay", "edges"])
def test_the_same_command_goes_on_with_a_new_disk(lab, name, kept):
    cluster = Cluster(lab, 2)
    stored(lab, "0.4.0", name, cluster.folders[kept])
    model = stored(lab, "0.4.0", name, "right") / "model/model.toml"
    lab.call("resume", "right", "--duration", 90)
    words = ("--duration", 90, "--resume", "--timeout", 20)
    assert ends([cluster.run(each, *words, model=model) for each in cluster.all]) == [0, 0]
    assert lab.report()["first_step"] > 0
    lab.call("compare", "right", "run")

    shutil.rmtree(lab.path / "disk1")
    first = cluster.run(0, *words, model=model)
    assert cluster.run(1, *words, "--seed", 99, model=model).end() == 2
    assert ends([first, cluster.resume(1)]) == [0, 0]


@needs_gates
def test_a_new_disk_goes_on_after_a_failure_between_an_old_model_and_its_run_json(lab, monkeypatch):
    cluster = Cluster(lab, 2)
    stored(lab, "0.3.0", "saved")
    words = ("--duration", 500, "--timeout", 20)
    first = cluster.resume(0, *words)
    with Gates(lab, monkeypatch).closed("sync", "disk1/run.json", error=errno.ENOSPC):
        assert cluster.resume(1, *words).end() == 3
    assert (lab.path / "disk1/model").exists() and not (lab.path / "disk1/run.json").exists()
    first.process.kill()
    first.end()
    assert ends([cluster.resume(each, *words) for each in cluster.all]) == [0, 0]


def test_a_stored_branch_keeps_the_default_of_the_noise_that_it_added(lab):
    for name in ("noise", "noise-branch"):
        stored(lab, "0.4.0", name, name)
    model = shutil.copy(lab.path / "noise-branch/model/given.toml", lab.path)
    for duration in (50, 60):
        lab.call(
            "branch", "noise", "--out", "noise-branch", "--model", model, "--duration", duration, "--resume"
        )
        assert lab.report("noise-branch")["first_step"] == 4 * (duration - 10)


@pytest.mark.parametrize(("name", "cause"), [("gains", "another origin"), ("restarts", "restarts other")])
def test_a_branch_whose_machines_differed_does_not_go_on(lab, name, cause):
    cluster = Cluster(lab, 2)
    stored(lab, "0.4.0", f"mixed-{name}/host0", "run")
    stored(lab, "0.4.0", f"mixed-{name}/host1", "disk1")
    runs = [cluster.resume(each, "--duration", 50) for each in cluster.all]
    until(lambda: any(run.process.poll() is not None for run in runs))
    assert any(run.process.returncode == 2 and cause in run.log for run in runs)


def test_a_disk_of_an_early_release_rejoins_with_every_file_damaged(lab):
    cluster = Cluster(lab, 2)
    for each in cluster.all:
        stored(lab, "0.2.1", f"host{each}", cluster.folders[each])
    cluster.finish(at_least=602)
    for file in (lab.path / "disk1").rglob("*"):
        if file.is_file():
            file.write_bytes(bytes(file.stat().st_size))
    second = cluster.resume(1, "--duration", 200)
    first = cluster.resume(0, "--duration", 200)
    assert second.end() == 0 and first.end() == 0
    assert lab.report()["first_step"] > 602
    lab.check()
