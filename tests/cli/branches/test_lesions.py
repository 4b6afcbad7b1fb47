"""Branches whose gains leave the model with weights of quite another size."""

import pytest

MODEL = """
[simulation]
duration_ms = 100
[[synapse_type]]
name = "additive"
model = "stdp_pl_synapse_hom"
params = {{ mu = 0, lambda = 0.25, alpha = 0 }}
[[population]]
name = "pre"
size = 30
model = "parrot_neuron"
[[population]]
name = "teacher"
size = 30
model = "parrot_neuron"
[[population]]
name = "post"
size = 1
model = "{neuron}"
params = {{ C_m = 5 }}
[[projection]]
name = "teach"
source = "teacher"
target = "post"
rule = "all_to_all"
weight = {{ distribution = "uniform", min = 0, max = {strongest} }}
delay = 5
{more}
"""
TRAINING = """
[[projection]]
source = "pre"
target = "post"
rule = "all_to_all"
synapse_type = "additive"
weight = 0
[[stimulus]]
model = "spike_generator"
target = "pre"
spike_times = [10, 60, 600]
[[stimulus]]
model = "spike_generator"
target = "teacher"
spike_times = [15]
[[recorder]]
name = "V"
model = "multimeter"
target = "post"
record_from = ["V_m"]
start = 600
stop = 610
"""
RELAYING = """
[[projection]]
source = "pre"
target = "teacher"
rule = "one_to_one"
[[stimulus]]
model = "poisson_generator"
target = "pre"
rate = 100
"""


def potentials(lab, folder):
    return [
        float(row.split(",")[2]) for row in lab.call("traces", folder, "--recorder", "V").stdout.split()[1:]
    ]


@pytest.mark.parametrize("neuron", ["iaf_psc_delta", "iaf_psc_exp"])
def test_frozen_weights_keep_their_digits_when_a_silent_projection_is_cut(lab, neuron):
    (lab.path / "model.toml").write_text(MODEL.format(neuron=neuron, strongest=20, more=TRAINING))
    lab.call("run", "model.toml", "--out", "trained")
    frozen = ("--duration", 610, "--set", "synapse_type.additive.params.lambda=0")
    lab.call("branch", "trained", "--out", "whole", *frozen)
    lab.call("branch", "trained", "--out", "cut", *frozen, "--set", "projection.teach.gain=0")
    assert max(potentials(lab, "whole")) > -69.99
    assert potentials(lab, "cut") == potentials(lab, "whole")


def test_parrots_relay_spikes_however_small_a_gain_makes_the_other_weights(lab):
    (lab.path / "model.toml").write_text(MODEL.format(neuron="iaf_psc_delta", strongest=0.1, more=RELAYING))
    change = ("--duration", 200, "--set", "projection.teach.gain=1e-9")
    lab.call("run", "model.toml", "--out", "whole", *change)
    lab.call("run", "model.toml", "--out", "origin")
    lab.call("branch", "origin", "--out", "branch", *change)
    relayed = [lab.call("spikes", folder, "--population", "teacher").stdout for folder in ("whole", "branch")]
    assert relayed[0] == relayed[1] != ""


APART = """
[simulation]
duration_ms = 20
[[population]]
name = "post"
size = 1
model = "iaf_psc_delta"
params = { tau_m = 0.01 }
[[population]]
name = "silent"
size = 1
model = "iaf_psc_exp"
[[projection]]
name = "teach"
source = "silent"
target = "silent"
rule = "all_to_all"
"""


def volley(name, size, time, delay, weight):
    return f"""
        [[population]]
        name = "{name}"
        size = {size}
        model = "parrot_neuron"
        [[stimulus]]
        model = "spike_generator"
        target = "{name}"
        spike_times = [{time}]
        [[projection]]
        source = "{name}"
        target = "post"
        rule = "all_to_all"
        weight = {weight}
        delay = {delay}
        """


@pytest.mark.parametrize("more", ["", volley("third", 1, 1, 1, 1e-9)], ids=["one weight", "several"])
def test_jumps_in_flight_and_new_ones_are_summed_exactly_after_a_change_of_gain(lab, more):
    """Rounded apart, 9 and 41 times 0.3 make 14.999999999999998."""
    volleys = volley("early", 9, 8, 5, 0.3) + volley("late", 41, 12, 1, 0.3) + more
    (lab.path / "model.toml").write_text(APART + volleys)
    lab.call("run", "model.toml", "--out", "origin", "--duration", 10)
    lab.call("branch", "origin", "--out", "first", "--duration", 11, "--set", "projection.teach.gain=0.5")
    lab.call("branch", "first", "--out", "second", "--duration", 20, "--set", "projection.teach.gain=2")
    lab.call("resume", "first", "--duration", 20, "--processes", 2)
    for branch in ("first", "second"):
        assert lab.call("spikes", branch, "--population", "post").stdout == "1 131\n"


@pytest.mark.parametrize("listed, expected", [([0], [0, 0, 0]), ([5, 0], [5, 0, 0]), ([1, 2, 3], [1, 2, 3])])
def test_a_listed_pair_gets_new_weights_for_all_its_connections(lab, listed, expected):
    (lab.path / "model.toml").write_text("""
        simulation.duration_ms = 1
        population = [{ name = "E", size = 1, model = "iaf_psc_exp" }]
        projection = [{ source = "E", target = "E", rule = "fixed_indegree", indegree = 3, weight = 9 }]
        """)
    ids = [1] * len(listed)
    lesion = f"projection.0.gain.set=[{{ source = {ids}, target = {ids}, weight = {listed} }}]"
    lab.call("run", "model.toml", "--out", "origin")
    lab.call("branch", "origin", "--out", "cut", "--duration", 2, "--set", lesion)
    rows = lab.call("weights", "cut", "--synapse-type", "static_synapse").stdout.split()[1:]
    assert [float(row.split(",")[2]) for row in rows] == expected
