"""A branch that changes one Poisson twin leaves the trains of the others alone."""

import pytest

HEAD = "simulation.duration_ms = 40\n" + "".join(
    f'[[population]]\nname = "{name}"\nsize = 9\nmodel = "parrot_neuron"\n' for name in "ABC"
)
CONSTANT = 'model = "poisson_generator"\nrate = 900'
WAVE = 'model = "sinusoidal_poisson_generator"\nrate = 900\namplitude = 500\nfrequency = 70'
STEPPED = 'model = "inhomogeneous_poisson_generator"\nrate_times = [1, 50]\nrate_values = [0, 900]'


def twin(name, delay, keys="", signal=CONSTANT):
    draws = f"draws = {{ stream = 0, first_id = {1 + 9 * 'ABC'.index(name)} }}"
    return f'[[stimulus]]\n{signal}\ntarget = "{name}"\ndelay = {delay}\n{draws}\n{keys}\n'


def write(lab, *stimuli, name="model.toml"):
    (lab.path / name).write_text(HEAD + "".join(stimuli))
    return name


def train(lab, folder, name, delay=0, after=0):
    """The neurons' places in the population, and the steps in which their spikes were sent."""
    words = lab.call("spikes", folder, "--population", name, "--format", "gdf").stdout.split()
    pairs = zip(words[::2], words[1::2], strict=True)
    sent = [((int(neuron) - 1) % 9, round(10 * (float(ms) - delay))) for neuron, ms in pairs]
    assert len(found := sorted(each for each in sent if 10 * after < each[1] < 900)) > 100
    return found


def branch(lab, origin, folder, *options, duration=100, **keys):
    return lab.call("branch", origin, "--out", folder, "--duration", duration, *options, **keys)


UNDRAWN = twin("A", 1).replace("draws = { stream = 0, first_id = 1 }", "stream = 0")
CHANGES = {
    "silenced": (twin("A", 1), twin("A", 1).replace("900", "0")),
    "delayed": (twin("A", 1), twin("A", 2)),
    "removed": (twin("A", 1), ""),
    "postponed": (twin("A", 1), twin("A", 1, "start = 60")),
    "narrowed": (twin("A", 1), twin("A", 1, "neurons = [2, 5]")),
    "widened": (twin("A", 1, "neurons = [2, 5]"), twin("A", 1)),
    "redrawn": (twin("A", 1), twin("A", 1, "stream = 2000")),
    "overtaking": (twin("A", 3, "start = 5"), twin("A", 1, "start = 5")),
    "added": ("", twin("A", 1)),
    "stepped": (twin("A", 1, signal=STEPPED), twin("A", 1, signal=STEPPED.replace("900", "0"))),
    "random": (twin("A", '"uniform(1, 3)"'), ""),
    "listed": (twin("A", [2, 1], "neurons = [7, 3]") + twin("C", 4, "start = 1"), ""),
    "undrawn": (UNDRAWN, ""),
}


@pytest.mark.parametrize(
    "change, signal", [*((each, CONSTANT) for each in CHANGES), ("random", WAVE)], ids=[*CHANGES, "wave"]
)
def test_an_untouched_twin_keeps_its_train(lab, change, signal):
    before, after = CHANGES[change]
    untouched = twin("B", 3, "start = 5", signal)
    lab.call("run", write(lab, before, untouched), "--out", "run")
    branch(lab, "run", "changed", "--model", write(lab, after, untouched), "--processes", 2)
    lab.call("resume", "run", "--duration", 100)
    lab.call("reference", "changed/model/model.toml", "--out", "anew", "--duration", 100)
    assert train(lab, "run", "B") == train(lab, "changed", "B") == train(lab, "anew", "B")


def test_a_chain_of_branches_keeps_the_trains_and_the_twins_stay_twins(lab):
    lab.call("run", write(lab, twin("A", 1), twin("B", 3)), "--out", "run")
    for duration in 45, 50:
        branch(lab, "run", "first", "--set", "stimulus.0.delay=2", "--resume", duration=duration)
    branch(lab, "run", "first", "--set", "stimulus.0.delay=2.5", "--resume", expect=2)
    done = branch(lab, "first", "copied", "--model", "first/model/model.toml", duration=55)
    assert "the same model" in done.stderr
    file = write(lab, twin("A", 1), twin("B", 4), twin("C", 0.5))
    branch(lab, "copied", "last", "--model", file, "--set", "stimulus.0.delay=2")
    lab.call("resume", "run", "--duration", 100)
    for name, delay in ("A", 2), ("B", 4), ("C", 0.5):
        assert train(lab, "last", name, delay, after=60) == train(lab, "run", "B", 3, after=60)


@pytest.mark.parametrize("delays", [{"A": 1}, {"A": 1, "B": 1}, {"A": 1, "B": 3}], ids=range(3))
def test_arrivals_stay_if_all_delays_grow_alike(lab, delays):
    lab.call("run", write(lab, *(twin(*each) for each in delays.items())), "--out", "run")
    branch(lab, "run", "later", "--model", write(lab, *(twin(name, ms + 1) for name, ms in delays.items())))
    lab.call("resume", "run", "--duration", 100)
    assert lab.report("later")["record_digest"] == lab.report()["record_digest"]


def test_a_branch_refuses_a_first_twin_that_is_not_its_origins(lab):
    lab.call("run", write(lab, twin("A", 1), twin("B", 3)), "--out", "run")
    branch(lab, "run", "first", "--set", "stimulus.0.delay=2")
    refusal = branch(lab, "first", "second", "--set", "first_twin.0.delay=2", expect=2).stderr
    assert "gets its first twins from its origin" in refusal


@pytest.mark.parametrize(
    "origin, file", [("run", "model.toml"), ("first", "model.toml"), ("first", "first/model/model.toml")]
)
def test_a_first_twin_follows_its_renamed_population(lab, origin, file):
    lab.call("run", write(lab, twin("A", 1), twin("B", 3)), "--out", "run")
    branch(lab, "run", "first", "--model", write(lab, twin("A", 2), twin("B", 3)), duration=50)
    text = (lab.path / file).read_text().replace("'A'", '"A"')
    (lab.path / "renamed.toml").write_text(text.replace('"A"', '"X"'))
    for duration in 55, 60:
        branch(lab, origin, "renamed", "--model", "renamed.toml", "--resume", duration=duration)
    branch(lab, "renamed", "last")
    lab.call("resume", "run", "--duration", 100)
    assert train(lab, "last", "B") == train(lab, "run", "B")
    assert train(lab, "last", "X", 2, after=60) == train(lab, "run", "B", 3, after=60)
