"""Models that differ only in the names of their sections are different models."""

import pytest
from cluster import Cluster

MODEL = """
simulation.duration_ms = 50
synapse_type = [{ name = "type1", model = "static_synapse" }, { name = "type2", model = "static_synapse" }]
population = [
    { name = "population1", size = 4, model = "iaf_psc_exp", params.I_e = 900 },
    { name = "population2", size = 4, model = "iaf_psc_exp", params.I_e = 400 },
]
projection = [
    { name = "projection1", source = "population1", target = "population2", rule = "one_to_one" },
    { name = "projection2", source = "population2", target = "population1", rule = "one_to_one" },
]
stimulus = [
    { name = "stimulus1", model = "poisson_generator", target = "population1", rate = 10 },
    { name = "stimulus2", model = "poisson_generator", target = "population2", rate = 20 },
]
recorder = [
    { name = "recorder1", model = "multimeter", target = "population1", record_from = ["V_m"] },
    { name = "recorder2", model = "multimeter", target = "population2", record_from = ["V_m"] },
]
"""
KINDS = ["population", "projection", "type", "stimulus", "recorder"]


def write(lab, swapped):
    """The model as `a.toml`, and as `b.toml` with the two names of one kind swapped."""
    one, two = f"{swapped}1", f"{swapped}2"
    (lab.path / "a.toml").write_text(MODEL)
    (lab.path / "b.toml").write_text(two.join(part.replace(two, one) for part in MODEL.split(one)))


@pytest.mark.parametrize("kind", KINDS)
def test_compare_tells_them_apart(lab, kind):
    write(lab, kind)
    for name in "ab":
        lab.call("reference", f"{name}.toml", "--out", name)
    assert lab.report("a")["record_digest"] == lab.report("b")["record_digest"]
    said = lab.call("compare", "a", "b", expect=1).stdout
    assert "name" in said and "equal" not in said


def test_compare_sees_swapped_populations_in_models_that_differ_otherwise_too(lab):
    write(lab, "population")
    lab.call("reference", "a.toml", "--out", "a")
    lab.call("reference", "b.toml", "--out", "b", "--set", "recorder.recorder1.interval=2")
    assert "population population1 of a" in lab.call("compare", "a", "b", expect=1).stdout


def test_compare_says_that_a_recorder_has_a_new_name(lab):
    (lab.path / "a.toml").write_text(MODEL)
    lab.call("reference", "a.toml", "--out", "a")
    lab.call("reference", "a.toml", "--out", "b", "--set", "recorder.recorder1.name=other")
    assert "the recorders have different names" in lab.call("compare", "a", "b").stdout


@pytest.mark.parametrize("kind", KINDS)
def test_a_run_goes_on_only_under_its_own_names(lab, kind):
    write(lab, kind)
    lab.call("run", "a.toml", "--out", "run", "--resume", "--duration", 20)
    said = lab.call("run", "b.toml", "--out", "run", "--resume", expect=2).stderr
    assert "is not what this command asks for" in said
    lab.call("run", "a.toml", "--out", "run", "--resume")
    assert lab.report()["first_step"] == 200


@pytest.mark.parametrize("is_shared", [False, True])
@pytest.mark.parametrize("kind", ["population", "stimulus"])
def test_a_machine_with_other_names_is_turned_away(lab, kind, is_shared):
    write(lab, kind)
    cluster = Cluster(lab, 2, is_shared)
    first = cluster.run(0, model="a.toml")
    assert cluster.run(1, model="b.toml").end() == 2
    assert [cluster.run(1, "--resume", model="a.toml").end(), first.end()] == [0, 0]
