"""A resume after all machines have lost power, and one has not come back."""

import pytest
from cluster import Cluster
from test_old_disks import EVICT, reboot


@pytest.mark.xfail(
    reason="bug 151: a rebooted machine cannot show that its disk is not an old one", strict=True
)
@pytest.mark.parametrize("shared_folder", [False, True])
def test_two_of_three_machines_go_on_after_a_reboot(lab, shared_folder):
    cluster = Cluster(lab, 3, shared_folder)
    assert [run.end() for run in [cluster.run(machine, *EVICT) for machine in cluster.all]] == [0] * 3
    reboot(lab, cluster, cluster.all)
    runs = [cluster.resume(machine, "--duration", 300, "--timeout", 1) for machine in (0, 1)]
    assert [run.end() for run in runs] == [0, 0]
