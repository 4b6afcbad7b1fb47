"""Very many tiny deliveries to one neuron in one step."""

import pytest

MODEL = """
simulation.duration_ms = 1
synapse_type = [{ name = "weak", model = "tsodyks2_synapse", params = { U = 1e-7, u = 1e-7 } }]
population = [{ name = "P", size = 1, model = "parrot_neuron" },
              { name = "E", size = 1, model = "iaf_psc_exp" }]
stimulus = [{ model = "poisson_generator", target = "P", rate = 3e9, stop = 0.1 }]
[[projection]]
source = "P"
target = "E"
rule = "all_to_all"
synapse_type = "weak"
weight = 1.2345
delay = 0.1
"""


def run(lab, expect):
    (lab.path / "burst.toml").write_text(MODEL)
    return lab.call("run", "burst.toml", "--out", "run", expect=expect)


def test_a_run_that_too_many_tiny_deliveries_stop_names_that_cause(lab):
    assert "many tiny ones" in run(lab, 2).stderr


@pytest.mark.xfail(reason="bug 282: they fill the plane of their last digits", strict=True)
def test_tiny_deliveries_are_summed_however_many_come(lab):
    run(lab, 0)
