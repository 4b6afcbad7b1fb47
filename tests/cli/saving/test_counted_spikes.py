"""Spikes on their way to parrots, and types that no projection uses, outlast a checkpoint in any units."""

import pytest
from seeds import seeds

TYPES = {
    "static_synapse": "",
    "depressing": 'model = "tsodyks2_synapse"',
    "learning": 'model = "stdp_synapse"',
    "rewarded": 'model = "stdp_dopamine_synapse"\nvolume_transmitter = "reward"',
}


def write_model(lab, unit, used, declared=(), volley=100, name="model.toml"):
    """All neurons of `volley` fire in one step, and their spikes take 10 ms to the same parrots."""
    types = "".join(
        f'[[synapse_type]]\nname = "{each}"\n{TYPES[each]}\n'
        + (f"params.Wmax = {100 * unit}\n" if each in ("learning", "rewarded") else "")
        for each in sorted({used, *declared} - {"static_synapse"})
    )
    (lab.path / name).write_text(f"""
        [simulation]
        duration_ms = 300
        [[population]]
        name = "E"
        size = 50
        model = "iaf_psc_exp"
        params = {{ C_m = {250 * unit}, I_e = {450 * unit}, V_m = "uniform(-70, -55)" }}
        [[population]]
        name = "volley"
        size = {volley}
        model = "iaf_psc_exp"
        params = {{ C_m = {250 * unit}, I_e = {800 * unit} }}
        [[population]]
        name = "relay"
        size = 2
        model = "parrot_neuron"
        [[population]]
        name = "reward"
        size = 1
        model = "volume_transmitter"
        {types}
        [[projection]]
        name = "EE"
        source = "E"
        target = "E"
        rule = "fixed_indegree"
        indegree = 10
        weight = {50 * unit}
        delay = 1.5
        synapse_type = "{used}"
        [[projection]]
        source = ["E", "volley"]
        target = "relay"
        rule = "all_to_all"
        delay = 10
        [[projection]]
        source = "E"
        target = "reward"
        rule = "all_to_all"
        delay = 7
    """)
    return name


def check_resume_and_branch(lab, model, *options):
    lab.call("run", model, "--out", "run", "--duration", 200, "--checkpoint-every", 10, *options)
    assert "more room" not in lab.call("branch", "run", "--out", "branch", "--duration", 300).stderr
    lab.call("resume", "run", "--duration", 300, "--processes", 2)
    lab.check(model=model)
    lab.call("compare", "run", "branch")


@pytest.mark.parametrize("used", ["depressing", "learning"])
@pytest.mark.parametrize(("unit", "volley"), [(1e-12, 100), (1e-8, 2000)])
def test_small_weights_cost_no_spike_to_a_parrot(lab, used, unit, volley):
    check_resume_and_branch(lab, write_model(lab, unit, used, volley=volley))


def test_an_unused_dopamine_type_bars_no_resume(lab):
    model = write_model(lab, 1, "static_synapse", ["rewarded"])
    check_resume_and_branch(lab, model, "--weights-every", "4checkpoints")
    assert len(lab.call("weights", "run", "--synapse-type", "rewarded").stdout.splitlines()) == 1


def spikes_after_a_gain(lab, unit, declared):
    name = f"{unit}-{len(declared)}"
    lab.call("run", write_model(lab, unit, "static_synapse", declared), "--out", name, "--duration", 200)
    lab.call("branch", name, "--out", f"{name}-b", "--duration", 250, "--set", "projection.EE.gain=0.5")
    lab.call("resume", f"{name}-b", "--duration", 252)  # while the origin's spikes are still under way
    lab.call("resume", f"{name}-b", "--duration", 300)
    return lab.call("spikes", f"{name}-b").stdout


@pytest.mark.parametrize(("unit", "declared"), [(2.0**-40, []), (1, ["rewarded"])])
def test_a_branch_with_a_gain_depends_on_neither_units_nor_unused_types(lab, unit, declared):
    assert spikes_after_a_gain(lab, unit, declared) == spikes_after_a_gain(lab, 1, [])


@seeds(6)
def test_drawn_units_and_types_go_on_like_the_reference(lab, draw):
    declared = [each for each in TYPES if draw.random() < 0.5]
    model = write_model(lab, 10.0 ** draw.randint(-14, 3), draw.choice(list(TYPES)), declared)
    check_resume_and_branch(lab, model, "--weights-every", draw.choice(["checkpoint", "4checkpoints"]))
