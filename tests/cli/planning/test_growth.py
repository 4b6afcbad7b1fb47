"""Memory and checkpoints do not grow with a run's age, and a recovery takes what the run took."""

import json
import resource

import pytest
from known_bugs import demand, open_bug
from lab import SANITIZED

pytestmark = pytest.mark.skipif(SANITIZED, reason="a sanitizer takes memory of its own")

WEIGHTS_OF_0_10_0 = {"stdp_synapse": "0faa555a004dfebc", "stdp_triplet_synapse": "992a6ec77f0bfb76"}


def write_model(lab, *parts, step_ms=1):
    head = f"[simulation]\nseed = 1\nstep_ms = {step_ms}\nduration_ms = 100\n"
    (lab.path / "model.toml").write_text("\n".join((head, *parts)))


def firing_at(rate, name, size):
    """Each spike of the generator makes its neuron fire."""
    return f"""[[population]]
        name = "{name}"
        size = {size}
        model = "iaf_psc_delta"
        params = {{ t_ref = 1 }}
        record = false
        [[stimulus]]
        model = "poisson_generator"
        target = "{name}"
        rate = {rate}
        weight = 100"""


def projection(source, target, indegree, synapse_type="learning"):
    return f"""[[projection]]
        source = {source}
        target = {target}
        rule = "fixed_indegree"
        indegree = {indegree}
        synapse_type = "{synapse_type}"
        weight = 0.0078125
        delay = 5"""


def learning(model, more="", name="learning"):
    return f'[[synapse_type]]\nname = "{name}"\nmodel = "{model}"\n{more}'


def checkpoint_bytes(lab, folder="run"):
    return sum(
        path.stat().st_size for path in (lab.path / folder / "checkpoints").rglob("*") if path.is_file()
    )


def peak(lab):
    return lab.report()["memory_bytes"]["peak_rss"]


def planned(lab, *options):
    return json.loads(lab.call("plan", "model.toml", "--json", *options).stdout)["memory_bytes"]


def limited_to(megabytes):
    return lambda: resource.setrlimit(resource.RLIMIT_DATA, (megabytes << 20,) * 2)


@pytest.mark.parametrize(
    ("rule", "weights_every"), [("stdp_synapse", "1checkpoints"), ("stdp_triplet_synapse", "8checkpoints")]
)
def test_rates_from_a_thousandth_to_100_hz_take_the_same_room_at_ten_times_the_age(lab, rule, weights_every):
    everyone = "{ first = 1, last = 330 }"
    write_model(
        lab,
        learning(rule, "params = { tau_plus = 5, Wmax = 0.02 }"),
        *(firing_at(10 ** (nth / 2 - 3), f"p{nth}", 30) for nth in range(11)),
        projection(everyone, everyone, 8),
    )
    saving = ("--threads", 1, "--checkpoint-every", 4000, "--weights-every", weights_every)
    lab.call("run", "model.toml", "--out", "run", "--duration", 40_000, *saving)
    young = lab.report()["memory_bytes"]["neurons"], checkpoint_bytes(lab)
    lab.call("resume", "run", "--duration", 400_000)
    assert lab.report()["memory_bytes"]["neurons"] < 1.2 * young[0]
    assert checkpoint_bytes(lab) < 1.2 * young[1]
    lab.call("resume", "run", "--duration", 401_000, "--threads", 2)
    assert lab.report()["weights_digest"] == WEIGHTS_OF_0_10_0[rule]


@open_bug(2720, "plan leaves out the spikes that synapses of silent sources wait for")
def test_the_plan_holds_for_busy_targets_of_silent_sources(lab):
    write_model(
        lab,
        learning("stdp_synapse", "params = { Wmax = 0.02 }"),
        firing_at(0.02, "rare", 1000),
        firing_at(100, "busy", 100),
        projection('"rare"', '"busy"', 100),
    )
    options = ("--duration", 60_000, "--threads", 1)
    lab.call("run", "model.toml", "--out", "run", *options)
    taken, plan = lab.report()["memory_bytes"]["neurons"], planned(lab, *options, "--rate", 10)["neurons"]
    demand(taken < 1.2 * plan, f"the neurons take {taken} bytes, and {plan} were planned")


def test_the_plan_holds_for_a_replay_of_few_synapses_onto_busy_neurons(lab):
    write_model(
        lab, learning("stdp_triplet_synapse"), firing_at(20, "E", 40_000), projection('"E"', '"E"', 2)
    )
    options = ("--duration", 2000, "--threads", 1, "--weights-every", 64000)
    plan = planned(lab, *options, "--rate", 20)["peak_rss"]
    lab.call("run", "model.toml", "--out", "run", *options)
    lab.call("resume", "run", "--duration", 2005)
    assert lab.report()["saving"]["replayed_steps"] == 2000
    assert 0.7 * plan < peak(lab) < 1.2 * plan


@pytest.mark.parametrize(
    ("rule", "saving"),
    [("tsodyks2_synapse", ()), ("stdp_synapse", ("--weights-every", "8checkpoints"))],
    ids=["whole", "replayed"],
)
def test_a_resume_takes_no_memory_for_the_traces_of_other_processes(lab, rule, saving):
    types = 16
    parts = [learning(rule, name=f"from{layer}") for layer in range(types)]
    for area in range(2):
        for layer in range(types):
            own, following = f"a{area}l{layer}", f"a{area}l{(layer + 1) % types}"
            parts += [firing_at(200, own, 2500), projection(f'"{own}"', f'"{following}"', 2, f"from{layer}")]
    write_model(lab, *parts)
    layout = ("--processes", 8, "--threads", 1, "--checkpoint-every", 10, *saving)
    lab.call("run", "model.toml", "--out", "run", "--duration", 30, *layout)
    taken = peak(lab)
    lab.call("resume", "run", "--duration", 35)
    assert peak(lab) < 1.2 * taken


def test_a_replay_holds_one_phase_of_a_schedule_at_a_time(lab):
    phases = ", ".join(
        f"{{ start = {2 * n}, params = {{ lambda = {0.01 * (n % 2)} }} }}" for n in range(1, 200)
    )
    write_model(
        lab,
        learning("stdp_synapse", f"schedule = [{phases}]"),
        firing_at(5, "sources", 50_000),
        firing_at(20, "readout", 100),
        projection('"sources"', '"readout"', 200),
    )
    run = ("run", "model.toml", "--threads", 1, "--duration", 400)
    lab.call(*run, "--out", "whole")
    lab.call(*run, "--out", "run", "--weights-every", 64000)
    taken = peak(lab)
    weights = ("--synapse-type", "learning")
    replayed = lab.call("weights", "run", *weights, preexec_fn=limited_to(150)).stdout
    assert replayed == lab.call("weights", "whole", *weights).stdout
    lab.call("resume", "run", "--duration", 410)
    assert lab.report()["saving"]["replayed_steps"] == 400
    assert peak(lab) < 1.5 * taken


def test_a_replay_holds_one_stretch_of_a_modulator_at_a_time(lab):
    write_model(
        lab,
        learning("stdp_dopamine_synapse", 'volume_transmitter = "reward"'),
        firing_at(0.01, "E", 2),
        projection('"E"', '"E"', 2).replace("delay = 5", "delay = 100"),
        '[[population]]\nname = "reward"\nsize = 1\nmodel = "volume_transmitter"',
        '[[stimulus]]\nmodel = "poisson_generator"\ntarget = "reward"\nrate = 0.1',
    )
    run = ("run", "model.toml", "--threads", 1, "--duration", 8_000_000, "--checkpoint-every", 4_000_000)
    lab.call(*run, "--out", "whole", "--weights-every", "1checkpoints")
    lab.call(*run, "--out", "run", "--weights-every", "8checkpoints")
    taken = peak(lab)
    weights = ("--synapse-type", "learning")
    replayed = lab.call("weights", "run", *weights, preexec_fn=limited_to(150)).stdout
    assert replayed == lab.call("weights", "whole", *weights).stdout
    lab.call("resume", "run", "--duration", 8_000_100)
    assert lab.report()["saving"]["replayed_steps"] > 0
    assert peak(lab) < 1.5 * taken
