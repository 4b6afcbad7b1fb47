"""`draws`, which names random numbers apart from the section that uses them."""

import shutil

import pytest
from earlier import DATA

TWINS = """
[simulation]
duration_ms = 40
seed = {seed}
[[population]]
name = "A"
size = 37
model = "{model}"
[[population]]
name = "B"
size = 37
model = "{model}"
"""


def write(lab, text, model="iaf_psc_delta", seed=1, name="model.toml"):
    (lab.path / name).write_text(TWINS.format(model=model, seed=seed) + text)
    return name


def rows(lab, *command):
    lines = lab.call(*command).stdout.replace(",", " ").splitlines()
    return [tuple(map(float, line.split())) for line in lines if line[0].isdigit()]


def projection(name, first_id, rule, keys="", weight_keys=""):
    return f"""[[projection]]
source = "{name}"
target = "{name}"
{rule}
weight = {{ distribution = "normal", mean = 0, std = 1, min = 0 {weight_keys} }}
draws = {{ stream = 5, first_id = {first_id} {keys} }}
"""


def twin_weights(lab, folder, model):
    lab.call("run", model, "--out", folder, "--duration", 0)
    found = rows(lab, "weights", folder, "--synapse-type", "static_synapse")
    second = [(source - 37, target - 37, *rest) for source, target, *rest in found if source > 37]
    return [row for row in found if row[0] <= 37], second


@pytest.mark.parametrize(
    "rule",
    [
        'rule = "fixed_indegree"\nindegree = 5',
        'rule = "fixed_total_number"\nN = 200',
        'rule = "pairwise_bernoulli"\np = 0.2',
    ],
)
def test_projections_with_the_same_draws_are_twins(lab, rule):
    first, second = twin_weights(lab, "run", write(lab, projection("A", 1, rule) + projection("B", 38, rule)))
    assert first == second
    assert len(set(first)) > 150


def test_a_seed_of_its_own_stands_in_for_the_runs(lab):
    rule = 'rule = "fixed_indegree"\nindegree = 5'
    text = projection("A", 1, rule) + projection("B", 38, rule, ", seed = 2")
    under_1, own_2 = twin_weights(lab, "one", write(lab, text))
    assert twin_weights(lab, "two", write(lab, text, seed=2)) == (own_2, own_2) != (under_1, own_2)


def test_a_distributions_own_draws_leave_the_wiring_alone(lab):
    rule = 'rule = "fixed_indegree"\nindegree = 5'
    text = projection("A", 1, rule) + projection("B", 38, rule, weight_keys=", draws = { stream = 5 }")
    first, second = twin_weights(lab, "run", write(lab, text))
    assert [row[:2] for row in first] == [row[:2] for row in second]
    assert all(one[2] != other[2] >= 0 for one, other in zip(first, second, strict=True))


@pytest.mark.parametrize("later_ms", [10, 10.1, 10.2, 10.3])
@pytest.mark.parametrize(
    "signal",
    ['"poisson_generator"\nrate = 3000', '"noise_generator"\nstd = 500\ndt = 0.3'],
    ids=["spikes", "noise"],
)
def test_a_stimulus_repeats_anothers_noise_at_a_later_time(lab, signal, later_ms):
    text = ""
    for name, first_id, start in (("A", 1, 1), ("B", 38, 1 + later_ms)):
        window = f'target = "{name}"\nstart = {start}\nstop = {start + 20}\n'
        text += f"[[stimulus]]\nmodel = {signal}\n{window}weight = 0.25\n"
        text += f"draws = {{ stream = 0, first_id = {first_id}, start = {start} }}\n"
        text += f'[[recorder]]\nname = "{name}"\nmodel = "multimeter"\n{window}'
        text += 'record_from = ["V_m"]\ninterval = 0.1\n'
    model = write(lab, text)
    lab.call("run", model, "--out", "run", "--processes", 2, "--threads", 2)
    lab.call("reference", model, "--out", "reference")
    lab.call("compare", "run", "reference")
    first, second = ([row[2] for row in rows(lab, "traces", "run", "--recorder", name)] for name in "AB")
    assert first == second
    assert len(set(first)) > 1000


def test_noise_that_begins_later_in_each_trial_is_repeated_too(lab):
    text = ""
    for name, first_id, trial in (("A", 1, 0), ("B", 38, 20)):
        text += f'[[stimulus]]\nmodel = "noise_generator"\nstd = 100\ndt = 5\ntarget = "{name}"\n'
        text += f"start = {trial + 3}\ndraws = {{ stream = 0, first_id = {first_id}, start = {trial} }}\n"
        text += f'[[recorder]]\nname = "{name}"\nmodel = "multimeter"\ntarget = "{name}"\n'
        text += f'record_from = ["V_m"]\nstart = {trial + 4}\nstop = {trial + 5}\n'
    lab.call("run", write(lab, text), "--out", "run")
    first, second = ([row[2] for row in rows(lab, "traces", "run", "--recorder", name)] for name in "AB")
    assert first == second
    assert len(set(first)) == 37


def test_noise_from_time_0_is_repeated_too(lab):
    text = ""
    for name, first_id, start in (("A", 1, 0), ("B", 38, 20)):
        text += f'[[stimulus]]\nmodel = "noise_generator"\nstd = 100\ndt = 5\ntarget = "{name}"\n'
        text += f"start = {start}\n"
        text += f"draws = {{ stream = 0, first_id = {first_id}, start = {start} }}\n"
        text += (
            f'[[recorder]]\nname = "{name}"\nmodel = "multimeter"\ntarget = "{name}"\nrecord_from = ["V_m"]\n'
        )
        # Both have then had their first current for nine steps.
        text += f"interval = 0.1\nstart = {max(start, 0.1) + 0.9}\nstop = {max(start, 0.1) + 1}\n"
    lab.call("run", write(lab, text), "--out", "run")
    first, second = ([row[2] for row in rows(lab, "traces", "run", "--recorder", name)] for name in "AB")
    assert first == second
    assert len(set(first)) == 37


POISSON_SIGNALS = {
    "constant": '"poisson_generator"\nrate = 900',
    "stepped": '"inhomogeneous_poisson_generator"\nrate_times = [0.1, 9.3]\nrate_values = [500, 1500]',
    "sinusoidal": '"sinusoidal_poisson_generator"\nrate = 900\namplitude = 500\nfrequency = 70',
}
RISING = list(range(1, 38))


@pytest.mark.parametrize("delays", [(10, 33), (31, 1), (10, RISING), (RISING, RISING[::-1])], ids=range(4))
@pytest.mark.parametrize("signal", POISSON_SIGNALS)
def test_a_poisson_twin_arrives_after_its_own_delay(lab, signal, delays):
    text, delay_of = "", {}
    for name, first_id, steps in zip("AB", (1, 38), delays, strict=True):
        is_list = isinstance(steps, list)
        delay_of |= dict(enumerate(steps if is_list else [steps] * 37, first_id))
        text += f'[[stimulus]]\nmodel = {POISSON_SIGNALS[signal]}\ntarget = "{name}"\nstop = 30\n'
        text += f"delay = {[each / 10 for each in steps] if is_list else steps / 10}\n"
        text += f"draws = {{ stream = 1000, first_id = {first_id}, start = 0.5 }}\n"
    model = write(lab, text, "parrot_neuron")
    lab.call("run", model, "--out", "run", "--processes", 2, "--threads", 2)
    lab.call("reference", model, "--out", "reference")
    lab.call("compare", "run", "reference")
    sent = [[], []]
    for neuron, ms in rows(lab, "spikes", "run", "--format", "gdf"):
        sent[neuron > 37].append(((neuron - 1) % 37, round(ms * 10) - delay_of[neuron]))
    assert sorted(sent[0]) == sorted(sent[1])
    assert len(sent[0]) > 700


def test_frozen_noise_copies_no_stimulus_that_has_not_asked_for_it(lab):
    stimulus = '[[stimulus]]\nmodel = "poisson_generator"\nrate = 100\ntarget = "A"\n'
    text = stimulus + "draws = { stream = 1 }\n" + stimulus
    for command in ["plan"], ["run", "--out", "run"]:
        refusal = lab.call(*command, write(lab, text), expect=2).stderr
        assert "model.toml:13: these draws have stream 1" in refusal
        assert "stimulus at model.toml:18" in refusal
    lab.call("plan", write(lab, text + "stream = 1\n"))


def write_populations(lab, streams):
    """In the order of `streams`, in which None leaves the key out."""
    text = "simulation.duration_ms = 30\n"
    for name, stream in streams.items():
        text += f'[[population]]\nname = "{name}"\nsize = {3 * "_ABCD".index(name)}\nmodel = "iaf_psc_exp"\n'
        text += 'params.I_e = "uniform(500, 900)"\n'
        text += 'params.V_m = { distribution = "normal", mean = -65, std = 2 }\n'
        text += "" if stream is None else f"stream = {stream}\n"
    (lab.path / "m.toml").write_text(text)
    return "m.toml"


@pytest.mark.parametrize(
    "streams",
    [
        {"C": 2, "B": None, "A": 0},
        {"A": None, "C": 2, "B": 1},
        {"D": 1000, "A": 0, "B": 1, "C": 2},
        {"B": 1, "A": 0},
    ],
)
def test_a_moved_population_keeps_its_values_with_its_old_position_as_its_stream(lab, streams):
    lab.call("run", write_populations(lab, dict.fromkeys("ABC")), "--out", "before")
    lab.call("run", write_populations(lab, streams), "--out", "run", "--processes", 2)
    lab.check(model="m.toml")
    for name in streams.keys() - {"D"}:
        before, after = (
            lab.call("spikes", each, "--population", name).stdout.split()[1::2] for each in ("before", "run")
        )
        assert before == after != []


def test_an_old_position_behind_a_removed_population_is_refused(lab):
    refusal = lab.call("plan", write_populations(lab, {"B": 1}), expect=2).stderr
    assert "depend on the size of the population that had position 0" in refusal
    assert "put 'B' back behind" in refusal


@pytest.mark.parametrize(
    ("streams", "advice"),
    [
        ({"C": 2}, "redrawn_populations"),  # after two removals
        ({"A": None, "B": 1}, "remove this key"),  # against a resizing of A
        ({"C": 1001, "B": 1, "A": 1000}, "remove this key"),
    ],
)
def test_a_stream_that_cannot_keep_a_populations_values_is_refused(lab, streams, advice):
    model = write_populations(lab, streams)
    for command in ["plan"], ["run", "--out", "run"], ["reference", "--out", "reference"]:
        refusal = lab.call(*command, model, expect=2).stderr
        assert all(words in refusal for words in ("cannot keep the random parameters", "by-name", advice))
    lab.call("plan", model, "--set", 'simulation.quirks=["redrawn_populations"]')


def test_a_population_that_draws_by_name_keeps_its_values_when_earlier_ones_are_removed(lab):
    records = []
    for names in "ABC", "C":
        model = write_populations(lab, dict.fromkeys(names))
        lab.call("run", model, "--out", names, "--set", "simulation.draws=by-name")
        records.append(lab.call("spikes", names, "--population", "C").stdout.split()[1::2])
    assert records[0] == records[1] != []


def poisson_twin(name, delay, start=0):
    return f"""[[stimulus]]
model = "poisson_generator"
rate = 900
target = "{name}"
delay = {delay}
start = {start}
draws = {{ stream = 1000, first_id = {1 if name == "A" else 38} }}
"""


def spikes_of_a(lab, folder, text):
    lab.call("run", write(lab, text, "parrot_neuron"), "--out", folder)
    return [row for row in rows(lab, "spikes", folder, "--format", "gdf") if row[0] <= 37]


def test_a_twins_spikes_depend_neither_on_the_order_nor_on_later_twins(lab):
    first, second, later = poisson_twin("A", 2), poisson_twin("B", 1), poisson_twin("B", 1, start=20)
    assert spikes_of_a(lab, "one", first + second) == spikes_of_a(lab, "swapped", second + first) != []
    assert spikes_of_a(lab, "alone", first) == spikes_of_a(lab, "joined", later + first)


@pytest.mark.parametrize("model", ["poisson_generator", "sinusoidal_poisson_generator"])
@pytest.mark.parametrize("delays", ['"uniform(1, 3)"', [1 + each % 7 / 10 for each in range(37)]])
def test_a_later_twin_may_join_one_with_a_delay_for_each_target(lab, model, delays):
    first, later = (
        each.replace("poisson_generator", model)
        for each in (poisson_twin("A", delays), poisson_twin("B", 1, start=5))
    )
    assert spikes_of_a(lab, "alone", first) == spikes_of_a(lab, "run", first + later)
    lab.check(model="model.toml")
    trains = {neuron: [] for neuron in range(1, 75)}
    for neuron, ms in rows(lab, "spikes", "run", "--format", "gdf"):
        trains[neuron].append(round(ms * 10))
    window = range(70, lab.report()["last_step"] - 20)
    for neuron in range(1, 38):
        sent = [step for step in trains[neuron + 37] if step in window]
        assert len(sent) > 5
        assert sent in ([step - lag for step in trains[neuron] if step - lag in window] for lag in range(21))


@pytest.mark.parametrize(
    "late",
    [
        'model = "poisson_generator"\nrate = 900\nstart = 900',
        'model = "inhomogeneous_poisson_generator"\nrate_times = [900]\nrate_values = [900]',
    ],
)
def test_a_late_twin_changes_no_earlier_spike(lab, late):
    section = '[[stimulus]]\ntarget = "A"\ndraws.stream = 1000\n'
    early = "".join(
        f'{section}model = "poisson_generator"\nrate = 900\ndelay = {delay}\nneurons = {[*neurons]}\n'
        for delay, neurons in ((2, range(1, 20)), (3, range(20, 38)))
    )
    joined = f"{early}{section}delay = 1\n{late}\n"
    assert spikes_of_a(lab, "alone", early) == spikes_of_a(lab, "run", joined) != []
    lab.call("resume", "run", "--duration", 950, "--processes", 2)
    lab.check(model="model.toml")


def frozen_noise(name, stream):
    keys = f'name = "{name}"\nmodel = "poisson_generator"\ntarget = "A"\nrate = 500'
    return f"[[stimulus]]\n{keys}\ndraws.stream = {stream}\n"


@pytest.mark.parametrize("stream", [0, 1, 1000])
@pytest.mark.parametrize("kind", ["stimulus", "projection"])
def test_a_stream_that_draws_would_overrule_is_refused(lab, kind, stream):
    model = write(lab, frozen_noise("a", 7) + projection("A", 1, 'rule = "pairwise_bernoulli"\np = 0.1'))
    run = ("run", model, "--out", "run", "--set", f"{kind}.0.stream={stream}")
    assert f"set draws.stream to {stream}" in lab.call(*run, expect=2).stderr
    lab.call(*run, "--set", f"{kind}.0.draws.stream={stream}")


OWN_DRAWS = '{ expression = "uniform(1, 2)", draws.stream = 7 }'


@pytest.mark.parametrize(
    "section",
    [
        '[[population]]\nname = "C"\nsize = 2\nmodel = "iaf_psc_exp"\nparams.I_e = VALUE',
        '[[projection]]\nsource = "A"\ntarget = "B"\nrule = "all_to_all"\nweight = VALUE',
        '[[stimulus]]\nmodel = "dc_generator"\ntarget = "A"\nweight = VALUE',
    ],
    ids=["population", "projection", "stimulus"],
)
def test_a_stream_that_the_draws_of_all_values_overrule_is_refused(lab, section):
    section += "\nstream = 1000\n"
    refusal = lab.call("plan", write(lab, section.replace("VALUE", OWN_DRAWS)), expect=2).stderr
    assert "stream 1000 would have no effect, since each random value" in refusal
    lab.call("plan", write(lab, section.replace("VALUE", '"uniform(1, 2)"')))


def test_a_section_with_draws_leaves_its_position_to_another(lab):
    lab.call("plan", write(lab, frozen_noise("a", 7) + frozen_noise("b", 0).replace("draws.", "")))


def test_a_stored_run_with_refused_streams_goes_on(lab):
    shutil.copytree(DATA / "vain-streams-0.8.2", lab.path / "run")
    model = "run/model/model.toml"
    lab.call("plan", model, expect=2)
    lab.call("branch", "run", "--out", "branch", "--duration", 40)
    lab.call("resume", "run", "--duration", 40)
    quirks = 'simulation.quirks=["redrawn_populations", "ignored_streams"]'
    lab.call("reference", model, "--out", "reference", "--duration", 40, "--set", quirks)
    for folder in "run", "branch":
        lab.call("compare", folder, "reference")


@pytest.mark.parametrize("written", ["", "stream = 20\n"])
def test_a_branch_may_remove_many_stimuli_before_one_with_draws(lab, written):
    last = frozen_noise("d", 20) + written
    others = "".join(frozen_noise(n, n).replace('"A"', '"B"') for n in (10, 11, 12))
    lab.call("run", write(lab, others + last, "parrot_neuron"), "--out", "run", "--duration", 10)
    done = lab.call(
        "branch", "run", "--out", "branch", "--model", write(lab, last, "parrot_neuron"), "--duration", 40
    )
    assert "stream" not in done.stderr
    lab.call("plan", "branch/model/model.toml")
    lab.call("resume", "run", "--duration", 40)
    own, other = (rows(lab, "spikes", each, "--population", "A") for each in ("run", "branch"))
    assert own == other != []


@pytest.mark.parametrize("draws", ["by-position", "by-name"])
def test_a_branch_retires_a_written_stream_that_it_only_keeps(lab, draws):
    way = ("--set", f"simulation.draws={draws}")
    lab.call("run", write(lab, frozen_noise("a", 7), "parrot_neuron"), "--out", "run", "--duration", 10, *way)
    lab.call("branch", "run", "--out", "trial", "--duration", 20, "--set", "stimulus.a.stream=2000")
    text = (lab.path / "trial/model/model.toml").read_text()
    (lab.path / "edited.toml").write_text(text.replace("draws]\nstream = 2000", "draws]\nstream = 3000"))
    lab.call("branch", "trial", "--out", "file", "--duration", 40, "--model", "edited.toml")
    lab.call("branch", "trial", "--out", "set", "--duration", 40, "--set", "stimulus.a.draws.stream=3000")
    assert "stream = 2000" not in (lab.path / "file/model/model.toml").read_text()
    lab.call("plan", "file/model/model.toml")
    assert rows(lab, "spikes", "file") == rows(lab, "spikes", "set") != []


def test_a_passed_low_stream_beside_draws_survives_the_removal_of_stimuli(lab):
    last = frozen_noise("d", 20) + "stream = 3\n"
    others = "".join(frozen_noise(n, n).replace('"A"', '"B"') for n in (10, 11, 12))
    models = [lab.path / name for name in ("all.toml", "last.toml")]
    for model, text in zip(models, (others + last, last), strict=True):
        whole = (lab.path / write(lab, text, "parrot_neuron")).read_text()
        model.write_text("passed_streams = [3]\n" + whole)
    lab.call("run", models[0], "--out", "run", "--duration", 10)
    done = lab.call("branch", "run", "--out", "branch", "--model", models[1], "--duration", 40)
    assert "stream = 3" not in (lab.path / "branch/model/model.toml").read_text()
    assert "stream" not in done.stderr
    lab.call("resume", "run", "--duration", 40)
    own, other = (rows(lab, "spikes", each, "--population", "A") for each in ("run", "branch"))
    assert own == other != []


def test_a_silenced_later_twin_stays_behind_the_first(lab):
    later = poisson_twin("B", 1).replace("poisson", "inhomogeneous_poisson")
    first, silent = poisson_twin("A", 3), later.replace("rate = 900", "rate_times = [20]\nrate_values = [0]")
    assert spikes_of_a(lab, "alone", first) == spikes_of_a(lab, "run", first + silent)


def test_the_model_of_a_branch_with_a_new_stream_takes_other_draws(lab):
    lab.call("run", write(lab, poisson_twin("A", 1), "parrot_neuron"), "--out", "run")
    lab.call("branch", "run", "--out", "trial", "--set", "stimulus.0.stream=2000")
    lab.call("branch", "trial", "--out", "again", "--set", "stimulus.0.stream=2000")
    stored, other = "again/model/model.toml", ("--set", "stimulus.0.draws.stream=3000")
    text = (lab.path / stored).read_text()
    (lab.path / "edited.toml").write_text(text.replace("stream = 2000 }", "stream = 3000 }"))
    for folder, model in enumerate([("model.toml", *other), (stored, *other), ("edited.toml",)]):
        lab.call("run", *model, "--out", folder)
    assert lab.report("0")["record_digest"] != lab.report()["record_digest"]
    assert len({lab.report(folder)["record_digest"] for folder in "012"}) == 1
    assert "no effect" in lab.call("plan", stored, "--set", "stimulus.0.stream=3000", expect=2).stderr


@pytest.mark.parametrize("change", ["rate=0", "delay=2"])
def test_a_branch_that_sets_the_first_twin_keeps_the_others_train(lab, change):
    lab.call("run", write(lab, poisson_twin("A", 1) + poisson_twin("B", 3), "parrot_neuron"), "--out", "run")
    for folder, options in ("plain", ()), ("changed", ("--set", f"stimulus.0.{change}")):
        lab.call("branch", "run", "--out", folder, "--duration", 100, *options)
    plain, changed = (lab.call("spikes", each, "--population", "B").stdout for each in ("plain", "changed"))
    assert plain == changed != ""
