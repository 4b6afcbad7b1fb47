"""A machine is replaced, its successor saves and goes down, and the only other disk forgets that."""

import contextlib
import shutil
import socket
import time

import pytest
from cluster import Cluster, as_printed, kill_all
from known_bugs import demand, open_bug
from lab import until
from test_cut_off_witness import begin, first_step_of, save_with_successors, waiting_resume
from test_old_disks import notes_of, put_back, reboot, take_snapshot

NOTICED_CUT = 6  # A machine needs under 2 s, unless it is very busy.


@contextlib.contextmanager
def out_of_reach(cluster, machine):
    """Calls to its launcher's port get no answer, since that has a listener whose queue is full."""
    address = ("127.0.0.1", cluster.ports[machine])
    with socket.create_server(address, backlog=0), socket.socket() as filler:
        filler.setblocking(False)
        filler.connect_ex(address)
        end = time.monotonic() + NOTICED_CUT
        yield
        time.sleep(max(end - time.monotonic(), 0))


def replace_and_forget(lab, cluster, first, fate):
    """Gives the cluster with the successors, and the step that it has saved."""
    kill_all([first])
    take_snapshot(lab, "run")
    memory = {note: note.read_bytes() for note in notes_of(lab, cluster, 0)}
    with out_of_reach(cluster, 0):
        elsewhere, saved = save_with_successors(lab, cluster)
    put_back(lab, "run") if fate == "put back" else shutil.rmtree(lab.path / "run")
    for note, content in memory.items():
        note.write_bytes(content) if fate == "put back" else note.unlink()
    return elsewhere, saved


def demand_saved_step(cluster, replaced, elsewhere, saved):
    """If the run goes back, its record must at least be right."""
    runs = [cluster.resume(0), *replaced]
    until(lambda: any(run.process.poll() for run in runs) or "going on from" in runs[0].log, "an outcome")
    if "going on from" in runs[0].log:
        cluster.stop(runs)
        cluster.finish()
        demand(first_step_of(runs[0]) >= saved, f"it goes back from step {saved}")
    assert any("resume its successor" in run.log and run.end() == 3 for run in replaced)
    kill_all(runs)
    elsewhere.finish(at_least=saved)


def with_a_waiting_resume(lab, fate):
    cluster, runs = begin(lab, "ab")
    cluster.stop(runs)
    replaced = waiting_resume(cluster, 1)
    demand_saved_step(cluster, [replaced], *replace_and_forget(lab, cluster, runs[0], fate))


def test_its_waiting_resume_takes_no_step_back(lab):
    with_a_waiting_resume(lab, "lost")


def test_it_takes_no_step_back_with_a_machine_that_was_put_back_with_its_memory(lab):
    cluster, (first, *replaced) = begin(lab, "ab")
    demand_saved_step(cluster, replaced, *replace_and_forget(lab, cluster, first, "put back"))


@open_bug(566, "a waiting resume believes a machine that was put back with its memory")
def test_nor_does_its_waiting_resume(lab):
    with_a_waiting_resume(lab, "put back")


@open_bug(565, "two replaced machines vouch for each other")
def test_two_of_them_take_no_step_back(lab):
    cluster, (first, *replaced) = begin(lab, "abc")
    demand_saved_step(cluster, replaced, *replace_and_forget(lab, cluster, first, "lost"))


@open_bug(567, "a replaced machine's disk passes for the last one")
def test_resuming_it_takes_no_step_back(lab):
    cluster, runs = begin(lab, "ab")
    kill_all(runs)
    later = replace_and_forget(lab, cluster, runs[0], "lost")
    demand_saved_step(cluster, [waiting_resume(cluster, 1)], *later)


@pytest.mark.parametrize("disks", ["ab", "abc"])
def test_a_start_says_if_it_rests_on_one_disk(lab, disks):
    cluster, runs = begin(lab, disks)
    cluster.stop(runs)
    shutil.rmtree(lab.path / "run")
    first, *_ = (cluster.resume(machine) for machine in cluster.all)
    first_step_of(first)
    assert ("only one of the run's disks" in first.log) == (disks == "ab")


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_a_cut_at_a_start_costs_a_command_only_after_a_reboot(lab, is_rebooted):
    cluster, runs = begin(lab, "ab")
    cluster.stop(runs)
    saved = lab.status()["last_saved_step"]
    early = waiting_resume(cluster, 1)
    with out_of_reach(cluster, 0):
        reboot(lab, cluster, [0] * is_rebooted)
    late = cluster.resume(0)
    if is_rebooted:
        lab.start(*as_printed(early), folder="b")
    assert first_step_of(late) == saved


@pytest.mark.parametrize("third", ["evicted", "new"])
def test_two_disks_wait_for_a_third_machine_that_is_switched_off(lab, third):
    if third == "evicted":
        cluster, (first, *runs) = begin(lab, "abc", "--evict-after", 2)
        kill_all([first])
        until(lambda: all("going on without" in run.log for run in runs), "an eviction")
        first_step_of(runs[0])
        runs[0].when_saved_again()
        reboot(lab, cluster, [0])
    else:
        cluster = Cluster(lab, 3)
        runs = cluster.only([1, 2]).start_endless(3)
    cluster.stop(runs)
    saved = lab.status(cluster.folders[1])["last_saved_step"]
    early = [waiting_resume(cluster, machine) for machine in (1, 2)]
    with out_of_reach(cluster, 0):
        pass
    late = cluster.resume(0)
    until(lambda: any(run.process.poll() for run in early) or "going on from" in late.log, "an outcome")
    assert not any("only other disk" in run.log for run in early)
    cluster.stop([late, *early])
    cluster.finish(at_least=saved)
