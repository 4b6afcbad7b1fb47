"""A machine is lost or paused while something else is amiss with the others."""

import re

from cluster import Cluster, kill_all
from gates import Gates, needs_gates
from known_bugs import demand, open_bug
from lab import until
from test_cut_links import evicts, first_evicted, happens_within


@needs_gates
@open_bug(595, "between two generations a launcher answers nobody while it waits for its disk")
def test_a_machine_whose_disk_stalls_during_an_eviction_stays(lab, monkeypatch):
    gates, cluster = Gates(lab, monkeypatch), Cluster(lab, 5)
    first, dead, *_ = cluster.start_endless(5, "--evict-after", 3)
    with gates.closed("write", "/disk3/status/") as reached:
        reached()
        dead.crash()
        assert 1 in first_evicted(first)
        demand(not happens_within(20, lambda: 3 in first.status()["evicted"]), first.log)
    assert first.when_saved_again()["evicted"] == [1]


@open_bug(599, "a restarted machine has no vote, although its disk and its memory are intact")
def test_five_machines_evict_the_sixth_although_two_were_restarted(lab):
    cluster = Cluster(lab, 6)
    runs = cluster.start_endless(6, "--evict-after", 3, "--timeout", 20)
    kill_all(runs[3:])  # together, so that the three that are left cannot evict meanwhile
    for machine in (3, 4):
        runs[machine].end()
        cluster.resume(machine)
    cluster.when_listening((3, 4))
    until(lambda: evicts(runs[0]) or runs[0].process.poll(), "an eviction or an end")
    assert evicts(runs[0]) or (runs[0].end() == 3 and "no answer" in runs[0].log)
    demand(evicts(runs[0]), runs[0].log)
    assert runs[0].when_saved_again()["evicted"] == [5]


def test_the_log_names_a_shared_folder_as_the_reason_for_not_evicting(lab):
    cluster = Cluster(lab, 5, shared_folder=True)
    cluster.folders[4] = "disk4"
    *rest, lost = cluster.start_endless(5, "--evict-after", 3, "--timeout", 15)
    lost.crash()
    assert [run.end() for run in rest] == [3] * 4 and not evicts(rest[0])
    reason = re.findall("cannot give up on .*", rest[0].log)[0]
    assert "share one folder" in reason and all("share one folder" in run.log for run in rest)
