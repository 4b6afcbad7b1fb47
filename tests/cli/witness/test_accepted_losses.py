"""--accept-lost-steps is for the loss that its command finds, and not for later ones."""

import signal

from disk_faults import spoil_sectors
from gates import needs_gates
from lab import ENDLESS, MODEL, send, until


@needs_gates
def test_it_does_not_hold_for_the_recovery_of_a_restarted_process(lab, monkeypatch):
    lab.call("run", MODEL, "--out", "run", "--duration", 50, "--checkpoint-every", ENDLESS[1])
    spoil_sectors(lab, monkeypatch, [])
    run = lab.start("resume", "run", *ENDLESS, "--accept-lost-steps")
    pids = run.when(lambda status: status["done_step"] > 600, "the simulation")["pids"]
    spoil_sectors(lab, monkeypatch, lab.path.glob("run/checkpoints/*/*.state"))
    send(pids, signal.SIGKILL)
    until(lambda: run.process.poll() or "recomputing" in run.log, "an outcome")
    assert run.process.poll() == 3 and "Input/output error" in run.log
    assert lab.status()["last_saved_step"] == 500
