"""Another run on several hosts in a subfolder of DIR is nothing to the run in DIR."""

from cluster import Cluster
from test_identity import ends


def test_a_run_stops_in_order_beside_a_later_one_in_a_subfolder(lab):
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(2)
    other = Cluster(lab, 2)
    other.folders = ["run/other"] * 2
    assert ends([other.run(each, "--duration", 10, "--seed", 5) for each in other.all]) == [0, 0]
    cluster.stop(runs)
    assert lab.status()["state"] == "stopped", runs[0].log


def test_gathered_folders_go_on_alone_beside_a_later_run_in_a_subfolder(lab):
    Cluster(lab, 2).run_until(50)
    other = Cluster(lab, 2)
    other.folders = ["run/other"] * 2
    assert ends([other.run(each, "--duration", 10, "--seed", 5) for each in other.all]) == [0, 0]
    (lab.path / "disk1").rename(lab.path / "run/disk1")
    lab.call("resume", "run", "--duration", 100, "--hosts", "localhost")
    assert lab.report()["first_step"] == 500
    lab.check()
