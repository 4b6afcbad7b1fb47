"""The end of a command: a stop is seen through, and what is then said is true."""

import signal
import time

from gates import Gates, needs_gates
from lab import MODEL, send


@needs_gates
def test_a_stop_waits_for_a_save_that_is_only_slow(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    run = lab.start_endless(2, every="never")
    done = run.when(lambda status: status["done_step"] > 0, "some steps")["done_step"]
    with gates.closed("sync", "part1.") as reached:
        run.process.send_signal(signal.SIGTERM)
        reached()
        time.sleep(14)
    assert run.end() == 3
    assert run.status()["state"] == "stopped" and run.last_saved_step >= done
    lab.finish()


@needs_gates
def test_a_rank_that_ends_without_its_weights_spoils_no_digest(lab, monkeypatch):
    lab.call("reference", MODEL, "--out", "reference")
    right = lab.report("reference")["weights_digest"]
    with Gates(lab, monkeypatch).closed("sync", "report.json") as reached:
        run = lab.start(
            "run", MODEL, "--out", "run", "--audit", "--processes", 3, "--checkpoint-every", "never"
        )
        reached()
        send(run.children()[-1:], signal.SIGKILL)
        run.when_logged("starting it again")
        run.when(lambda status: len(status["pids"]) == 3, "the new rank")
        time.sleep(1)
    assert run.end() == 0
    assert "going on from step 2000" in run.log
    assert lab.report().get("weights_digest", right) == right
    lab.check()


def test_the_last_lines_name_only_steps_that_are_saved(lab):
    lab.call("run", MODEL, "--out", "run", "--processes", 2, "--duration", 1)
    run = lab.start("resume", "run", "--duration", 1e8, "--checkpoint-every", 1e8, "--timeout", 1)
    send(run.when_running(2)["pids"][:1], signal.SIGSTOP)
    assert run.end() == 3
    assert "the last saved is interval 4 (steps 10-10, until 1 ms)" in run.log
