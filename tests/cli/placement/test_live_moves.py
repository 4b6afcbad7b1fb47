"""Learned weights go to their new machines beside the run, and a fault on the way costs only time."""

import signal

from cluster import Cluster
from gates import Gates, needs_gates
from lab import ENDLESS, MODEL, send

LEARNING = """
[[synapse_type]]
name = "learning"
model = "stdp_pl_synapse_hom"

[[projection]]
source = "E"
target = "E"
rule = "fixed_indegree"
indegree = 20
synapse_type = "learning"
weight = 1.0
delay = 1.5
"""
SENDING = "sending learned weights ahead"
REPLAYING = "replaying the spikes"


def begin(lab, monkeypatch):
    model = lab.path / "learning.toml"
    model.write_text(MODEL.with_name("uneven.toml").read_text().replace("8000", "4000") + LEARNING)
    cluster = Cluster(lab, 3)
    options = (*ENDLESS, "--threads", 1, "--checkpoint-every", 300, "--weights-every", "4checkpoints")
    with monkeypatch.context() as environment:
        # So it is stopped while it computes. No share helps a rank that is stopped while it waits.
        environment.setenv("SPIKEMUX_VECTORS", "off")
        slow = cluster.run(1, *options, model=model)
    runs = [cluster.run(0, *options, model=model), slow, cluster.run(2, *options, model=model)]
    runs[0].when_saved_again()
    return model, cluster, runs


def test_a_slow_machine_sheds_neurons_without_a_replay(lab, monkeypatch):
    model, cluster, runs = begin(lab, monkeypatch)
    runs[1].slow_down(lambda: "going on from" in runs[0].log)
    runs[0].when_saved_again()
    cluster.stop(runs)
    assert SENDING in runs[0].log and REPLAYING not in runs[0].log
    assert "other shares would have saved" in runs[0].log and "the move has cost" in runs[0].log
    assert lab.report()["moving"]["live"] > 0 and lab.report()["recoveries"] == 0
    cluster.finish(model=model)


@needs_gates
def test_a_rank_that_dies_at_the_end_of_a_move_costs_only_a_replay(lab, monkeypatch):
    gates = Gates(lab, monkeypatch)
    model, cluster, runs = begin(lab, monkeypatch)
    pids = runs[0].when_running()["pids"]
    with gates.closed("remove", ".probe"):  # which is among a recovery's last steps
        runs[1].slow_down(lambda: gates.held("remove"))
        send(pids, signal.SIGKILL)
    runs[2].when_logged(REPLAYING)
    runs[2].when_saved_again()
    cluster.stop(runs)
    assert SENDING in runs[2].log
    cluster.finish(model=model)
