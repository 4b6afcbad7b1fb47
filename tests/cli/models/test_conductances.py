"""iaf_cond_exp beside the solution of its equation."""

import pytest

MODEL = """
[simulation]
duration_ms = 0.1
[[population]]
name = "N"
size = 1
model = "iaf_cond_exp"
params = { E_L = -55.5, V_m = -55.5, g_ex = 700, g_in = 1000 }
[[recorder]]
name = "V"
model = "multimeter"
target = "N"
record_from = ["V_m"]
interval = 0.1
"""


def test_a_neuron_that_falls_back_from_its_threshold_is_within_the_stated_distance_of_the_equation(lab):
    """The value is from Runge-Kutta at 5 ns. NEST 3.10 and 3.11 give -55.068943."""
    (lab.path / "model.toml").write_text(MODEL)
    lab.call("run", "model.toml", "--out", "run")
    potential = float(lab.call("traces", "run", "--recorder", "V").stdout.split(",")[-1])
    assert potential == pytest.approx(-55.062722, abs=0.00005)
