"""What a branch may change of the keys that scripts write."""

import pytest

MODEL = """
[simulation]
duration_ms = 2000
[[synapse_type]]
name = "learning"
model = "stdp_pl_synapse_hom"
params = { tau_plus = 2 }
[[population]]
name = "rare"
size = 1
model = "parrot_neuron"
[[population]]
name = "firing"
size = 2
model = "iaf_psc_delta"
params = { I_e = [400, 500] }
[[projection]]
rule = "from_file"
file = "edges.csv"
part = { offset = 0, bytes = 43 }
synapse_type = "learning"
[[projection]]
rule = "from_file"
file = "edges.csv"
part = { offset = 43, bytes = 47 }
[[stimulus]]
model = "spike_generator"
target = "rare"
spike_times = [10, 2050]
"""
EDGES = "source,target,weight,delay\n1,2,1,1\n1,3,2,1\ntarget,source,weight,delay\n2,3,0.1,1\n3,2,0.7,1\n"
EXACT = "projection.1.gain={from = 1, to = 3, exact = {from = [0.1], to = [0.3]}}"


def write(lab, more=""):
    (lab.path / "edges.csv").write_text(EDGES)
    (lab.path / "model.toml").write_text(MODEL + more)


def weights(lab, folder, synapse_type):
    lines = lab.call("weights", folder, "--synapse-type", synapse_type).stdout.splitlines()
    return sorted(float(line.split(",")[2]) for line in lines[1:])


def test_a_run_that_provides_for_a_longer_tau_plus_is_as_one_that_had_it_through_the_silence(lab):
    write(lab)
    longer = ("--set", "synapse_type.learning.params.tau_plus=60", "--duration", 2100)
    lab.call("reference", "model.toml", "--out", "reference", *longer)
    lab.call("run", "model.toml", "--out", "whole", *longer)
    lab.call(
        "run", "model.toml", "--out", "warm", "--set", "simulation.longest_tau_plus=60", "--processes", 2
    )
    lab.call("branch", "warm", "--out", "longer", *longer)
    lab.call("compare", "longer", "reference")
    assert weights(lab, "longer", "learning") == weights(lab, "whole", "learning")
    for change, cause in (
        ("synapse_type.learning.params.tau_plus=70", "spikes that the origin has forgotten"),
        ("simulation.longest_tau_plus=inf", "has longest_tau_plus inf instead of 60"),
    ):
        assert cause in lab.call("branch", "warm", "--out", "new", "--set", change, expect=2).stderr


@pytest.mark.parametrize("is_sampled", [False, True])
def test_exact_weights_stay_with_later_branches_only_if_they_were_sampled(lab, is_sampled):
    sampler = 'name = "w"\nmodel = "weight_sampler"\ntarget = "firing"\nsynapse_type = "static_synapse"\n'
    write(lab, f"[[recorder]]\n{sampler}interval = 10\nstop = 10\n" * is_sampled)
    lab.call("run", "model.toml", "--out", "run1", "--duration", 10, "--set", EXACT)
    assert weights(lab, "run1", "static_synapse") == [0.3, 0.7 * 3] != [0.1 * 3, 0.7 * 3]
    for number in (2, 3, 4):
        change = ("--set", f"projection.1.gain={number}", "--duration", 10 * number)
        lab.call("branch", f"run{number - 1}", "--out", f"run{number}", *change)
    assert ("exact" in (lab.path / "run4/model/saved-with.toml").read_text()) == is_sampled
    if is_sampled:
        first, last = (lab.call("traces", run, "--recorder", "w").stdout for run in ("run1", "run4"))
        assert first == last
        assert ",0.3\n" in last


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (
            "projection.1.gain={from = 1, to = 3, steps = {from = [1, 2], to = [2, 4]}}",
            "but for its last digits",
        ),
        (EXACT.replace("0.3", "0.31"), "but for its last digits"),
        (EXACT.replace("[0.1]", "[0.1, 0.7]"), "as many numbers"),
        (EXACT.replace("[0.1]", "[0.1, 0.1]").replace("[0.3]", "[0.3, 0.3]"), "ascend"),
        ("projection.1.part={offset = 43, bytes = 46}", "no whole lines"),
        ("projection.1.part={offset = 44, bytes = 46}", "no whole lines"),
        ("projection.1.part={offset = 43, bytes = 48}", "no whole lines"),
        ("projection.1.part={offset = 70, bytes = 20}", "header"),
    ],
)
def test_a_mistake_in_them_is_named(lab, change, cause):
    write(lab)
    assert cause in lab.call("plan", "model.toml", "--set", change, expect=2).stderr


def test_a_branch_cannot_give_two_populations_the_same_random_numbers(lab):
    (lab.path / "moved.toml").write_text(
        """
        simulation.duration_ms = 1
        population = [{ name = "E", size = 9, model = "iaf_psc_exp", params.I_e = "FOUR_TERMS" },
                      { name = "new", size = 9, model = "iaf_psc_exp", stream = 2000 },
                      { name = "I", size = 9, model = "iaf_psc_exp", stream = 4 }]
        """.replace("FOUR_TERMS", " + ".join(["uniform()"] * 4))
    )
    lab.call("run", "moved.toml", "--out", "warm")
    command, law = ("branch", "warm", "--out", "run", "--set"), "{distribution = 'uniform', min = 1, max = 9}"
    assert "same random numbers" in lab.call(*command, f"population.I.params.I_e={law}", expect=2).stderr
    lab.call(*command, f"population.I.params.tau_m={law}")
