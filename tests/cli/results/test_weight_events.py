"""The events of a weight_recorder: their order, and how `compare` pairs them."""

import csv
from itertools import groupby

import pytest

UNUSED = '{ name = "unused", model = "tsodyks2_synapse" }'


def run(lab, out, *options, rate=0.01, is_first=True, name="w", sources=5, keys=""):
    """The synapses are silent, so all runs have the same spikes."""
    own = f'{{ name = "s", model = "stdp_synapse", silent = true, params.lambda = {rate} }}'
    (lab.path / f"{out}.toml").write_text(f"""
        simulation = {{ duration_ms = 300 }}
        population = [
          {{ name = "P", size = 10, model = "parrot_neuron" }},
          {{ name = "E", size = 4, model = "iaf_psc_exp", params.I_e = 600 }},
        ]
        stimulus = [{{ model = "poisson_generator", target = "P", rate = 50 }}]
        synapse_type = [{f"{own}, {UNUSED}" if is_first else f"{UNUSED}, {own}"}]
        [[projection]]
        synapse_type = "s"
        source = {{ first = 1, last = {sources} }}
        target = "E"
        rule = "all_to_all"
        [[recorder]]
        name = "V"
        model = "multimeter"
        target = "E"
        record_from = ["V_m"]
        [[recorder]]
        name = "{name}"
        model = "weight_recorder"
        synapse_type = "s"
        {keys}
    """)
    lab.call("run", f"{out}.toml", "--out", out, *options)
    return out


def compare_both_ways(lab, a, b, expect):
    lab.call("compare", b, a, expect=expect)
    return lab.call("compare", a, b, expect=expect).stdout


@pytest.mark.parametrize(
    "other", [{"sources": 10}, {"rate": 0.1, "is_first": False}, {"rate": 0.1, "name": "x"}], ids=str
)
def test_other_events_of_the_same_synapses_differ(lab, other):
    verdict = compare_both_ways(lab, run(lab, "a"), run(lab, "b", **other), 1)
    assert "recorder w" in verdict and "onto neuron" in verdict


@pytest.mark.parametrize(
    "keys",
    ["senders = { first = 3, last = 10 }", "targets = { first = 12, last = 13 }", "start = 100\nstop = 200"],
)
def test_events_that_only_one_run_watched_are_left_out(lab, keys):
    assert "leaves out" in compare_both_ways(lab, run(lab, "a"), run(lab, "b", keys=keys), 0)


@pytest.mark.parametrize("other", [{"is_first": False}, {"name": "x"}], ids=str)
def test_equal_events_are_equal_under_any_key(lab, other):
    assert "leaves out" not in compare_both_ways(lab, run(lab, "a"), run(lab, "b", **other), 0)


@pytest.mark.parametrize(("sources", "status"), [(5, 0), (6, 1)])
def test_a_chain_of_branches_knows_what_each_origin_watched(lab, sources, status):
    """Only the first origin has watched the sixth source."""
    run(lab, "first", "--duration", 100)
    lab.call(
        "branch",
        "first",
        "--out",
        "second",
        "--duration",
        200,
        "--set",
        "recorder.w.senders={first=4,last=5}",
    )
    lab.call(
        "branch",
        "second",
        "--out",
        "third",
        "--duration",
        300,
        "--set",
        "recorder.w.senders={first=2,last=3}",
    )
    compare_both_ways(lab, "third", run(lab, "straight", sources=sources), status)


@pytest.mark.parametrize(
    "command", [("reference",), ("run", "--threads", 1), ("run", "--processes", 2, "--threads", 2)]
)
def test_the_events_of_one_step_are_in_the_order_of_their_spikes(lab, command):
    (lab.path / "model.toml").write_text("""
        simulation = { duration_ms = 20 }
        population = [
          { name = "P", size = 1, model = "parrot_neuron" },
          { name = "E", size = 3, model = "iaf_psc_exp" },
        ]
        stimulus = [{ model = "spike_generator", target = "P", spike_times = [5.0, 5.0, 5.0] }]
        synapse_type = [{ name = "s", model = "tsodyks2_synapse", params = { U = 0.5, u = 0.5 } }]
        projection = [
          { synapse_type = "s", source = "P", target = "E", rule = "all_to_all", weight = 80 },
          { synapse_type = "s", source = "P", target = "E", rule = "all_to_all", weight = 64 },
        ]
        recorder = [{ name = "w", model = "weight_recorder", synapse_type = "s" }]
    """)
    lab.call(command[0], "model.toml", "--out", "run", *command[1:])
    rows = csv.DictReader(lab.call("traces", "run", "--recorder", "w").stdout.splitlines())
    weights = [[float(row["weight"]) for row in own] for _, own in groupby(rows, lambda row: row["target"])]
    assert weights == [[32, 40, 16, 20, 8, 10]] * 3
