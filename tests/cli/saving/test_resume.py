"""Stopping in order, and going on."""

import shutil
import signal

import pytest
from lab import ENDLESS, MODEL, send


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGUSR1])
@pytest.mark.parametrize("receiver", ["launcher", 0, 2])
def test_a_signal_to_any_process_saves_and_stops(lab, number, receiver):
    run = lab.start_endless(3, every="auto")
    before = run.when(lambda status: status["done_step"] > 0, "the first interval")
    send([run.pid if receiver == "launcher" else before["pids"][receiver]], number)
    assert run.end() == 3
    status = run.status()
    assert (status["state"], status["pids"]) == ("stopped", [])
    assert (
        status["last_saved_step"] == status["done_step"] == lab.report()["last_step"] >= before["done_step"]
    )
    assert "resume run" in run.log
    lab.finish()


def test_a_signal_during_setup_stops_too(lab):
    run = lab.start("run", MODEL, "--out", "run", *lab.audit, *ENDLESS, "--processes", 3)
    while not (lab.path / "run").exists():
        assert run.process.poll() is None
    run.stop(signal.SIGTERM)
    assert run.status()["state"] == "stopped"
    lab.finish()


def test_a_second_interrupt_stops_at_once(lab):
    run = lab.start_endless(3)
    send(run.when_saved_again()["pids"][1:2], signal.SIGSTOP)
    run.process.send_signal(signal.SIGINT)
    run.when_logged("waiting for rank 1")
    run.when(lambda status: run.log.count("waiting for rank 1") > 1, "time to pass")
    run.stop(signal.SIGINT)
    assert "without saving" in run.log
    lab.finish()


def test_uneven_shares_change_no_spike(lab):
    lab.call(
        "run", MODEL, "--out", "run", "--audit", "--processes", 3, "--shares", "5,0.3,1", "--duration", 50
    )
    lab.check()
    balanced = lab.report()["balanced_shares"]
    assert sum(map(float, balanced.split(","))) == pytest.approx(3, abs=0.05)
    for duration, change, shares in [
        (100, ("--shares", balanced), balanced),
        (150, ("--compression", "off"), balanced),
        (200, ("--processes", 2), "equal"),
    ]:
        lab.call("resume", "run", "--duration", duration, *change)
        assert lab.report()["options"]["shares"] == shares
        lab.check()


def test_resume_on_other_layouts(lab):
    lab.call("run", MODEL, "--out", "run", "--audit", "--processes", 4, "--threads", 3, "--duration", 50.2)
    changes = [
        ("--processes", 1),
        ("--threads", 8, "--compression", "off"),
        ("--processes", 7, "--threads", 1),
        (),
    ]
    for turn, change in enumerate(changes, 1):
        lab.call("resume", "run", "--duration", f"{50 * turn + 50}.2", *change)
        assert lab.report()["first_step"] == 500 * turn + 2
        lab.check()
    options = lab.report()["options"]
    assert (options["processes"], options["threads"], options["compression"]) == ("7", "1", "off")


def test_the_folder_is_all_that_resume_needs(lab):
    for file in MODEL.parent.glob("plastic*"):
        shutil.copy(file, lab.path)
    lab.call("run", "plastic.toml", "--out", "a run", "--audit", "--processes", 2)
    for file in lab.path.glob("plastic*"):
        file.unlink()
    (lab.path / "a run").rename(lab.path / "run")
    lab.finish()


def test_the_same_command_goes_on(lab):
    command = ("run", MODEL, "--out", "run", "--audit", "--processes", 2, "--resume")
    lab.call(*command, "--duration", 100)
    lab.call(*command)
    assert lab.report()["first_step"] == 1000
    lab.check()


@pytest.mark.parametrize("every", [0.3, 1, "never"])
def test_checkpoint_periods(lab, every):
    lab.call(
        "run",
        MODEL,
        "--out",
        "run",
        "--audit",
        "--processes",
        2,
        "--duration",
        30,
        "--checkpoint-every",
        every,
    )
    lab.check()
    lab.call("resume", "run", "--duration", 40)
    lab.check()


def test_spikes_of_a_live_run_are_a_prefix(lab):
    run = lab.start_endless(2)
    run.when_saved_again()
    run.when(lambda _: lab.call("spikes", "run").stdout, "a part of the record")
    early = lab.call("spikes", "run")
    assert "has not finished" in early.stderr
    run.stop()
    lab.finish()
    assert lab.call("spikes", "run").stdout.startswith(early.stdout)


def test_two_runs_never_share_a_folder(lab):
    run = lab.start_endless(2)
    assert "in use" in lab.call("resume", "run", expect=2).stderr
    lab.call("run", MODEL, "--out", "run", expect=2)
    run.when_saved_again()
    run.stop()
    lab.finish()


def test_one_of_several_simultaneous_runs_gets_the_folder(lab):
    runs = [lab.start("run", MODEL, "--out", "run", "--audit", "--processes", 2) for _ in range(4)]
    assert sorted(run.end() for run in runs) == [0, 2, 2, 2]
    lab.check()
