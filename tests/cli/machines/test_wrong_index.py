"""A machine that is resumed with another's place in the list."""

from cluster import Cluster
from gates import needs_gates
from lab import MOCKS, until


@needs_gates
def test_it_leaves_and_the_machine_of_that_place_stays(lab, monkeypatch):
    cluster = Cluster(lab, 3)
    runs = cluster.start_endless(3)
    runs[2].crash()
    with monkeypatch.context() as elsewhere:
        elsewhere.setenv("LD_PRELOAD", str(MOCKS / "libother_address.so"))
        mistaken = lab.start("resume", "disk2", *cluster.host_options(1), folder="disk2")
    until(lambda: mistaken.process.poll() or runs[1].process.poll(), "one of them to give way")
    assert mistaken.process.poll() == 3 and "--host-index is wrong" in mistaken.log
    runs[2] = cluster.resume(2)
    runs[1].when_saved_again()
    cluster.stop(runs)
    cluster.finish()
