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


def limit_processor_time():
    """These take a second or two, and minutes if that grows with the square of the spikes."""
    resource.setrlimit(resource.RLIMIT_CPU, (30, 30))


@pytest.mark.skipif(SANITIZED, reason="it judges processor time")
def test_the_most_spikes_that_one_parrot_may_fire_are_shared_out_in_seconds(lab):
    (lab.path / "model.toml").write_text(MODEL)
    layout = ("--threads", 2, "--workers", 2, "--sharing", "by-source")
    lab.call("run", "model.toml", "--out", "run", *layout, preexec_fn=limit_processor_time)
    assert lab.report()["synaptic_events"] == 2 * 2**24


@pytest.mark.skipif(SANITIZED, reason="it judges processor time")
def test_volleys_that_meet_in_a_learning_synapse_are_replayed_in_seconds(lab):
    text = """
        [simulation]
        duration_ms = 10
        [[synapse_type]]
        name = "learning"
        model = "stdp_pl_synapse_hom"
        params = { lambda = 1e-12 }
        [[projection]]
        source = "pre"
        target = "post"
        rule = "all_to_all"
        synapse_type = "learning"
        """
    for name, time in ("post", 1), ("pre", 2):
        text += f'[[population]]\nname = "{name}"\nsize = 1\nmodel = "parrot_neuron"\nrecord = false\n'
        text += (
            f'[[stimulus]]\nmodel = "spike_generator"\ntarget = "{name}"\nspike_times = {[time] * 400_000}\n'
        )
    (lab.path / "model.toml").write_text(text)
    lab.call("run", "model.toml", "--out", "run", "--weights-every", 1000, "--checkpoint-every", 10)
    digest = lab.report()["weights_digest"]
    lab.call("reference", "model.toml", "--out", "reference", preexec_fn=limit_processor_time)
    assert lab.report("reference")["weights_digest"] == digest
    lab.call("resume", "run", "--duration", 20, preexec_fn=limit_processor_time)
    assert (lab.report()["saving"]["replayed_steps"], lab.report()["weights_digest"]) == (100, digest)
