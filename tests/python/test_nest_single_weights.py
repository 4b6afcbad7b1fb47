"""A set of one static weight takes a short way, which must leave all as the general one does."""

import random

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from live_scripts import no_program_is_left, start  # noqa: F401
from spikemux.nest import live, static_weights
from spikemux.nest.single_weights import SingleWeight
from spikemux.program import call
from test_nest_parting import die, die_once_the_edit_is_sent, kill_the_job, log_in, run_killed

WIRINGS = {
    "drawn": lambda a, b: nest.Connect(a, b, syn_spec={"weight": nest.random.uniform(50, 90)}),
    "multapses": lambda a, b: nest.Connect(a, b, {"rule": "fixed_indegree", "indegree": 7}, {"weight": 70.0}),
    "listed": lambda a, b: nest.Connect(a, b, syn_spec={"weight": np.arange(-9.0, 9).reshape(6, 3) * 10}),
    "depressing": lambda a, b: nest.Connect(
        a, b, syn_spec={"synapse_model": "tsodyks2_synapse", "weight": 9}
    ),
    "bundled": lambda a, b: [
        nest.Connect(np.array(a), np.array(b[:3]), "one_to_one", {"weight": np.full(3, 5.0)})
        for _ in range(32)
    ],
}


def network(wiring):
    """A device lies between the neurons' ids, and the targets are of two populations."""
    sources = nest.Create("iaf_psc_exp", 3, {"I_e": [900.0, 1100.0, 1300.0]})
    meter = nest.Create("voltmeter")
    targets = nest.Create("iaf_psc_exp", 4) + nest.Create("iaf_psc_alpha", 2)
    WIRINGS[wiring](sources, targets)
    nest.Connect(meter, targets)
    nest.Simulate(10)
    found = nest.GetConnections(sources, targets)
    found.get(["source", "target"])
    return found, sources


def play(wiring, seed):
    (found, sources), draw, seen = network(wiring), random.Random(seed), []
    first = found.weight
    for _ in range(150):
        at, kind = draw.randrange(len(found)), draw.random()
        if kind < 0.85:
            found[at].weight = draw.choice([draw.uniform(-90, 90)] * 9 + [0.0, first[at], found[at].weight])
        elif kind < 0.87:
            for each in found:
                each.weight *= 2
        elif kind < 0.88:
            nest.GetConnections(sources[0]).weight = 33.0
        else:
            nest.Simulate(2)
        seen.append(found.weight)
    nest.ResetKernel()
    return seen


@pytest.mark.parametrize("seed, wiring", list(enumerate(WIRINGS)))
def test_the_short_way_gives_the_same_log(wiring, seed, tmp_path, monkeypatch):
    start(tmp_path / "short")
    short = play(wiring, seed)
    monkeypatch.setattr(SingleWeight, "before_set", lambda *_: None)
    start(tmp_path / "general")
    assert play(wiring, seed) == short
    assert log_in(tmp_path / "short") == log_in(tmp_path / "general")


def test_it_neither_walks_the_link_nor_works_out_an_edit(tmp_path, monkeypatch):
    start(tmp_path)
    found, _ = network("drawn")
    with monkeypatch.context() as patch:
        patch.setattr(live, "edit_between", lambda *_, **__: pytest.fail("it did"))
        patch.setattr(static_weights, "set_rows", lambda *_: pytest.fail("it did"))
        for each in found[:9]:
            each.weight += 1.5


@pytest.mark.parametrize(
    "wiring, before, end",
    [
        ("drawn", "", die),
        ("multapses", "found.weight = 35.0", kill_the_job),
        ("listed", "found[1].weight = 7.0; nest.Simulate(2)", die_once_the_edit_is_sent),
    ],
)
def test_a_kill_loses_none_in_a_loop_of_any_length(wiring, before, end, tmp_path):
    def run_after(end):
        def script():
            found, _ = network(wiring)
            exec(before, {"nest": nest, "found": found})
            for turn in range(150):  # The early ones would need another grid for the sums.
                found[turn % 11].weight = 1e12 if turn < 5 else 100.0 + turn / 7
            end()

        run = run_killed(script, tmp_path / end.__name__.strip("<>"))
        call("resume", run)
        call("branch", run, "--out", run.with_name("branch"), "--duration", "40")
        return spikemux.resume(run, duration=40, threads=1, progress=False), run.with_name("branch")

    plain, branch = run_after(lambda: (nest.ResetKernel(), die()))
    run, own_branch = run_after(end)
    assert spikemux.compare(plain, run) and spikemux.compare(branch, own_branch)
    weights = run.weights("static_synapse")
    assert np.array_equal(weights, plain.weights("static_synapse")) and 120 < weights["weight"].max() < 122
