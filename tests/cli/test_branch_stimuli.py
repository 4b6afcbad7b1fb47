"""Which of the origin's stimuli one in a branch's file stands for."""

import pytest


def write(lab, name, keys):
    (lab.path / name).write_text(
        "simulation.duration_ms = 20\npopulation = [{ name = 'E', size = 8, model = 'parrot_neuron' }]\n"
        f"stimulus = [{{ model = 'poisson_generator', target = 'E', {keys} }}]\n"
    )


@pytest.mark.parametrize(
    "keys, driven",
    [
        ("name = 'probe', rate = 9000", 8),
        ("name = 'renamed', rate = 8000", 2),
        ("name = 'warm', rate = 9000", 2),
        ("rate = 9000", 2),
    ],
)
def test_only_the_same_stimulus_keeps_the_origins_overrides(lab, keys, driven):
    write(lab, "warm.toml", "name = 'warm', rate = 8000")
    write(lab, "next.toml", keys)
    lab.call("run", "warm.toml", "--out", "warm", "--set", "stimulus.warm.neurons=2")
    lab.call("branch", "warm", "--out", "next", "--model", "next.toml", "--duration", 40)
    assert len(set(lab.call("spikes", "next", "--from", 21).stdout.split()[::2])) == driven
