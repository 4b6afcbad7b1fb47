"""Single weights are read and set by short ways, which must leave all as the general one does."""

import itertools
import random

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from live_scripts import no_program_is_left, start  # noqa: F401
from spikemux.nest import live, overrides, static_weights
from spikemux.nest.server import Server
from spikemux.nest.single_weights import SingleWeight
from spikemux.nest.synapse_collection import Found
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


@pytest.mark.parametrize("kind", [int, np.int64, np.float32])
def test_nor_any_that_is_another_kind_of_number(kind, tmp_path):
    def script():
        found, _ = network("drawn")
        for turn in range(150):
            found[turn % 11].weight = kind(100 + turn)
        die()

    run = spikemux.resume(run_killed(script, tmp_path), duration=20, threads=1, progress=False)
    assert sorted(run.weights("static_synapse")["weight"])[-11:] == list(range(239, 250))


def play_learned(model, sign, seed):
    nest.ResetKernel()
    draw, seen = random.Random(seed), []
    neurons = nest.Create("iaf_psc_exp", 6, {"I_e": np.arange(900.0, 1500, 100)})
    bound = {"Wmax": 50.0 * sign} if model == "stdp_synapse" else {}
    for sources in (neurons[:4], neurons[2:]):
        synapse = {"synapse_model": model, "weight": 9.0 * sign, **bound}
        nest.Connect(sources, neurons, {"rule": "fixed_indegree", "indegree": 3}, synapse)
    nest.Simulate(12)

    def find(**ends):
        (found := nest.GetConnections(**ends)).get("source")
        return found

    views = [find(), find(source=neurons[1:3]), find(target=neurons[4])]
    for _ in range(60):
        found, kind = draw.choice(views), draw.random()
        if kind < 0.4:
            for each in found[draw.randrange(len(found)) :]:
                seen.append(each.weight)
                each.weight = seen[-1] * draw.uniform(0.5, 1.5)
        elif kind < 0.7:
            try:
                found[draw.randrange(len(found))].weight = draw.choice(
                    [0.0, 3.5, -3.5, 7.0 * sign, 1e7 * sign]
                )
            except spikemux.SpikemuxError as error:
                seen.append(str(error))
        elif kind < 0.75:
            found.weight = 4.0 * sign
        elif kind < 0.85:
            seen.append(found.weight)
        else:
            nest.Simulate(5)
            seen.append(neurons.V_m)
    views[0][0].weight = 0.1 * sign
    views[0][1].weight = 0.05 * sign
    nest.GetConnections(target=neurons[5]).disconnect()
    return seen, nest.GetConnections().weight


@pytest.mark.parametrize(
    "model, sign", [("stdp_synapse", 1), ("stdp_synapse", -1), ("stdp_pl_synapse_hom", 1)]
)
def test_learned_weights_that_wait_act_as_if_they_were_sent_at_once(model, sign, monkeypatch):
    start(None)
    short = play_learned(model, sign, seed=sign)
    monkeypatch.setattr(Found, "of_one", lambda *_: None)
    monkeypatch.setattr(Found, "set_one", lambda _, position, weight, general_way: general_way())
    assert play_learned(model, sign, seed=sign) == short


def test_a_loop_over_learned_weights_makes_few_requests(monkeypatch):
    start(None)
    nest.Connect(neurons := nest.Create("iaf_psc_exp", 30), neurons, syn_spec="stdp_synapse")
    nest.Simulate(5)
    requests, real = [], Server.ask
    monkeypatch.setattr(Server, "ask", lambda self, request: requests.append(1) or real(self, request))
    for each in (found := nest.GetConnections()):
        each.weight /= 2
    assert set(found.weight) == {0.5} and len(requests) < 50


def test_a_loop_over_pairs_leaves_earlier_pairs_alone(monkeypatch):
    start(None)
    nest.Connect(neurons := nest.Create("iaf_psc_exp", 12), neurons)
    nest.Simulate(5)
    searches, real = [], overrides._are_in
    monkeypatch.setattr(overrides, "_are_in", lambda *ids: searches.append(1) or real(*ids))
    for source, target in [*itertools.product(range(12), repeat=2)] * 2:
        nest.GetConnections(neurons[source], neurons[target]).weight += source + 2.0 * target
    assert len(searches) <= 4 * 2 * 144
    found = nest.GetConnections()
    assert np.array_equal(found.weight, 2 * np.array(found.source) + 4 * np.array(found.target) - 5)
