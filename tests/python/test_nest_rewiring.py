"""Create, Connect and Disconnect between a script's Simulates."""

import contextlib
import itertools
import json
import random
from pathlib import Path

import numpy as np
import pytest
import spikemux
import spikemux.nest as nest
from live_scripts import (  # noqa: F401
    SEEDS,
    assert_equals_reference,
    kill_a_rank,
    no_program_is_left,
    start,
)
from rewiring_scripts import Script
from script_commands import run_text
from script_machines import EVICTING, KILLED, NETWORK, SERVED, Machines, alone
from spikemux.nest import kernel, removals, server
from spikemux.nest.options import Options
from spikemux.program import call

IN_NEST = json.loads((Path(__file__).parents[1] / "data" / "rewiring_in_nest.json").read_text())
LEARNING = {"synapse_model": "stdp_synapse", "weight": 20.0}


def layout(seed):
    sharing = ["by-source", "by-target", "by-block", "auto"][seed // 2 % 4]
    return {"processes": 1 + seed % 2, "threads": 1 + seed % 3, "sharing": sharing}


def assert_as_in_nest(result, seed):
    assert result["spikes"] == IN_NEST[seed]["spikes"]
    for key in ("readings", "V_m"):
        np.testing.assert_allclose(result[key], IN_NEST[seed][key], rtol=1e-6, atol=1e-5)


def last_run(out):
    nest.ResetKernel()
    return spikemux.Run(max(out.glob("run-*")))


def all_weights(run, projections):
    return [row for at in range(projections) for row in run.weights(projection=at).tolist()]


def firing(size=4, out=None):
    start(out)
    return nest.Create("iaf_psc_exp", size, {"I_e": np.linspace(600, 900, size)})


@pytest.mark.parametrize("seed", range(len(IN_NEST)))
def test_a_random_script_gives_what_nest_gives(seed):
    start(**layout(seed))
    assert_as_in_nest(Script(nest, seed).play(), seed)


@pytest.mark.parametrize("seed", range(8))
def test_removed_blocks_act_like_their_pairs(seed, tmp_path, monkeypatch):
    """These scripts' blocks are otherwise small enough to be listed."""
    monkeypatch.setattr(removals, "LARGEST_LISTED_BLOCK", 0)
    start(tmp_path, **layout(seed))
    assert_as_in_nest(Script(nest, seed).play(), seed)
    assert_equals_reference(last_run(tmp_path).folder)


@pytest.mark.parametrize("seed", SEEDS)
def test_killed_ranks_change_no_result(seed, tmp_path, monkeypatch):
    draw, receive, passed = random.Random(seed), server.Server._receive, itertools.count()
    moments = set(draw.sample(range(2, 50), 4))  # Between two calls, and within replies.

    def may_kill():
        if next(passed) in moments:
            kill_a_rank(draw)

    monkeypatch.setattr(server.Server, "_receive", lambda *arguments: may_kill() or receive(*arguments))
    start(tmp_path, checkpoint_every=[3, "auto"][seed % 3 // 2], **layout(seed))
    assert_as_in_nest(Script(nest, seed % len(IN_NEST)).play(between=may_kill), seed % len(IN_NEST))
    assert_equals_reference(last_run(tmp_path).folder)


class End(Exception):
    pass


def kept_run(out, seed, actions):
    """Of a script with random rules that is cut off after so many actions. Also gives the time of that."""
    passed = itertools.count()

    def may_end():
        if next(passed) == actions:
            raise End

    start(out, **layout(seed))
    with contextlib.suppress(End):
        Script(nest, seed, noisy=True).play(between=may_end)
    time_ms = nest.biological_time
    return last_run(out), time_ms


@pytest.mark.parametrize("seed", SEEDS)
def test_resume_branch_and_the_reference_follow_the_log(seed, tmp_path):
    run, time_ms = kept_run(tmp_path / "kept", seed, random.Random(seed).randrange(2, 16))
    assert_equals_reference(run.folder)
    end = {"duration": round(time_ms + 40, 1), "progress": False}
    branch = spikemux.branch(run, tmp_path / "branch", threads=2, **end)
    spikemux.resume(run, processes=3, **end)
    assert_equals_reference(run.folder, "--duration", f"{end['duration']:.1f}")
    assert spikemux.compare(run.folder, branch.folder)
    projections = (branch.folder / "model" / "model.toml").read_text().count("[[projection]]")
    assert all_weights(branch, projections) == all_weights(run, projections)


GROWING = (
    NETWORK
    + """
for turn in range(3):
    trial()
    if os.environ.get("ENDS") == str(turn):
        os.kill(os.getpid(), 9)
    new = nest.Create("iaf_psc_exp", 300, {"I_e": nest.random.uniform(400, 700)})
    nest.Connect(new, neurons + new, {"rule": "fixed_indegree", "indegree": 9}, {"weight": 30.0})
    nest.Connect(neurons, new, {"rule": "fixed_indegree", "indegree": 3}, {"synapse_model": "stdp_synapse"})
    nest.Connect(new, recorder)
    nest.Disconnect(nest.GetConnections(new[:100], new))
    trial()
    if turn == 1:
        rest()
    print(sum(nest.GetConnections(neurons, new).weight), sum(new.t_spike))
"""
)


@pytest.mark.parametrize("saving", ["10", "50"])
def test_a_grown_network_goes_on_without_a_machine(saving, tmp_path):
    """Its last checkpoint has all neurons, or only some."""
    with Machines(tmp_path, GROWING, 3, *EVICTING, "--out", "kept", "--checkpoint-every", saving) as machines:
        with machines.resting():
            machines.lose(1)
        assert machines.ends() == [alone(GROWING, tmp_path), KILLED, SERVED]
    [run] = (machines.folders[0] / "kept").iterdir()
    assert_equals_reference(run)


def test_a_killed_script_goes_on_with_its_grown_network(tmp_path, monkeypatch):
    options = ("--out", "kept", "--checkpoint-every", "10", "--threads", "1")
    monkeypatch.setenv("ENDS", "2")
    assert run_text(GROWING, *options, folder=tmp_path).returncode == KILLED[0]
    monkeypatch.delenv("ENDS")
    result = run_text(GROWING, *options, "--processes", "2", folder=tmp_path)
    assert (result.returncode, result.stdout) == alone(GROWING, tmp_path)
    [run] = (tmp_path / "kept").iterdir()
    assert_equals_reference(run)


def test_large_and_spatial_additions_give_the_same_on_all_layouts(tmp_path):
    def spikes(name, **options):
        start(tmp_path / name, **options)
        recorder, rule = nest.Create("spike_recorder"), {"rule": "fixed_indegree", "indegree": 10}
        neurons = nest.Create("iaf_psc_exp", 3000, {"I_e": nest.random.uniform(400, 900)})
        nest.Connect(neurons, neurons, rule, LEARNING)
        nest.Simulate(15)
        places = nest.spatial.free(nest.random.uniform(), extent=[1.1, 1.1])
        sheet = nest.Create("iaf_psc_alpha", 9000, {"I_e": nest.random.uniform(400, 900)}, places)
        ported = nest.Create("iaf_psc_exp_multisynapse", 50, {"tau_syn": [1.0, 4.0], "I_e": 600.0})
        near = {"rule": "pairwise_bernoulli", "p": 0.5, "mask": {"circular": {"radius": 0.02}}}
        nest.Connect(sheet, sheet, near, LEARNING)
        nest.Connect(neurons, ported, rule, LEARNING | {"receptor_type": 2})
        nest.Connect(sheet, neurons, rule, {"weight": -20.0})
        for each in (neurons, sheet, ported):
            nest.Connect(each, recorder)
        nest.Simulate(15)
        nest.Disconnect(nest.GetConnections(neurons[:2000], neurons[1000:]))
        nest.Simulate(15)
        return last_run(tmp_path / name)

    runs = [spikes("plain"), spikes("blocks", processes=3, threads=2, sharing="by-block")]
    assert spikemux.compare(*(each.folder for each in runs))
    assert_equals_reference(runs[1].folder)
    assert spikemux.compare(
        *(
            spikemux.branch(each, each.folder.with_name("branch"), duration=60, progress=False).folder
            for each in runs
        )
    )
    spikemux.resume(runs[0], duration=60, processes=2, progress=False)
    assert spikemux.compare(runs[0].folder, runs[0].folder.with_name("branch"))


def test_the_readers_know_later_neurons(tmp_path):
    neurons, recorder = firing(out=tmp_path), nest.Create("spike_recorder")
    nest.Connect(neurons, recorder)
    nest.Simulate(600)
    nest.Connect(nest.Create("iaf_psc_alpha", 3, {"I_e": 500.0}), recorder)
    nest.Simulate(1000)
    senders, run = recorder.events["senders"], last_run(tmp_path)
    assert sorted(run.spikes().ids) == sorted(senders)
    assert run.report()["neurons"] == 7
    assert run.stats("iaf_psc_alpha_1", 600)[0]["rate_hz"] == pytest.approx(np.sum(senders > 5) / 3)
    assert "iaf_psc_alpha_1" in call("status", run.folder)
    call("plot", run.folder, "--output", tmp_path / "plot.svg")


def test_a_kept_run_lists_the_connections_that_the_script_has_left(tmp_path):
    neurons = firing(12, tmp_path)
    nest.Connect(neurons, neurons, {"rule": "fixed_indegree", "indegree": 5}, LEARNING)
    nest.Connect(neurons, neurons, syn_spec={"weight": -2.0})
    nest.Simulate(50)
    nest.Disconnect(nest.GetConnections(neurons[:4], neurons[2:9]))
    nest.Connect(np.array([3, 1]), np.array([5, 6]), "one_to_one", LEARNING | {"weight": [7.0, 8.0]})
    nest.Simulate(50)
    neurons.I_e = -1000.0  # A kept run's weights would include the spikes of the last slice.
    nest.Simulate(5)
    nest.Disconnect(neurons[10], neurons[11])  # Both of these reach the run after its last step.
    nest.Connect(neurons[:2], neurons[:2], syn_spec={"weight": 3.0})
    found = nest.GetConnections().get(["source", "target", "weight"])
    listed = sorted(row[:3] for row in all_weights(last_run(tmp_path), 4))
    np.testing.assert_allclose(listed, sorted(zip(*found.values(), strict=True)), rtol=1e-7)


@pytest.mark.parametrize("end_ms", [6.0, 5.5])
def test_spikes_under_way(end_ms):
    """One that has passed its synapse arrives. Those of the last slice pass neither an old nor a new one."""
    start()
    source, old, new = parrots = nest.Create("parrot_neuron", 3)
    generator = nest.Create("spike_generator", params={"spike_times": [3.5, 4.3, 4.8, 5.5]})
    recorder = nest.Create("spike_recorder")
    nest.Connect(generator, source)
    nest.Connect(source, old, syn_spec={"delay": 3.0})
    nest.Connect(parrots[1:], recorder)
    nest.Simulate(end_ms)
    nest.Disconnect(source, old)
    nest.Connect(source, new, syn_spec={"delay": 2.0})
    nest.Simulate(10)
    assert recorder.events["times"].tolist() == pytest.approx([7.5, 8.5])
    assert recorder.events["senders"].tolist() == [2, 3]


def test_a_later_neuron_may_be_written_in_nestml():
    source = firing(1)
    nest.Connect(source, source, syn_spec={"weight": 0.0})
    nest.Simulate(20.5)
    new = nest.Create("mat2_psc_exp", params={"I_e": 400.0})
    nest.Connect(source, new, syn_spec={"weight": 500.0})
    nest.Simulate(40)
    assert new.V_m == pytest.approx(-46.2361127, abs=1e-7)


def test_a_written_model_lacks_what_was_disconnected(tmp_path):
    script = """
import nest
nest.Create("spike_recorder")
neurons = nest.Create("iaf_psc_exp", 3)
nest.Connect(neurons, neurons)
nest.Disconnect(neurons, neurons)
nest.Disconnect(nest.GetConnections(neurons[:2], neurons[2]))
nest.Simulate(1)
"""
    assert run_text(script, "--write-model", "model.toml", folder=tmp_path).returncode == 0
    rows = all_weights(spikemux.run(tmp_path / "model.toml", tmp_path / "run", progress=False), 1)
    assert sorted(row[:2] for row in rows) == [(2, 3), (3, 2), (4, 2), (4, 3)]


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ("without = [{ sources = [1, 2], targets = [1] }]", "as long as the list of sources"),
        ("without = [{ sources = [1], targets = [3] }]", "1 to 2"),
        ("without = [{ source = 1 }]", "target"),
        ("rows = { source = [1], target = [2], weight = [1], delay = [0] }", "row 1"),
        ("file = 'x'\nrows = { source = [], target = [], weight = [], delay = [] }", "no use for file"),
    ],
)
def test_wrong_lists_in_a_model_file(keys, message, tmp_path):
    rule = "rule = 'from_file'" if "rows" in keys else "rule = 'all_to_all'\nsource = 'E'\ntarget = 'E'"
    neurons = "[[population]]\nname = 'E'\nsize = 2\nmodel = 'iaf_psc_exp'"
    (tmp_path / "model.toml").write_text(
        f"[simulation]\nduration_ms = 1\n{neurons}\n[[projection]]\n{rule}\n{keys}"
    )
    with pytest.raises(spikemux.InputError, match=message):
        call("plan", tmp_path / "model.toml")


def test_new_connections_stand_last_until_their_slice_has_ended():
    neurons = firing(3)
    nest.Connect(neurons[1:], neurons[1:])
    nest.Simulate(3)
    nest.Connect(neurons[:2], neurons[0])
    assert nest.GetConnections().source == [2, 2, 3, 3, 1, 2]
    nest.Simulate(0.5)
    assert nest.GetConnections().source == [1, 2, 2, 2, 3, 3]


def test_one_of_many_short_lists_is_removed_and_made_again():
    """They share a projection."""
    neurons = firing(40)
    for source, target in zip(neurons, list(neurons)[::-1], strict=True):
        nest.Connect(source, target, syn_spec={"weight": [[5000.0]]})
    neurons[20:].I_e = 0
    nest.Simulate(1)
    nest.Disconnect(nest.GetConnections(neurons[:3]))
    nest.Disconnect(neurons[3], neurons[36])
    nest.Connect(neurons[0], neurons[39], syn_spec={"weight": 5000.0})
    nest.Simulate(30)
    assert (np.array(neurons[34:].t_spike) > 0).tolist() == [True, True, False, False, False, True]


def test_the_vital_signs_include_later_learning(tmp_path):
    neurons = firing(out=tmp_path)
    nest.Connect(neurons, neurons, syn_spec=LEARNING)
    nest.Simulate(600)
    nest.Connect(neurons, neurons, syn_spec=LEARNING | {"weight": 77.0, "lambda": 0.0})
    nest.Simulate(1000)
    status = call("status", last_run(tmp_path).folder)
    assert "learned weights  at 1500 ms" in status
    assert "mean 77, 0.0% at the weak bound, 0.0% at the strong (stdp_synapse from step 6000)" in status


def test_a_weight_recorder_sees_later_connections():
    neurons, recorder = firing(2), nest.Create("weight_recorder")
    nest.CopyModel("stdp_synapse", "seen", {"weight_recorder": recorder})
    nest.Connect(neurons[0], neurons[1], syn_spec="seen")
    nest.Simulate(20)
    nest.Connect(neurons[1], neurons[0], syn_spec="seen")
    nest.Simulate(20)
    events = recorder.events
    assert events["senders"].tolist() == [1, 2, 1, 2, 1, 2]
    np.testing.assert_allclose(
        events["weights"],
        [0.9916054298, 1.0, 2.3146335694, 1.8546099281, 3.3274263723, 2.9778822701],
        rtol=1e-9,
    )


@pytest.mark.parametrize(
    ("line", "error", "message"),
    [
        ("nest.Connect(n, n, syn_spec={'delay': 0.9})", nest.NESTError, "from 1.0 to 5.0 ms, not 0.9"),
        ("nest.Connect(n, n, syn_spec={'delay': 5.1})", nest.NESTError, "from 1.0 to 5.0 ms, not 5.1"),
        ("nest.Disconnect(n[0], n[1], syn_spec='stdp_synapse_hom')", nest.NESTError, "from 1 to 2"),
        ("nest.Disconnect(n, n[:2])", nest.NESTError, "one_to_one"),
        ("nest.Create('volume_transmitter')", spikemux.UnsupportedError, "volume_transmitter after Simulate"),
        ("nest.Disconnect(n)", TypeError, "two NodeCollections"),
        ("nest.Disconnect(n[0], n[0])", spikemux.UnsupportedError, "only some of the static_synapse"),
        ("nest.Disconnect(n[0], nest.Create('spike_recorder'))", spikemux.UnsupportedError, "spike_recorder"),
        ("nest.Connect(n, n, syn_spec='stdp_nn_symm_synapse')", spikemux.UnsupportedError, "earlier spikes"),
        ("nest.Connect(n, n, syn_spec=LEARNING | {'Kplus': 1.0})", spikemux.UnsupportedError, "a Kplus"),
        ("nest.Connect(n, n, syn_spec=LEARNING | {'delay': 2.1})", spikemux.UnsupportedError, "forgotten"),
    ],
)
def test_a_refused_call_changes_nothing(line, error, message):
    def potentials(between):
        n = firing()
        nest.Connect(n, n, syn_spec=LEARNING)
        nest.Connect(n, n, syn_spec={"delay": 5.0})
        nest.Connect(n, n, "one_to_one")
        nest.Simulate(20)
        between(n)
        nest.Simulate(20)
        return n.V_m, nest.num_connections

    def refuse(n):
        with pytest.raises(error, match=message):
            eval(line, globals() | {"n": n})

    assert potentials(refuse) == potentials(lambda n: None)


def test_a_removed_connection_has_no_values_but_the_others_of_its_collection_do():
    neurons = firing()
    nest.Connect(neurons, neurons, syn_spec=LEARNING)
    nest.Simulate(40)
    found = nest.GetConnections()
    weights = found.weight
    found[:5].disconnect()
    assert found[5:].weight == weights[5:] == nest.GetConnections().weight
    with pytest.raises(spikemux.UnsupportedError, match="Disconnect has removed"):
        found.get("weight")


def test_the_first_triplet_rule_cannot_join_other_learning():
    neurons = firing()
    nest.Connect(neurons, neurons, syn_spec=LEARNING)
    nest.Simulate(10)
    nest.Connect(neurons, neurons, syn_spec="stdp_triplet_synapse")
    with pytest.raises(spikemux.InputError, match="have not kept its second trace"):
        nest.Simulate(10)
    assert nest.biological_time == 10


@pytest.mark.parametrize(
    ("option", "message"), [("wiring", "--wiring by-source"), ("write_model", "--write-model")]
)
def test_options_that_allow_no_later_connect(option, message, tmp_path):
    kernel.start(Options(**{option: "by-source" if option == "wiring" else tmp_path / "model.toml"}))
    neurons = nest.Create("iaf_psc_exp", 2)
    nest.Connect(neurons, neurons)
    nest.Simulate(1)
    with pytest.raises(spikemux.UnsupportedError, match=message):
        nest.Connect(neurons, neurons)


@pytest.mark.parametrize("begin_ms", [0, 10])
@pytest.mark.parametrize("is_set_later", [False, True])
@pytest.mark.parametrize("removed", [2, 12])
def test_pairs_that_are_joined_again_get_their_own_parameters(removed, is_set_later, begin_ms):
    """The removed connections have the same synapse type, and must not count among a pair's."""

    def weights(makes_detour):
        neurons, rates = firing(12), np.linspace(0.01, 0.2, 144).reshape(12, 12)
        nest.Connect(neurons, neurons)
        nest.Simulate(begin_ms)

        def connect(first, end, factor):
            own = {} if is_set_later else {"lambda": factor * rates[:, first:end]}
            nest.Connect(neurons[first:end], neurons, syn_spec=LEARNING | own)

        if makes_detour:
            connect(0, 12, 0.5)
            nest.Disconnect(nest.GetConnections(neurons[:removed], synapse_model="stdp_synapse"))
        elif removed < 12:
            connect(removed, 12, 0.5)
        connect(0, removed, 1)
        nest.Simulate(20)
        if is_set_later:
            found = nest.GetConnections(neurons[:2], synapse_model="stdp_synapse")
            found.set({"lambda": rates[np.array(found.target) - 1, np.array(found.source) - 1]})
            nest.GetConnections(neurons[1:4], neurons[:5], "stdp_synapse").alpha = 2.0
        nest.Simulate(60)
        found = nest.GetConnections(synapse_model="stdp_synapse")
        return sorted(
            zip(*found.get(["source", "target", "lambda", "alpha", "weight"]).values(), strict=True)
        )

    np.testing.assert_allclose(weights(True), weights(False), rtol=1e-6)


def test_a_volume_transmitter_keeps_its_connections_as_in_nest():
    neurons, transmitter = firing(), nest.Create("volume_transmitter")
    nest.Connect(neurons, transmitter)
    with pytest.raises(spikemux.UnsupportedError, match="Disconnect of a volume_transmitter"):
        nest.Disconnect(nest.GetConnections(neurons, transmitter))
    assert nest.num_connections == 4


def test_connections_go_by_their_position_only_if_nest_agrees_on_it():
    """Before a Simulate, NEST 3.11 lists them as they were made, and 3.10 by source."""
    firing()
    nest.Connect(np.array([4, 1, 3]), np.array([1, 2, 2]), "one_to_one")
    found = nest.GetConnections()
    with pytest.raises(spikemux.UnsupportedError, match="by their position"):
        found[0].disconnect()
    assert nest.num_connections == 3
    found[found.source.index(4)].disconnect()
    assert nest.GetConnections().source == [1, 3]
    nest.GetConnections()[:].disconnect()
    assert nest.num_connections == 0
