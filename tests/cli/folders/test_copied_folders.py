"""A folder that is moved, copied or backed up never passes for the run, or the end, that it is not."""

import os
import shutil
import signal
import subprocess

import pytest
from cluster import Cluster
from lab import ENDLESS, MODEL, send, until
from trees import snapshot
from witnesses import LOST_STEPS, expect_kept_steps, resume_all


@pytest.mark.parametrize("fate", ["moved", "emptied"])
@pytest.mark.parametrize("event", ["stop", "restart"])
def test_a_live_run_never_writes_into_the_next_folder_of_its_name(lab, fate, event):
    old = lab.start_endless(2, every=100_000_000)
    ranks = old.status()["pids"]
    send(ranks, signal.SIGSTOP)
    if fate == "moved":
        (lab.path / "run").rename(lab.path / "old")
    else:
        subprocess.run(["rm", "-r", *(lab.path / "run").iterdir()], check=True)
    lab.call("run", MODEL, "--out", "run", "--audit", "--processes", 2)
    before = snapshot(lab.path / "run")
    send(*([old.pid], signal.SIGTERM) if event == "stop" else (ranks[:1], signal.SIGKILL))
    send(ranks, signal.SIGCONT)
    assert old.end() == 3
    assert "was moved or removed" in old.log and "to go on" not in old.log
    assert snapshot(lab.path / "run") == before


def back_up(lab, folder):
    shutil.copytree(lab.path / folder, lab.path / f"backup-{folder}", dirs_exist_ok=True)


@pytest.mark.parametrize("every", [30, "never"])
def test_an_old_report_does_not_finish_an_extension(lab, every):
    cluster = Cluster(lab, 2)
    runs = [cluster.run(each, "--checkpoint-every", every) for each in cluster.all]
    assert [run.end() for run in runs] == [0, 0]
    back_up(lab, "run")
    runs = [cluster.resume(each, *ENDLESS) for each in cluster.all]
    runs[0].when_running() if every == "never" else runs[0].when_saved_again()
    for run in runs:
        run.crash()
    back_up(lab, "run")
    assert lab.status("backup-run")["state"] == "failed"
    assert "has not finished" in lab.call("spikes", "backup-run").stderr
    lab.call("resume", "backup-run", *ENDLESS, "--timeout", 0.5, expect=3)


def test_an_old_report_does_not_stop_a_run_that_failed_later(lab):
    run = lab.start_endless(1)
    run.stop()
    back_up(lab, "run")
    assert lab.status("backup-run")["state"] == "stopped"
    run = lab.start("resume", "run")
    run.when_saved_again()
    run.crash()
    back_up(lab, "run")
    assert lab.status("backup-run")["state"] == "failed"


def test_the_record_of_another_run_of_the_same_model_is_refused(lab):
    for folder, duration in (("run", 20), ("other", 40)):
        lab.call("run", MODEL, "--out", folder, "--duration", duration)
    shutil.rmtree(lab.path / "run/record")
    shutil.copytree(lab.path / "other/record", lab.path / "run/record")
    before = snapshot(lab.path / "run/record")
    for words in (("spikes",), ("branch", "--out", "next"), ("resume", "--duration", 60)):
        assert "another run" in lab.call(words[0], "run", *words[1:], expect=2).stderr
    assert snapshot(lab.path / "run/record") == before


def test_another_models_report_does_not_count(lab):
    for folder, seed in (("run", 1), ("other", 2)):
        lab.call("run", MODEL, "--out", folder, "--seed", seed)
    shutil.copy(lab.path / "other/report.json", lab.path / "run")
    assert lab.status()["state"] == "failed"


@pytest.mark.parametrize("while_running", [False, True])
def test_a_copy_by_hard_links_is_a_folder_of_its_own(lab, while_running):
    run = lab.start_endless(2)
    run.when_saved_again()
    if while_running:
        send(ranks := run.status()["pids"], signal.SIGSTOP)
        run.when_waiting_for([0, 1])
    else:
        run.stop()
    shutil.copytree(lab.path / "run", lab.path / "copy", copy_function=os.link)
    if while_running:
        send(ranks, signal.SIGCONT)
    else:
        run = lab.start("resume", "run")
    run.when_saved_again()
    status = lab.status("copy")
    assert (status["state"], status["pids"]) == ("failed" if while_running else "stopped", [])
    assert "is in use" in lab.call("resume", "run", expect=2).stderr
    lab.call("resume", "copy", *lab.soon("copy"))
    lab.check("copy")
    assert "is in use" in lab.call("resume", "run", expect=2).stderr
    run.when_saved_again()
    run.stop()
    lab.finish()


def test_a_waiting_host_whose_folder_was_moved_leaves_the_next_one_alone(lab):
    Cluster(lab, 2).run(0).when(lambda status: status["state"] == "waiting", "the wait for the other")
    (lab.path / "run").rename(lab.path / "moved")
    (lab.path / "run").mkdir()
    probe, seen = lab.path / "moved/lock-probe", set()
    until(lambda: seen.add(probe.read_bytes()) or len(seen) > 2 or (lab.path / "run/lock-probe").exists())
    assert not (lab.path / "run/lock-probe").exists()


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("lost", [False, True])
def test_an_older_backup_that_is_put_back_shortens_no_run(lab, machines, lost):
    cluster = Cluster(lab, machines).run_until(30)
    for folder in cluster.folders:
        shutil.copytree(lab.path / folder, lab.path / "backup" / folder)
    cluster.resume_until(90)
    for folder in cluster.folders:
        if lost:
            shutil.rmtree(lab.path / folder / "checkpoints")
        shutil.copytree(lab.path / "backup" / folder, lab.path / folder, dirs_exist_ok=True)
    has_witness = machines > 1
    if lost and has_witness:
        expect_kept_steps(resume_all(cluster), 900)
    commands = resume_all(cluster, *[LOST_STEPS] * (lost and has_witness))
    assert [each.end() for each in commands] == [0] * machines and lab.report()["last_step"] == 900
    lab.check()
