"""What the command on each machine does beside its ranks: it settles the options, and answers the others."""

import resource
import signal

from cluster import Cluster, signal_all
from lab import send, until


def crash_agreement_process(run):
    """Returns once it has a successor, or the command has ended."""
    ranks = {*run.status()["pids"]}
    (victim,) = {*run.children()} - ranks
    resource.prlimit(victim, resource.RLIMIT_CORE, (0, 0))
    send([victim], signal.SIGSEGV)
    until(lambda: run.process.poll() or {*run.children()} - ranks - {victim}, "a successor or an end")


def test_a_crashed_agreement_process_is_started_again(lab):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3)
    crash_agreement_process(runs[1])
    assert runs[1].process.poll() is None
    runs[1].when_saved_again()
    cluster.stop(runs)
    cluster.finish()


def test_an_agreement_process_that_keeps_crashing_ends_the_command(lab):
    runs = Cluster(lab, 3).start_endless(3)
    signal_all(runs[2], signal.SIGSTOP)
    runs[1].when_waiting_for([2])
    for _ in range(5):  # A save that was under way may restore the patience once.
        if runs[1].process.poll() is None:
            crash_agreement_process(runs[1])
    assert runs[1].end() == 3 and "giving up after 3 deaths" in runs[1].log


def test_a_longer_list_takes_a_share_for_each_machine(lab):
    cluster = Cluster(lab, 4)
    cluster.only([0, 1, 2]).run_until(30, "--threads", 1)
    runs = [cluster.resume(each, "--duration", 60, "--shares", "1,1,1,2") for each in cluster.all]
    runs[0].end()
    assert "each of the 3 processes" not in runs[0].log
    assert [run.end() for run in runs] == [0] * 4
    assert lab.report()["options"]["shares"] == "1,1,1,2"
    lab.check()
