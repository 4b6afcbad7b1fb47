"""Machines that have joined, but have yet to learn of the last save, evict nobody."""

import shutil
import time

import pytest
from cluster import Cluster
from commands import ends
from gates import Gates, needs_gates
from lab import ENDLESS, MODEL, until


def from_one_machine(lab):
    lab.call("run", MODEL, "--out", "run", "--audit", "--duration", 100)
    return Cluster(lab, 3)


def after_the_loss_of_a_shared_disk(lab):
    cluster = Cluster(lab, 3)
    cluster.folders[2] = "disk1"
    assert ends([cluster.run(each, "--duration", 100) for each in cluster.all]) == [0] * 3
    shutil.rmtree(lab.path / "disk1")
    return cluster


@needs_gates
@pytest.mark.parametrize("prepare", [from_one_machine, after_the_loss_of_a_shared_disk])
def test_they_do_not_evict_the_only_one_that_has_it(lab, monkeypatch, prepare):
    cluster = prepare(lab)
    with Gates(lab, monkeypatch).closed("sync", "/disk1/checkpoints/machine") as reached:
        holder, *others = [
            cluster.resume(each, *ENDLESS, "--evict-after", 5, "--timeout", 1) for each in cluster.all
        ]
        reached()
        time.sleep(1)  # in which they have joined
        holder.crash()
    until(lambda: others[0].process.poll() or "without" in others[0].log, "an outcome")
    assert others[0].process.poll() == 3 and others[1].end() == 3
    assert "has simulated since it was started" in others[0].log
    cluster.finish("--evict-after", "never", "--timeout", 300, at_least=1000)
