"""Another run on several hosts in a subfolder of DIR is nothing to the run in DIR."""

from cluster import Cluster
from commands import ends


def test_a_run_stops_in_order_beside_a_later_one_in_a_subfolder(lab):
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(2)
    other = Cluster(lab, 2)
    other.folders = ["run/other"] * 2
    assert ends([other.run(each, "--duration", 10, "--seed", 5) for each in other.all]) == [0, 0]
    cluster.stop(runs)
    assert lab.status()["state"] == "stopped", runs[0].log
