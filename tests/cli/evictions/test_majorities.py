"""Who is evicted, and who goes on: the others leave out nobody that they can reach."""

import contextlib
import os
import pty
import select
import shutil
import signal
import time

import pytest
from cluster import Cluster, signal_all
from gates import Gates, needs_gates
from lab import ENDLESS, MODEL, send, until

EVICT = ("--evict-after", 2)


def test_evict_after_outlives_the_first_folder(lab):
    cluster = Cluster(lab, 5)
    cluster.stop(cluster.start_endless(5, *EVICT))
    shutil.rmtree(lab.path / "run")
    runs = [cluster.resume(machine) for machine in cluster.all]
    for run in runs:
        run.when_running()
        run.when_saved_again()
    runs.pop(2).crash()
    runs[0].when_logged("going on without")
    cluster.stop(runs)
    cluster.finish()


def test_too_few_machines_never_say_that_they_go_on(lab):
    runs = Cluster(lab, 3).start_endless(3, *EVICT, "--timeout", 1)
    send([runs[1].pid], signal.SIGSTOP)  # it enters the next generation, and starts no ranks for it
    runs[2].crash()
    runs[0].when_logged("trying to go on without")
    assert runs[0].end() == 3
    assert not any("going on without" in run.log for run in runs)


def test_a_machine_that_wakes_in_an_old_generation_harms_no_shared_folder(lab):
    cluster = Cluster(lab, 5, shared_folder=True)
    runs = cluster.start_endless(5, *EVICT)
    time.sleep(0.5)
    send([runs[1].pid], signal.SIGSTOP)  # it enters the next generation, and starts no ranks for it
    runs[0].process.kill()
    runs[2].when_logged(f"going on without 127.0.0.1:{cluster.ports[0]}, ")
    pids = runs[2].when(lambda s: s["state"] == "running" and len(s["pids"]) == 3, "three ranks")["pids"]
    send([runs[1].pid], signal.SIGCONT)
    assert runs[1].end() == 3
    time.sleep(1)
    assert runs[2].when_saved_again()["pids"] == pids
    cluster.stop(runs[2:])
    cluster.finish()


def test_an_evicted_machine_that_reaches_nobody_does_not_show_in_a_shared_folder(lab):
    cluster = Cluster(lab, 3, shared_folder=True)
    runs = cluster.start_endless(3, *EVICT)
    runs[2].process.kill()
    runs[0].when_logged("going on without")
    runs[0].when_saved_again()
    cluster.ports_seen_by[2][:2] = cluster.new_ports(), cluster.new_ports()
    cluster.resume(2).when_logged("waiting for")
    runs[0].when(lambda status: status["state"] == "running" and not status["waiting_for"], "the truth")


def start_with_a_terminal(lab, cluster, at, *options):
    """Gives the commands, and the other end of the terminal of machine `at`, and what stops that terminal."""
    keyboard, terminal = pty.openpty()
    for end in (keyboard, terminal):
        lab.callback(os.close, end)
    through = ("sh", "-c", f'exec "$@" 2>{os.ttyname(terminal)}', "sh")
    words = ("run", MODEL, *lab.audit, *ENDLESS, "--checkpoint-every", 30, *options)
    runs = [
        lab.start(
            *words,
            "--out",
            folder,
            *cluster.host_options(machine),
            folder=folder,
            through=through * (machine == at),
        )
        for machine, folder in enumerate(cluster.folders)
    ]
    runs[at].when_saved_again()

    def press_ctrl_s():
        os.write(keyboard, b"\x13")
        until(lambda: not select.select([], [terminal], [], 0)[1], "the terminal to stop")

    return runs, keyboard, press_ctrl_s


def test_a_recovery_goes_on_while_the_terminal_takes_no_output(lab):
    runs, keyboard, press_ctrl_s = start_with_a_terminal(lab, Cluster(lab, 2), 0)
    press_ctrl_s()
    time.sleep(0.5)
    (rank,) = runs[1].status()["pids"]
    send([rank], signal.SIGKILL)
    runs[1].when(lambda status: status["pids"] not in ([], [rank]), "a new rank")
    for _ in range(3):
        runs[1].when_saved_again()
    runs[1].stop(signal.SIGTERM)
    assert runs[1].end() == 3
    os.write(keyboard, b"\x11")
    assert runs[0].end() == 3
    os.set_blocking(keyboard, False)
    shown = bytearray()

    def has_told():
        with contextlib.suppress(BlockingIOError):
            shown.extend(os.read(keyboard, 1 << 16))
        return b"going on from step" in shown

    until(has_told, "the line that was kept")


def test_a_terminal_that_takes_no_output_holds_nothing_up(lab):
    runs, keyboard, press_ctrl_s = start_with_a_terminal(lab, Cluster(lab, 3), 1, *EVICT)
    press_ctrl_s()
    time.sleep(6)
    runs[1].when_saved_again()
    runs[1].process.send_signal(signal.SIGTERM)
    assert [runs[0].end(), runs[2].end()] == [3, 3] and "without" not in runs[0].log
    os.write(keyboard, b"\x11")
    assert runs[1].end() == 3 and lab.status("disk1")["state"] == "stopped"


def test_a_machine_that_wakes_in_time_stays(lab):
    """Its ranks wake after its launcher, as they may for lack of a core."""
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 6)
    ranks = runs[2].status()["pids"]
    signal_all(runs[2], signal.SIGSTOP)
    paused = time.monotonic()
    runs[0].when_waiting_for([2])
    time.sleep(max(0, paused + 4.5 - time.monotonic()))  # however long that look has taken
    send({runs[2].pid, *runs[2].children()} - {*ranks}, signal.SIGCONT)
    time.sleep(4.5)
    send(ranks, signal.SIGCONT)
    runs[2].when_saved_again()
    time.sleep(1)
    cluster.stop(runs)
    assert "without" not in runs[0].log


def test_ranks_that_are_paused_by_turns_keep_their_machine(lab):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(6, "--evict-after", 8)
    ranks = runs[2].status()["pids"]
    for turn in range(5):
        send([ranks[turn % 2]], signal.SIGSTOP)
        time.sleep(2.3)
        send([ranks[1 - turn % 2]], signal.SIGCONT)
        time.sleep(1)
    assert not any("without" in run.log for run in runs)
    send(ranks, signal.SIGCONT)
    runs[2].when_saved_again()


def test_a_second_loss_during_the_wait_for_an_eviction_ends_no_run(lab):
    """The second machine's time runs out after the timeout for the first."""
    cluster = Cluster(lab, 5)
    runs = cluster.start_endless(5, "--evict-after", 8, "--timeout", 1)
    runs[1].crash()
    time.sleep(6)
    runs[3].crash()
    runs[0].when(lambda status: "spikemux: going on without" in runs[0].log, "an eviction")
    runs[0].when_saved_again()
    cluster.stop(runs[::2])
    cluster.finish("--timeout", 300)


def test_a_short_progress_timeout_does_not_cut_the_wait_for_an_eviction(lab):
    runs = Cluster(lab, 3).start_endless(3, "--evict-after", 8, "--progress-timeout", 6)
    runs[2].crash()
    runs[0].when(lambda status: "spikemux: going on without" in runs[0].log, "an eviction")


def test_a_short_progress_timeout_does_not_cut_the_wait_for_a_dead_machine(lab):
    first, second = Cluster(lab, 2).start_endless(2, "--timeout", 9, "--progress-timeout", 6)
    second.crash()
    assert first.end() == 3 and "no answer from" in first.log and "for 9 s" in first.log


@needs_gates
@pytest.mark.parametrize("hung", [0, 2])
def test_a_machine_whose_disk_hangs_is_evicted_before_the_others_give_up(lab, monkeypatch, hung):
    cluster = Cluster(lab, 3)
    gates = Gates(lab, monkeypatch)
    runs = cluster.start_endless(3, *EVICT, "--progress-timeout", 12)
    runs.pop(hung)
    with gates.closed("sync", f"/{cluster.folders[hung]}/") as reached:
        reached()
        time.sleep(5)
        assert "without" not in runs[0].log
        runs[0].when(lambda status: "spikemux: going on without" in runs[0].log, "an eviction")
        runs[0].when_saved_again()
        cluster.stop(runs)
    until(lambda: all(run.process.poll() is not None for run in lab.commands), "the evicted machine to leave")
    cluster.finish()


def test_restarts_of_ranks_do_not_put_an_eviction_off(lab):
    runs = Cluster(lab, 3).start_endless(3, "--evict-after", 14)
    ranks = runs[0].status()["pids"] + runs[1].status()["pids"]
    runs[2].crash()
    runs[0].when_waiting_for([2])
    time.sleep(9)
    send(ranks, signal.SIGKILL)
    killed = time.monotonic()
    runs[0].when_logged("go on without")
    assert time.monotonic() - killed < 14
