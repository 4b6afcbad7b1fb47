"""The save at an orderly end counts like any other against a disk that lacks it."""

import shutil
import signal

from cluster import Cluster
from gates import Gates, needs_gates
from lab import send
from test_identity import ends
from test_old_disks import EVICT, noted_save

SHARERS = [0, 2, 3]


@needs_gates
def test_a_backup_from_before_the_last_command_makes_no_majority(lab, monkeypatch):
    cluster, gates = Cluster(lab, 4), Gates(lab, monkeypatch)
    for each in SHARERS:
        cluster.folders[each] = "run"
    assert ends([cluster.run(each, "--duration", 50) for each in cluster.all]) == [0] * 4
    shutil.copytree(lab.path / "run", lab.path / "backup")
    with gates.closed("sync", "/record/saved1000-") as reached:
        runs = [cluster.resume(each, "--duration", 100) for each in cluster.all]
        reached()
        for run in runs:  # Their agreement processes would note the save too, if they looked in time.
            ranks = run.when(lambda status: status["pids"], "a rank")["pids"]
            send(set(run.children()) - set(ranks), signal.SIGSTOP)
    assert ends(runs) == [0] * 4
    assert [noted_save(lab, cluster, each) for each in cluster.all] == [1000] * 4
    for name in "checkpoints", "record":
        shutil.rmtree(lab.path / "run" / name)
        (lab.path / "backup" / name).rename(lab.path / "run" / name)
    runs = [cluster.resume(each, *EVICT, "--timeout", 1, "--duration", 110) for each in SHARERS]
    assert ends(runs) == [3, 3, 3]
