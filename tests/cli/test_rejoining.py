"""The hosts that an eviction has left come together again after a further fault."""

import shutil
import signal

import pytest
from cluster import Cluster, signal_all
from gates import Gates, needs_gates
from lab import ENDLESS, is_gone, send, until
from test_changed_lists import go_on
from test_identity import ends
from test_old_disks import EVICT
from test_shared_votes import NEVER, begin, kill_all


@needs_gates
def test_a_new_disk_joins_beside_one_that_missed_the_last_mark(lab, monkeypatch):
    cluster, gates = Cluster(lab, 4), Gates(lab, monkeypatch)
    runs = cluster.start_endless(4, "--evict-after", 4)
    runs.pop().crash()
    runs[0].when_logged("going on without")
    for run in runs:
        run.when_saved_again()
    with gates.closed("sync", "disk2/record/saved") as reached:
        reached()
        until(lambda: lab.status("run")["last_saved_step"] > lab.status("disk2")["last_saved_step"])
        ranks = [pid for run in runs for pid in run.children()]
        for run in runs:
            signal_all(run, signal.SIGKILL)
            run.end()
        until(lambda: all(map(is_gone, ranks)))
    shutil.rmtree(lab.path / "disk1")
    runs = [cluster.resume(each, "--timeout", 20) for each in (0, 1, 2)]
    until(lambda: runs[0].process.poll() or "going on from" in runs[0].log, "an outcome")
    assert runs[0].process.poll() is None, runs[0].log
    runs[1].when_saved_again()


@pytest.mark.xfail(reason="bug 423: half of the last machines must count")
def test_two_of_three_rejoin_after_an_eviction_and_the_loss_of_their_disk(lab):
    cluster = Cluster(lab, 4)
    cluster.folders[2] = cluster.folders[1]
    runs = cluster.start_endless(4, "--evict-after", 4, "--timeout", 15)
    kill_all([runs.pop()])
    runs[0].when_logged("spikemux: going on without")
    for run in runs:
        run.when_saved_again()
    kill_all(runs[1:])
    shutil.rmtree(lab.path / "disk1")
    back = [cluster.resume(each, "--timeout", 15) for each in (1, 2)]
    assert runs[0].end() == 3  # since no second disk vouches for it
    runs[0] = cluster.resume(0)
    until(lambda: runs[0].process.poll() or "going on from" in runs[0].log, "an outcome")
    assert runs[0].process.poll() is None, runs[0].log + back[0].log


def assert_none_goes_on(runs):
    until(lambda: runs[-1].process.poll() or "going on" in runs[-1].log, "an outcome")
    assert runs[-1].process.poll() == 3 and ends(runs) == [3] * len(runs)
    assert "resume with a shorter --hosts" in runs[-1].log


@needs_gates
@pytest.mark.parametrize("is_asleep", [False, True])
def test_a_generation_that_one_has_only_entered_is_not_revived_by_a_lost_disk(lab, monkeypatch, is_asleep):
    gates = Gates(lab, monkeypatch)
    cluster = begin(lab, "run", "disk1", "disk1", "disk3")
    go_on(cluster, [0, 1, 2], 100)
    go_on(cluster, [0, 1], 150)
    shutil.rmtree(lab.path / "disk1")
    options = (*ENDLESS, "--checkpoint-every", 30, "--evict-after", 5)
    with gates.closed("sync", "/run/generation-", passes=1) as reached:
        runs = [cluster.resume(each, *options) for each in (1, 2)]
        until(lambda: any("waiting for" in run.log for run in runs), "a wait")
        first = cluster.resume(0, *options)
        reached()
        runs[0].when_saved_again()
        agreement_process = set(first.children()) - set(first.status()["pids"])
        signal_all(first, signal.SIGSTOP) if is_asleep else kill_all([first])
        kill_all(runs)  # since the machines of one disk evict the last other disk only in a resume
        runs = [cluster.resume(each, *options) for each in (1, 2)]
        runs[0].when_logged("going on without")
        runs[0].when_saved_again()
        cluster.stop(runs)
        runs = [cluster.resume(3, *options)]
        runs[0].when_logged("waiting for")
        runs += [cluster.resume(each) for each in (1, 2)]
        saved = runs[0].when_saved_again()["last_saved_step"]
        kill_all(runs)
        shutil.rmtree(lab.path / "disk1")
        if is_asleep:
            send(agreement_process, signal.SIGKILL)  # with the others' last messages, as a cut would
            signal_all(first, signal.SIGCONT)
            runs = [cluster.resume(each, *options, "--timeout", 6) for each in (1, 2)]
            assert_none_goes_on(runs)
            kill_all([first])
    if not is_asleep:
        assert_none_goes_on([cluster.resume(each, *options, "--timeout", 6) for each in (0, 1, 2)])
    cluster.finish(*NEVER, "--timeout", 300, at_least=saved)


def test_a_refused_command_costs_no_vote(lab):
    cluster = begin(lab, "run", "disk1", "disk2", "disk3")
    shutil.rmtree(lab.path / "disk3/record")
    assert ends([cluster.resume(each, "--duration", 10) for each in cluster.all]) == [2] * 4
    runs = [cluster.resume(each, "--duration", 100, *EVICT, "--timeout", 30) for each in (0, 1, 3)]
    assert ends(runs) == [0] * 3
    lab.check()
