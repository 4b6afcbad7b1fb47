"""`status` and the histogram show the weights as they are, and each synapse's own bounds."""

import csv
import random

import pytest

NETWORK = """
simulation = { duration_ms = 3000 }
population = [
  { name = "P", size = 5, model = "parrot_neuron" },
  { name = "E", size = 5, model = "iaf_psc_exp", params = { I_e = 400 } },
  { name = "V", size = 1, model = "volume_transmitter" },
]
stimulus = [
  { name = "P", model = "poisson_generator", target = "P", rate = 30 },
  { name = "V", model = "poisson_generator", target = "V", rate = 20 },
]
projection = [
  { synapse_type = "s", source = "P", target = "E", rule = "all_to_all", weight = 20 },
  { synapse_type = "s", source = "P", target = "E", rule = "all_to_all", weight = 20 },
]
[[synapse_type]]
name = "s"
"""
GROWING = 'model = "stdp_synapse"\nparams = { lambda = 0.5, alpha = 0, mu_plus = 0, Wmax = 50 }\n'
DOPAMINE = 'model = "stdp_dopamine_synapse"\nvolume_transmitter = "V"\n'
OWN_WMAX = """individual = ["Wmax"]
[[synapse_values]]
synapse_type = "s"
source = [1, 2]
params.Wmax = 30
[[synapse_values]]
synapse_type = "s"
source = [1, 3]
target = [6, 7]
turn = [1, 1]
params.Wmax = [25, 60]
"""


def run(lab, text, *options):
    (lab.path / "model.toml").write_text(text)
    lab.call("run", "model.toml", "--out", "run", "--threads", 2, *options)
    return lab.status()["weights"][0]


def rows_of(lab, *options):
    return list(
        csv.DictReader(lab.call("weights", "run", "--synapse-type", "s", *options).stdout.splitlines())
    )


def exact_mean(lab):
    return float(rows_of(lab, "--means")[0]["mean"])


def test_a_dopamine_weight_changes_although_its_source_is_silent(lab):
    late_reward = ("--set", "stimulus.P.stop=500", "--set", "stimulus.V.start=600")
    shown = run(lab, NETWORK + DOPAMINE + "params.A_minus = 0", *late_reward)
    assert shown["mean"] == pytest.approx(exact_mean(lab), rel=1e-5) and shown["mean"] > 30


@pytest.mark.parametrize(
    ("keys", "weights", "key"),
    [
        (GROWING + OWN_WMAX, {25, 30, 50, 60}, "at_wmax"),
        (GROWING + "schedule = [{ start = 100, params.Wmax = 10 }]", {10}, "at_wmax"),
        (DOPAMINE + "params = { A_plus = 0, Wmin = 5 }", {5}, "at_zero"),
    ],
    ids=["individual", "scheduled", "Wmin"],
)
def test_weights_at_their_own_bound_are_counted(lab, keys, weights, key):
    shown = run(lab, NETWORK + keys)
    assert {float(row["weight"]) for row in rows_of(lab)} == weights
    assert shown[key] == shown["at_zero"] + shown["at_wmax"] == 1
    for choice in ([], ["--projection", 1]):
        rows = rows_of(lab, "--histogram", 4, *choice)
        assert sum(float(row["share"]) for row in rows if row["kind"] == "at_bound") == 1


@pytest.mark.parametrize("first", [1, 777, 4242])
def test_a_small_cue_has_its_share_of_the_sample(lab, first):
    shown = run(
        lab,
        f"""
        simulation = {{ duration_ms = 500 }}
        population = [
          {{ name = "P", size = 5000, model = "parrot_neuron" }},
          {{ name = "E", size = 300, model = "parrot_neuron" }},
        ]
        synapse_type = [{{ name = "s", model = "stdp_synapse" }}]
        [[projection]]
        source = "P"
        target = "E"
        rule = "all_to_all"
        synapse_type = "s"
        weight = "conditional(abs(source_index - {first + 25}) < 25, 20, 0.1)"
        """,
    )
    assert shown["mean"] == pytest.approx(exact_mean(lab), rel=0.03)


@pytest.mark.parametrize("seed", range(3))
def test_an_edge_file_with_few_of_many_sources_has_a_mean(lab, seed):
    sources = random.Random(seed).sample(range(1, 20_001), 4)
    rows = (f"{source},{target},{source % 9},1\n" for source in sources for target in range(20_001, 20_501))
    (lab.path / "edges.csv").write_text("source,target,weight,delay\n" + "".join(rows))
    shown = run(
        lab,
        """
        simulation = { duration_ms = 500 }
        population = [{ name = "P", size = 20500, model = "parrot_neuron" }]
        synapse_type = [{ name = "s", model = "stdp_synapse" }]
        projection = [{ rule = "from_file", file = "edges.csv", synapse_type = "s" }]
        """,
    )
    assert shown["mean"] == pytest.approx(exact_mean(lab), rel=1e-5)
