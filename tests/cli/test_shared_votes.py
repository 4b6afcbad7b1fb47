"""The votes of a folder that all machines share, after a reboot."""

import os

import pytest
from cluster import Cluster
from test_changed_lists import assert_no_majority, go_on
from test_identity import ends
from test_old_disks import EVICT, put_back, reboot, take_snapshot


class SpeltDifferently(Cluster):
    def host_options(self, machine):
        option, hosts, *rest = super().host_options(machine)
        hosts = hosts.split(",")
        hosts[machine] = hosts[machine].replace("127.0.0.1", "localhost")
        return option, ",".join(hosts), *rest


def begin(cluster):
    assert ends([cluster.run(each, "--duration", 50) for each in cluster.all]) == [0, 0, 0]
    return cluster


def assert_two_go_on_after_a_reboot(lab, cluster, timeout):
    reboot(lab, cluster, cluster.all)
    runs = [cluster.resume(each, "--duration", 150, *EVICT, "--timeout", timeout) for each in (0, 1)]
    assert ends(runs) == [0, 0]
    lab.check()


def test_they_count_however_the_list_is_spelt(lab):
    assert_two_go_on_after_a_reboot(lab, begin(SpeltDifferently(lab, 3, shared_folder=True)), 60)


def test_other_spellings_of_machines_that_have_moved_away_do_not_count(lab):
    cluster = begin(SpeltDifferently(lab, 3, shared_folder=True))
    cluster.folders = ["run", "disk1", "disk2"]
    go_on(cluster, cluster.all, 100)
    reboot(lab, cluster, [0])
    assert_no_majority(cluster, [0, 2])


@pytest.mark.xfail(reason="bug 358: a history that is an epoch behind looks like one that was left behind")
def test_they_count_if_the_power_failed_before_one_history_was_stored(lab):
    cluster = begin(Cluster(lab, 3, shared_folder=True))
    history, earlier = lab.path / "run/generation-2.json", lab.path / "earlier"
    os.link(history, earlier)
    go_on(cluster, cluster.all, 100)
    earlier.replace(history)
    os.utime(history)  # it was never replaced
    assert_two_go_on_after_a_reboot(lab, cluster, 1)


@pytest.mark.xfail(reason="bug 323: it cannot be told from a folder that is still shared")
def test_a_snapshot_from_the_time_when_all_shared_the_folder_makes_no_majority(lab):
    cluster = begin(Cluster(lab, 3, shared_folder=True))
    take_snapshot(lab, "run")
    cluster.folders = ["run", "disk1", "run"]
    go_on(cluster, cluster.all, 100)
    go_on(cluster, [0, 1], 150)
    reboot(lab, cluster, [0, 2])
    put_back(lab, "run")
    assert_no_majority(cluster, [0, 2])
