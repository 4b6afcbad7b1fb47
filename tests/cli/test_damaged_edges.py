"""An edge file that is damaged while the run goes on is no bad input."""

import signal

import pytest
from cluster import Cluster
from lab import send, until

DAMAGES = {
    "row": lambda rows: rows[:-48] + rows[-24:],
    "garbage": lambda rows: rows + b"1,x\n",
}


def damage(lab, folder, kind):
    file = lab.path / folder / "model/edges_0.rows"
    whole = file.read_bytes()
    file.write_bytes(DAMAGES[kind](whole))
    return lambda: file.exists() and file.read_bytes() == whole


@pytest.mark.parametrize("kind", DAMAGES)
def test_a_machine_fetches_damaged_edges_and_rejoins(lab, kind):
    cluster = Cluster(lab, 2)
    runs = cluster.start_endless(4)
    is_mended = damage(lab, "disk1", kind)
    send(runs[1].status()["pids"][:1], signal.SIGKILL)
    until(lambda: runs[1].process.poll() is not None or "getting the model" in runs[1].log)
    runs[0].when_saved_again()
    runs[1].when_saved_again()
    assert is_mended()
    cluster.stop(runs)
    cluster.finish()


def test_one_machine_stops_with_a_fault(lab):
    run = lab.start_endless(2)
    damage(lab, "run", "row")
    send(run.status()["pids"][:1], signal.SIGKILL)
    assert run.end() == 3 and "edges_0.rows was changed" in run.log
