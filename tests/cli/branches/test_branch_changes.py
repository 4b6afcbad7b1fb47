"""What a branch's changes do: each acts as in NEST or is refused, and nothing else changes."""

import json
import shutil

import pytest
from earlier import ACCEPT
from lab import ROOT, SANITIZED

DATA = ROOT / "tests/data/branches"
MODEL = DATA / "model.toml"
CHANGES = json.loads((DATA / "changes.json").read_text())
EXPECTED = json.loads((DATA / "expected.json").read_text())
LAYOUTS = [("--processes", 1), ("--processes", 3, "--compression", "off"), ("--processes", 2, "--threads", 2)]

NOISY = """
[simulation]
duration_ms = 30
[[population]]
name = "E"
size = 20
model = "iaf_psc_exp"
params = { tau_m = 10 }
"""
BACKGROUND = '[[stimulus]]\nmodel = "poisson_generator"\ntarget = "E"\nrate = 6000\nweight = 30\n'
PULSE = '[[stimulus]]\nmodel = "poisson_generator"\ntarget = "E"\nrate = 6000\nweight = 30\nstart = 80\n'


def as_options(changes):
    return [word for key, value in changes.items() for word in ("--set", f"{key}={json.dumps(value)}")]


def rows(lab, *command):
    return [[*map(float, line.split(","))] for line in lab.call(*command).stdout.splitlines()[1:]]


def check_against_nest(lab, folder, case):
    expected = EXPECTED[case]
    spikes = lab.call("spikes", folder, "--from", 40.1).stdout
    assert spikes.replace(" ", ":").split() == expected["spikes"].split(), case
    recorders = ("exp", "alpha", "delta", "cond")
    potentials = [row[2] for each in recorders for row in rows(lab, "traces", folder, "--recorder", each)]
    assert potentials == pytest.approx(expected["V_m"], abs=1e-4), case
    weights = [row[2] for row in rows(lab, "weights", folder, "--synapse-type", "learning")]
    assert weights == pytest.approx(expected["weights"], abs=2e-5), case


def test_every_parameter_acts_as_in_nest(lab):
    for origin, layout in enumerate(LAYOUTS):
        lab.call("run", MODEL, "--out", origin, *layout)
    cases = list(CHANGES.items())[:: 6 if SANITIZED else 1]  # all take a minute under a sanitizer
    for number, (case, changes) in enumerate(cases):
        assert case == "nothing" or EXPECTED[case] != EXPECTED["nothing"]
        options = ("--duration", 70, "--processes", 1, *as_options(changes))
        lab.call("branch", number % len(LAYOUTS), "--out", case, *options)
        check_against_nest(lab, case, case)


@pytest.mark.parametrize("case", ["tau_minus", "V_m", "gain"])
def test_a_change_outlasts_saves_and_further_branches(lab, case):
    lab.call("run", MODEL, "--out", "warm")
    lab.call("branch", "warm", "--out", "no_step", *as_options(CHANGES[case]))
    lab.call("branch", "no_step", "--out", "short", "--duration", 40.3, "--processes", 2)
    lab.call("resume", "short", "--duration", 41, "--processes", 3)
    lab.call("branch", "short", "--out", "last", "--duration", 47, "--processes", 1)
    lab.call("resume", "last", "--duration", 70)
    check_against_nest(lab, "last", case)


def test_every_parameter_of_a_later_stimulus_gives_the_run_from_the_start(lab):
    lists = {"spike_times": [45, 50], "rate_times": [45, 50], "amplitude_times": [44, 52]}
    lists |= {"rate_values": [9000, 500], "amplitude_values": [300, -200]}
    lists |= {"spike_weights": [200, -50], "individual_spike_trains": False}
    text, changes = NOISY, {}
    for number, (model, listed) in enumerate(json.loads(lab.call("models").stdout)["stimuli"].items()):
        text += f'[[stimulus]]\nmodel = "{model}"\ntarget = "E"\nstart = 35\n'
        values = {name: lists.get(name, 3 if name == "dt" else 400) for name in listed["parameters"]}
        values |= {"start": 31, "stop": 58, "weight": 1.5, "delay": 2, "neurons": 15}
        changes |= {f"stimulus.{number}.{name}": value for name, value in values.items()}
    (lab.path / "m.toml").write_text(text + BACKGROUND)
    lab.call("run", "m.toml", "--out", "warm", "--audit", "--processes", 3)
    lab.call("branch", "warm", "--out", "run", "--duration", 60, "--processes", 2, *as_options(changes))
    lab.check(model="run/model/model.toml")


def test_what_cannot_act_is_refused_by_name(lab):
    late = '[[stimulus]]\nmodel = "spike_generator"\ntarget = "late"\nspike_times = [2, 85]\n'
    unused = '[[synapse_type]]\nname = "unused"\nmodel = "tsodyks2_synapse"\n'
    (lab.path / "m.toml").write_text(MODEL.read_text() + unused + late)
    lab.call(
        "run", "m.toml", "--out", "warm", "--duration", 80, "--set", "synapse_type.learning.params.tau_plus=2"
    )
    for change, cause in [
        ("synapse_type.learning.params.tau_plus=2.5", "the origin has forgotten"),
        ("synapse_type.learning.params.Kplus=1", "may have forgotten"),
        ("synapse_type.unused.params.U=0.1", "no projection has this type"),
        ("population.early.params.tau_minus=5", "no learning synapse ends on"),
        ("stimulus.0.spike_times=[5, 79.9]", "it is over when the branch begins at 80 ms"),
        ("stimulus.0.weight=2", "it is over"),
        ("stimulus.2.start=5", "it is over"),
        ("stimulus.2.stream=7", "draws nothing"),
        ("stimulus.2.weight=2", "a parrot fires whatever the weight"),
        ("projection.excitation_exp.gain=0", None),
        ("recorder.exp.stop=50", None),
        ("stimulus.0.spike_times=[5, 80]", None),
        ("synapse_type.learning.params.tau_plus=1", None),
    ]:
        done = lab.call(
            "branch", "warm", "--out", "run", "--duration", 90, "--set", change, expect=2 if cause else 0
        )
        assert change.partition("=")[0] + ": " in done.stderr
        assert cause is None or cause in done.stderr
        assert (lab.path / "run").exists() == (cause is None)
        shutil.rmtree(lab.path / "run", ignore_errors=True)


def spikes_before_the_pulse(lab, origin, folder, text, *options):
    (lab.path / "other.toml").write_text(text)
    log = lab.call(
        "branch", origin, "--out", folder, "--model", "other.toml", "--duration", 100, *options
    ).stderr
    return lab.call("spikes", folder, "--to", 80).stdout, [
        line for line in log.splitlines() if line.startswith("  ")
    ]


def test_a_named_stimulus_keeps_its_noise_wherever_it_stands(lab):
    background = BACKGROUND + 'name = "background"\n'
    (lab.path / "m.toml").write_text(NOISY + background)
    lab.call("run", "m.toml", "--out", "warm", "--seed", 5)
    lab.call("branch", "warm", "--out", "control", "--duration", 80)
    control = lab.call("spikes", "control").stdout
    assert control.count("\n") > 20

    moved = NOISY + PULSE + background
    new = "  stimulus.0 (poisson_generator on E) is new"
    assert spikes_before_the_pulse(lab, "warm", "moved", moved) == (control, [new])
    start = ("--set", "population.E.params.V_m=-60")
    spikes, changes = spikes_before_the_pulse(lab, "warm", "restarted", moved, *start)
    assert spikes != control and changes == ["  population.E.params.V_m: the state is set to -60", new]
    lab.call("branch", "warm", "--out", "middle", "--model", "other.toml", "--duration", 50)
    assert spikes_before_the_pulse(lab, "middle", "same", moved) == (control, [])
    gone = "  the origin's stimulus.0 (poisson_generator on E) is gone"
    assert spikes_before_the_pulse(lab, "middle", "back", NOISY + background) == (control, [gone])

    spikes, changes = spikes_before_the_pulse(
        lab, "warm", "edited", moved.replace("tau_m = 10", "tau_m = 15")
    )
    assert spikes != control
    assert changes == ["  population.E.params.tau_m: 10 -> 15", new]


def test_an_origin_that_does_not_list_its_overrides_needs_each_change_confirmed(lab):
    shutil.copytree(ROOT / "tests/data/release-0.2.1/saved", lab.path / "warm")
    shutil.copytree(lab.path / "warm/model", lab.path / "other")
    file = lab.path / "other/model.toml"
    file.write_text(file.read_text().replace("I_e = 330.0", "I_e = 0"))
    command = ("branch", "warm", "--out", "run", "--model", file, "--duration", 70, ACCEPT)
    assert "--set population.I.params.I_e=330" in lab.call(*command, expect=2).stderr
    assert "I_e: 330 -> 0" in lab.call(*command, "--set", "population.I.params.I_e=0").stderr


def test_resume_goes_on_only_with_the_same_branch(lab):
    lab.call("run", MODEL, "--out", "warm")
    lab.call("run", MODEL, "--out", "other", "--duration", 41)
    change = as_options(CHANGES["tau_minus"])
    command = ("branch", "warm", "--out", "run", "--resume")
    lab.call(*command, *change, "--duration", 45)
    assert "another model" in lab.call(*command, expect=2).stderr
    assert "no branch of other" in lab.call("branch", "other", *command[2:], *change, expect=2).stderr
    assert "no branch of warm" in lab.call("branch", "warm", "--out", "other", "--resume", expect=2).stderr
    lab.call("resume", "warm", "--duration", 60)
    lab.call(*command, *change, "--duration", 50, "--model", MODEL)
    shutil.rmtree(lab.path / "warm")
    lab.call(*command, *change, "--duration", 70, "--processes", 2)
    assert lab.report()["first_step"] == 500
    check_against_nest(lab, "run", "tau_minus")


@pytest.mark.parametrize("first_ms", [0, 30])
def test_a_branch_knows_its_origin_after_both_were_moved(lab, first_ms):
    (lab.path / "m.toml").write_text(NOISY + BACKGROUND)
    lab.call("run", "m.toml", "--out", "a/warm", "--duration", first_ms)
    lab.call("branch", "a/warm", "--out", "a/run", "--resume", "--duration", 40)
    lab.call("resume", "a/warm", "--duration", 35)
    (lab.path / "a").rename(lab.path / "b")
    lab.call("branch", "b/warm", "--out", "b/run", "--resume", "--duration", 50)
    shutil.rmtree(lab.path / "b/warm")
    (lab.path / "b").rename(lab.path / "c")
    assert "in another place" in lab.call("branch", "c/cold", "--out", "c/run", "--resume", expect=2).stderr
    lab.call("branch", "c/warm", "--out", "c/run", "--resume", "--duration", 60)
    assert lab.report("c/run")["first_step"] == 500


@pytest.mark.parametrize("first_ms", [0, 30])
def test_a_run_of_another_seed_is_not_the_origin_even_without_a_checkpoint(lab, first_ms):
    (lab.path / "m.toml").write_text(NOISY + BACKGROUND)
    lab.call("run", "m.toml", "--out", "warm", "--duration", first_ms)
    lab.call("branch", "warm", "--out", "run", "--duration", 40)
    for origin, options, status in (
        ("other", ("--seed", 2), 2),
        ("warm", ("--seed", 2, "--checkpoint-every", "never"), 2),
        ("warm", (), 0),
    ):
        shutil.rmtree(lab.path / origin, ignore_errors=True)
        lab.call("run", "m.toml", "--out", origin, "--duration", first_ms, *options)
        lab.call("branch", origin, "--out", "run", "--resume", "--duration", 50, expect=status)


@pytest.mark.parametrize("first_ms, second_ms", [(20, 10), (20, 30), (0, 10), (10, 0)])
def test_an_origin_that_was_made_anew_with_another_length_is_not_the_origin(lab, first_ms, second_ms):
    (lab.path / "m.toml").write_text(NOISY + BACKGROUND)
    for duration, status in (first_ms, 0), (second_ms, 2):
        shutil.rmtree(lab.path / "warm", ignore_errors=True)
        lab.call("run", "m.toml", "--out", "warm", "--duration", duration)
        lab.call("branch", "warm", "--out", "run", "--resume", "--duration", 50, expect=status)
