"""The history files that an earlier list of hosts, or a folder's earlier sharers, have left behind."""

import copy
import signal

import pytest
from cluster import Cluster, signal_all
from lab import until
from test_identity import ends
from test_old_disks import EVICT, put_back, reboot, take_snapshot


def shorter_list(cluster, machines):
    part = copy.copy(cluster)
    part.all = range(len(machines))
    part.folders = [cluster.folders[each] for each in machines]
    part.ports_seen_by = dict.fromkeys(part.all, [cluster.ports[each] for each in machines])
    return part


def go_on(cluster, machines, duration):
    evict = EVICT if len(machines) < len(cluster.all) else ()
    runs = [cluster.resume(each, "--duration", duration, *evict) for each in machines]
    assert ends(runs) == [0] * len(runs)


def assert_no_majority(cluster, machines):
    runs = [cluster.resume(each, "--duration", 200, *EVICT, "--timeout", 1) for each in machines]
    assert ends(runs) == [3] * len(runs) and not any("going on" in run.log for run in runs)


def share_and_move_apart(lab, cluster, sharers):
    shared = shorter_list(cluster, range(sharers))
    shared.folders = ["run"] * sharers
    assert ends([shared.run(each, "--duration", 50) for each in shared.all]) == [0] * sharers
    go_on(cluster, cluster.all, 100)


def test_a_file_from_before_another_list_has_no_vote(lab):
    cluster = Cluster(lab, 4)
    first, second = shorter_list(cluster, [0, 1, 2]), shorter_list(cluster, [1, 2, 3])
    assert ends([first.run(each, "--duration", 50) for each in first.all]) == [0, 0, 0]
    go_on(second, second.all, 100)
    go_on(second, [1, 2], 150)
    assert_no_majority(first, [0, 1])
    first.finish("--evict-after", "never", "--timeout", 300, at_least=1500)


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_a_snapshot_of_a_folder_that_was_once_shared_makes_no_majority(lab, is_rebooted):
    cluster = Cluster(lab, 3)
    share_and_move_apart(lab, cluster, 3)
    take_snapshot(lab, "run")
    go_on(cluster, [0, 1], 150)
    reboot(lab, cluster, [0] * is_rebooted)
    put_back(lab, "run")
    assert_no_majority(cluster, [0, 2])


def test_a_folder_that_was_once_shared_keeps_its_vote_at_a_reboot(lab):
    cluster = Cluster(lab, 4)
    share_and_move_apart(lab, cluster, 2)
    reboot(lab, cluster, cluster.all)
    go_on(cluster, [0, 1, 2], 150)
    lab.check()


def test_a_machine_that_froze_in_its_start_has_missed_a_shorter_list(lab):
    cluster = Cluster(lab, 3)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0, 0]
    sleeper = cluster.run(0, "--resume", "--duration", 400)
    sleeper.when_logged("waiting for")
    signal_all(sleeper, signal.SIGSTOP)
    go_on(shorter_list(cluster, [1, 2]), [0, 1], 300)
    signal_all(sleeper, signal.SIGCONT)
    runs = [cluster.resume(each) for each in (1, 2)]
    assert sleeper.end() == 3 and "later command" in sleeper.log
    assert ends([cluster.resume(0), *runs]) == [0, 0, 0] and lab.report()["last_step"] == 3000


def test_a_machine_that_froze_in_its_start_has_missed_the_others_time_alone(lab):
    cluster = Cluster(lab, 2)
    assert ends([cluster.run(each) for each in cluster.all]) == [0, 0]
    sleeper = cluster.run(0, "--resume", "--duration", 400)
    sleeper.when_logged("waiting for")
    signal_all(sleeper, signal.SIGSTOP)
    lab.call("resume", "disk1", "--hosts", "localhost", "--duration", 300)
    signal_all(sleeper, signal.SIGCONT)
    other = cluster.resume(1)
    assert sleeper.end() == 3 and "later command" in sleeper.log
    assert ends([cluster.resume(0), other]) == [0, 0] and lab.report()["last_step"] == 3000


@pytest.mark.parametrize("options", [(), ("--duration", 150)])
def test_a_new_machine_that_waits_for_the_longer_list_is_not_dismissed(lab, options):
    cluster = Cluster(lab, 4)
    first = shorter_list(cluster, [0, 1, 2])
    assert ends([first.run(each, "--duration", 50) for each in first.all]) == [0, 0, 0]
    newcomer = cluster.resume(3, *options)
    newcomer.when_logged("waiting for")
    go_on(first, first.all, 100)
    runs = [cluster.resume(each, "--duration", 150) for each in first.all]
    assert newcomer.end() == 0 and ends(runs) == [0] * 3
    lab.check()


def test_a_new_first_machine_that_waits_with_the_others_options_is_not_dismissed(lab):
    cluster = Cluster(lab, 4)
    first = shorter_list(cluster, [1, 2, 3])
    assert ends([first.run(each, "--duration", 50) for each in first.all]) == [0, 0, 0]
    newcomer = cluster.resume(0, "--duration", 100)
    newcomer.when_logged("waiting for")
    go_on(first, first.all, 100)
    runs = [cluster.resume(each, "--duration", 100) for each in (1, 2, 3)]
    assert newcomer.end() == 0 and ends(runs) == [0] * 3
    lab.check()


def test_an_evicted_machine_with_a_later_epoch_costs_the_others_no_vote(lab):
    cluster = Cluster(lab, 5)
    first, pair = shorter_list(cluster, [0, 1, 2, 3]), shorter_list(cluster, [3, 4])
    runs = first.start_endless(4, *EVICT)
    signal_all(runs[3], signal.SIGKILL)
    runs[0].when_logged("going on from")
    aside = [pair.resume(each, "--processes", 2) for each in pair.all]
    until(lambda: (status := lab.status("disk4")) and status["state"] == "running", "the pair to run")
    pair.stop(aside)
    assert first.resume(3).end() == 3
    runs[0].when_saved_again()
    signal_all(runs[1], signal.SIGKILL)
    until(lambda: runs[0].log.count("going on from") > 1, "a second eviction")


@pytest.mark.parametrize("other_list", [[0], [0, 1]])
def test_a_snapshot_from_before_another_list_makes_no_majority(lab, other_list):
    cluster = Cluster(lab, 3)
    if other_list == [0]:
        cluster.folders[1] = "run"  # so that one machine has every part
    assert ends([cluster.run(each, "--duration", 50) for each in cluster.all]) == [0, 0, 0]
    take_snapshot(lab, "run")
    go_on(shorter_list(cluster, other_list), other_list, 100)
    put_back(lab, "run")
    assert_no_majority(cluster, [0, 2])
