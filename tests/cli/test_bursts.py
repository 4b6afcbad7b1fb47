"""Volleys at the limits that the manual states."""

import resource

import pytest
from lab import SANITIZED

MODEL = f"""
[simulation]
duration_ms = 5
[[population]]
name = "first"
size = 1
model = "parrot_neuron"
[[population]]
name = "second"
size = 1
model = "parrot_neuron"
record = false
[[population]]
name = "target"
size = 2
model = "iaf_psc_exp"
[[projection]]
source = "first"
target = "second"
rule = "fixed_indegree"
indegree = 4096
[[projection]]
source = "second"
target = {{ first = 3, last = 3 }}
rule = "all_to_all"
[[stimulus]]
model = "spike_generator"
target = "first"
spike_times = {[1.0] * 4096}
"""


@pytest.mark.skipif(SANITIZED, reason="it judges processor time")
def test_the_most_spikes_that_one_parrot_may_fire_are_shared_out_in_seconds(lab):
    (lab.path / "model.toml").write_text(MODEL)
    layout = ("--threads", 2, "--workers", 2, "--sharing", "by-source")
    # It takes about two seconds of processor time, and took minutes while that grew with their square.
    lab.call(
        "run",
        "model.toml",
        "--out",
        "run",
        *layout,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_CPU, (30, 30)),
    )
    assert lab.report()["synaptic_events"] == 2 * 2**24
