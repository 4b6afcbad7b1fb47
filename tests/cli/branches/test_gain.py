"""A projection's `gain`, in a run and in a branch."""

import pytest
from lab import MODEL, ROOT

# Only static synapses, so a checkpoint holds spikes in flight. "sent" fires until 20 ms, and "later" then.
STATIC = """
[simulation]
duration_ms = 20
[[population]]
name = "sent"
size = 3
model = "parrot_neuron"
[[population]]
name = "later"
size = 3
model = "parrot_neuron"
[[population]]
name = "relay"
size = 3
model = "parrot_neuron"
[[population]]
name = "target"
size = 40
model = "{model}"
params = {{ V_th = inf }}
[[stimulus]]
model = "spike_generator"
target = "sent"
spike_times = [14, 17, 17, 19.9]
[[stimulus]]
model = "spike_generator"
target = "{later}"
spike_times = [20, 20.5, 23]
[[recorder]]
name = "V"
model = "multimeter"
target = "target"
record_from = ["V_m"]
[[projection]]
source = "sent"
target = "relay"
rule = "all_to_all"
delay = 4
"""
PROJECTION = """[[projection]]
source = "{source}"
target = "target"
rule = "all_to_all"
weight = {weight}
delay = {delay}
"""


def weights(lab, folder, synapse_type):
    lines = lab.call("weights", folder, "--synapse-type", synapse_type).stdout.splitlines()[1:]
    return [[*map(float, line.split(","))] for line in lines]


def potentials(lab, folder):
    return [
        float(line.split(",")[2]) for line in lab.call("traces", folder, "--recorder", "V").stdout.split()[1:]
    ]


def gains(*values):
    return [word for at, gain in enumerate(values) for word in ("--set", f"projection.{at}.gain={gain}")]


def test_a_gain_multiplies_the_weights(lab):
    scaled = ("--set", "projection.0.weight.scale=1.3", "--set", "projection.1.weight=60")
    lab.call("run", MODEL, "--out", "scaled", *scaled, "--set", "projection.2.weight=0")
    lab.call("run", MODEL, "--out", "run", *gains(1.3, 0.3, 0), "--audit", "--processes", 3)
    lab.call("compare", "scaled", "run")
    assert weights(lab, "scaled", "learning") == weights(lab, "run", "learning")
    lab.check(model="run/model/model.toml")

    lab.call("run", MODEL, "--out", "plain", "--duration", 0)
    lab.call("run", MODEL, "--out", "one", "--duration", 0, *gains(1, 1))
    assert lab.report("one")["model_digest"] == lab.report("plain")["model_digest"]
    lab.call("run", MODEL, "--out", "zero", "--duration", 0, *gains(0))
    assert weights(lab, "zero", "learning") == [
        [s, t, 0, d] for s, t, _, d in weights(lab, "plain", "learning")
    ]
    assert "gain must be at least 0" in lab.call("plan", MODEL, *gains(-1), expect=2).stderr
    assert "with this gain" in lab.call("plan", MODEL, *gains(1e38), expect=2).stderr


@pytest.mark.parametrize("model", ["iaf_psc_exp", "iaf_psc_delta"])
def test_spikes_in_flight_keep_the_old_gain(lab, model):
    def write(name, later, *projections):
        parts = [PROJECTION.format(source=s, weight=w, delay=d) for s, w, d in projections]
        (lab.path / name).write_text(STATIC.format(model=model, later=later) + "".join(parts))

    old = [("sent", 0.1, 5), ("sent", -0.7, 1.5)]
    write("m.toml", "sent", *old)
    lab.call("run", "m.toml", "--out", "warm", "--processes", 2)
    for up, down in ((0, 0), (1e-7, 1), (333.3, 0.5)):
        write("two.toml", "later", *old, ("later", 0.1 * up, 5), ("later", -0.7 * down, 1.5))
        lab.call("reference", "two.toml", "--out", f"two{up}", "--duration", 30)
        change = gains(1, up, down)
        lab.call("branch", "warm", "--out", f"run{up}", "--duration", 21, "--processes", 3, *change)
        lab.call("resume", f"run{up}", "--duration", 30, "--processes", 1)
        assert potentials(lab, f"run{up}") == pytest.approx(potentials(lab, f"two{up}"), abs=1e-11)
        relayed = [
            lab.call("spikes", f"{each}{up}", "--population", "relay", "--to", 24).stdout
            for each in ("run", "two")
        ]
        assert relayed[0] == relayed[1] != ""
    assert "parrot" in lab.call("branch", "warm", "--out", "no", *gains(0), expect=2).stderr


def test_each_learned_weight_gets_its_own_projections_gain(lab):
    types = "".join(f'[[synapse_type]]\nname = "{name}"\nmodel = "stdp_pl_synapse_hom"\n' for name in "ab")
    parts = [("later", "b", 1), ("sent", "a", 2), ("sent", "b", 3), ("later", "b", 4), ("sent", "b", 5)]
    text = STATIC.format(model="iaf_psc_exp", later="later") + types
    for source, name, delay in parts:
        text += PROJECTION.format(source=source, weight=1, delay=delay) + f'synapse_type = "{name}"\n'
    (lab.path / "m.toml").write_text(text)
    lab.call("run", "m.toml", "--out", "warm")
    lab.call("branch", "warm", "--out", "run", "--duration", 21, "--threads", 2, *gains(1, 1, 2, 3, 4, 5))
    learned = weights(lab, "run", "a") + weights(lab, "run", "b")
    assert [weight for _, _, weight, _ in learned] == [delay for *_, delay in learned] != []


def test_samples_of_static_weights_have_the_gain_of_their_time(lab):
    text = STATIC.format(model="iaf_psc_exp", later="later") + PROJECTION.format(
        source="sent", weight=8, delay=1
    )
    text += '[[recorder]]\nname = "w"\nmodel = "weight_sampler"\ntarget = "target"\nneurons = 1\n'
    (lab.path / "m.toml").write_text(text + 'synapse_type = "static_synapse"\ninterval = 10\n')
    lab.call("run", "m.toml", "--out", 0)
    for origin, (duration, gain) in enumerate([(30, 0.5), (30, 7), (40, 0), (50, 0), (60, 2)]):
        lab.call("branch", origin, "--out", origin + 1, "--duration", duration, *gains(1, gain))
    for start, expected in ((0, [8, 8, 4, 0, 0, 16]), (25, [4, 0, 0, 16])):
        rows = lab.call("traces", 5, "--recorder", "w", "--from", start).stdout.split()[1::3]
        assert [float(row.split(",")[-1]) for row in rows] == expected


def test_a_branch_scales_an_edge_files_learned_weights(lab):
    model = ROOT / "tests/data/nest-cases/net_stdp/model.toml"
    frozen = ("--set", "synapse_type.0.params.lambda=0")
    lab.call("run", model, "--out", "warm", "--duration", 100, "--processes", 2)
    name = "plastic"
    for folder, origin, duration, gain in (
        ("half", "warm", 100, 0.5),
        ("back", "half", 120, 1),
        ("gone", "back", 121, 0),
    ):
        lab.call("branch", origin, "--out", folder, "--duration", duration, *frozen, *gains(gain))
        assert weights(lab, folder, name) == [
            [s, t, w * gain, d] for s, t, w, d in weights(lab, "warm", name)
        ]
    assert "erased" in lab.call("branch", "gone", "--out", "no", *gains(1), expect=2).stderr
