"""A machine is lost or paused while something else is amiss with the others."""

import re
import subprocess
import sys

import pytest
from cluster import CableBetween, Cluster, kill_all
from commands import happens_within
from evicting import evicts, first_evicted
from gates import Gates, needs_gates
from lab import until


@needs_gates
def test_a_machine_whose_disk_stalls_during_an_eviction_stays(lab, monkeypatch):
    gates, cluster = Gates(lab, monkeypatch), Cluster(lab, 5)
    first, dead, *_ = cluster.start_endless(5, "--evict-after", 3)
    with gates.closed("write", "/disk3/status/") as reached:
        reached()
        dead.crash()
        assert 1 in first_evicted(first)
        assert not happens_within(20, lambda: 3 in first.status()["evicted"])
    assert first.when_saved_again()["evicted"] == [1]


@needs_gates
def test_a_stop_while_half_of_the_machines_rebuild_stops_them_all(lab, monkeypatch):
    gates, cluster = Gates(lab, monkeypatch), Cluster(lab, 4)
    *dead, other, asked = cluster.start_endless(4, "--evict-after", 2)
    with gates.closed("pread", "disk3/checkpoints/") as reached:
        kill_all(dead)
        asked.when_logged("trying to go on")
        reached()
        asked.stop()
        assert asked.end() == 3 and "while building" in asked.log
    until(lambda: other.process.poll() or "waiting for the other machines again" in other.log, "an outcome")
    assert other.process.poll() == 3


# A traced process cannot be collected until its tracer has looked, like one that the kernel holds in a sync.
HOLD = """import ctypes, sys
print(ctypes.CDLL(None).ptrace(0x4206, int(sys.argv[1]), None, None), flush=True)  # PTRACE_SEIZE
sys.stdin.read()"""


def test_a_machine_whose_old_rank_is_slow_to_end_in_an_eviction_stays(lab):
    first, dead, _, slow, _ = Cluster(lab, 5).start_endless(5, "--evict-after", 3)
    words = [sys.executable, "-c", HOLD, str(slow.status()["pids"][0])]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as tracer:
        if int(tracer.stdout.readline()) != 0:
            pytest.skip("tracing is not allowed")
        dead.crash()
        assert 1 in first_evicted(first)
        assert not happens_within(12, lambda: 3 in first.status()["evicted"])
        assert not evicts(slow)
    assert first.when_saved_again()["evicted"] == [1]


def test_a_first_machine_with_two_cut_links_is_evicted_although_another_is_dead(lab):
    cluster = Cluster(lab, 7)
    cables = [CableBetween(cluster, 0, far) for far in (4, 5)]
    runs = cluster.start_endless(7, "--evict-after", 5)
    for cable in cables:
        cable.works.clear()
    runs[1].crash()
    until(lambda: len(runs[2].status().get("evicted", [])) > 1, "two evictions")
    assert runs[2].status()["evicted"] == [0, 1]
    assert runs[2].when_saved_again()["evicted"] == [0, 1]


def test_five_machines_evict_the_sixth_although_two_were_restarted(lab):
    cluster = Cluster(lab, 6)
    runs = cluster.start_endless(6, "--evict-after", 3, "--timeout", 20)
    kill_all(runs[3:])  # together, so that the three that are left cannot evict meanwhile
    for machine in (3, 4):
        runs[machine].end()
        cluster.resume(machine)
    cluster.when_listening((3, 4))
    until(lambda: evicts(runs[0]) or runs[0].process.poll(), "an eviction or an end")
    assert evicts(runs[0])
    assert runs[0].when_saved_again()["evicted"] == [5]


def test_a_refused_resume_does_not_keep_the_next_from_evicting(lab):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3, "--evict-after", 3, "--timeout", 30)
    kill_all(runs[1:])
    runs[1].end()
    assert cluster.resume(1, "--checkpoint-every", 100).end() == 2
    cluster.resume(1)
    until(lambda: evicts(runs[0]) or runs[0].process.poll(), "an eviction or an end")
    assert evicts(runs[0])
    assert runs[0].when_saved_again()["evicted"] == [2]


def test_the_log_names_a_shared_folder_as_the_reason_for_not_evicting(lab):
    cluster = Cluster(lab, 5, shared_folder=True)
    cluster.folders[4] = "disk4"
    *rest, lost = cluster.start_endless(5, "--evict-after", 3, "--timeout", 15)
    lost.crash()
    assert [run.end() for run in rest] == [3] * 4 and not evicts(rest[0])
    reason = re.findall("cannot give up on .*", rest[0].log)[0]
    assert "share one folder" in reason and all("share one folder" in run.log for run in rest)
