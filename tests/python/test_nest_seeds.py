"""Another seed for a script's model changes what follows each of the script's seeds."""

import subprocess

import pytest
import spikemux
from script_commands import run_text
from spikemux.program import program_path

SCRIPT = """
import nest
nest.rng_seed = 7
nest.Create("iaf_psc_exp", 5000, params={"V_m": nest.random.uniform(-70, -60)})
recorder = nest.Create("spike_recorder")
parrot = nest.Create("parrot_neuron")
nest.Connect(parrot, recorder)
nest.rng_seed = 42
sheet = nest.spatial.free(nest.random.uniform(), num_dimensions=2)
placed = nest.Create("iaf_psc_exp", 5000, positions=sheet)
placed.V_m = nest.random.uniform(-70, -60)
nest.Connect(placed, placed, {"rule": "fixed_indegree", "indegree": 20})
nest.Connect(nest.Create("multimeter", params={"record_from": ["V_m"], "stop": 1.0}), placed[:9])
nest.Connect(nest.Create("poisson_generator", params={"rate": 500.0}), parrot)
for seed in 43, 42, 43, 42:
    nest.rng_seed = seed
    nest.Simulate(50)
print(*recorder.events["times"].round(1))
"""


def drawn(model, folder, **options):
    run = spikemux.run(model, folder, progress=False, **options)
    stored = spikemux.Model.load(folder / "model/model.toml")
    return {
        "spikes": run.spikes().times_ms.round(1).tolist(),
        "potentials": run.traces(stored.document["recorder"][0]["name"])["V_m"].tolist(),
        "pairs": run.weights("static_synapse").tolist(),
        "positions": subprocess.check_output([program_path(), "positions", folder / "model/model.toml"]),
    }


@pytest.fixture
def model(tmp_path):
    run_text(SCRIPT, "--write-model", "m.toml", folder=tmp_path)
    return spikemux.Model.load(tmp_path / "m.toml")


def test_each_seed_changes_every_draw(model, tmp_path):
    own, one, other = (drawn(model, tmp_path / str(seed), seed=seed) for seed in (None, 1, 42))
    assert own["spikes"] == list(map(float, run_text(SCRIPT, folder=tmp_path).stdout.split()))
    for key in own:
        assert own[key] != one[key] != other[key] != own[key], key
    for each in own, one:  # Trials with one seed still repeat each other.
        trials = [
            [round(ms - at, 1) for ms in each["spikes"] if at + 5 < ms < at + 45] for at in (50, 100, 150)
        ]
        assert trials[0] == trials[2] != trials[1]


def test_a_seed_that_the_user_gives_to_draws_stays(model, tmp_path):
    for stimulus in model.document["stimulus"]:
        stimulus["draws"]["seed"] = 5
    one, other = (drawn(model, tmp_path / str(seed), seed=seed) for seed in (1, 2))
    assert one["spikes"] == other["spikes"] != []


FEW = """import nest
nest.rng_seed = 7
cells = nest.Create("iaf_psc_exp", 20, params={"I_e": nest.random.uniform(400, 900)})
others = nest.Create("iaf_psc_exp", 20, params={"I_e": 400 + nest.random.exponential(300)})
nest.Connect(cells, others, {"rule": "fixed_indegree", "indegree": 2}, {"weight": 0.0})
MORE
recorder = nest.Create("spike_recorder")
nest.Connect(cells + others, recorder)
nest.Simulate(50)
print(*recorder.events["times"].round(1))
"""


@pytest.mark.parametrize("more", ["", "nest.rng_seed = 8; cells.I_e = nest.random.uniform(500, 900)"])
def test_each_seed_changes_the_parameters_of_a_small_population(more, tmp_path):
    script = FEW.replace("MORE", more)
    run_text(script, "--write-model", "m.toml", folder=tmp_path)
    own, one, other = (
        spikemux.run(tmp_path / "m.toml", tmp_path / str(seed), seed=seed, progress=False).spikes()
        for seed in (None, 1, 2)
    )
    scripts = map(float, run_text(script, folder=tmp_path).stdout.split())
    assert own.times_ms.round(1).tolist() == sorted(scripts)
    for is_of_others in False, True:
        trials = {tuple(each.times_ms[(each.ids > 20) == is_of_others]) for each in (own, one, other)}
        assert len(trials) == 3


@pytest.mark.parametrize(
    "more",
    [
        "cells[:5].C_m = nest.random.uniform(200, 300)",
        "cells[0].I_e = 0.0",
        "others.I_e = cells.I_e",
        "cells.V_m = nest.random.uniform(-70, -60); cells[0].V_m = -70.0",
        "nest.Create('dc_generator', params={'amplitude': nest.random.uniform()})",
        "cells.C_m = nest.random.uniform(200, 300).GetValue()",
        "found = nest.GetConnections(cells, others); found.weight = [1.0 * each for each in found.source]",
    ],
)
def test_another_seed_is_refused_if_it_would_keep_listed_draws(more, tmp_path):
    run_text(FEW.replace("MORE", more), "--write-model", "m.toml", folder=tmp_path)
    spikemux.plan(tmp_path / "m.toml", seed=7)
    with pytest.raises(spikemux.InputError, match=r"seed 1 cannot change .* at \w+\.py:6; "):
        spikemux.run(tmp_path / "m.toml", tmp_path / "run", seed=1, progress=False)


def test_a_model_that_refuses_other_seeds_has_no_law_and_refuses_in_every_stage(tmp_path):
    stages = "".join(f"nest.Simulate(5); others.C_m = {each}\n" for each in (200.0, 210.0, 220.0))
    run_text(FEW.replace("MORE", stages + "cells[0].I_e = 0.0"), "--write-model", "m.toml", folder=tmp_path)
    files = list(tmp_path.glob("m*.toml"))
    assert len(files) == 4
    for file in files:
        assert "otherwise" not in file.read_text()
        with pytest.raises(spikemux.InputError, match="write the model with another rng_seed$"):
            spikemux.plan(file, seed=1)


@pytest.mark.parametrize(
    "rule, delay, read, is_refused",
    [
        ("pairwise_bernoulli", "1.0", "len(nest.GetConnections(cells, cells))", True),
        ("pairwise_bernoulli", "1.0", "nest.num_connections", True),
        ("all_to_all", "nest.random.uniform(0.1, 90)", "nest.max_delay", True),
        ("all_to_all", "nest.random.uniform(2, 90)", "nest.min_delay", True),
        ("all_to_all", "1.0", "nest.num_connections, nest.min_delay, nest.max_delay", False),
        ("pairwise_bernoulli", "nest.random.uniform(0.1, 90)", "", False),
    ],
)
def test_another_seed_is_refused_if_the_script_read_what_a_rule_drew(rule, delay, read, is_refused, tmp_path):
    rule = {"rule": rule} | ({} if rule == "all_to_all" else {"p": 0.1})
    script = f"""import nest
cells = nest.Create("iaf_psc_exp", 20)
nest.Connect(cells, cells, {rule}, {{"delay": {delay}}})
{read}
nest.Simulate(100)
"""
    run_text(script, "--write-model", "m.toml", folder=tmp_path)
    table = spikemux.Model.load(tmp_path / "m.toml").document.get("listed_draws", {"lines": []})
    assert [line.split(":")[1] for line in table["lines"]] == ["4"] * is_refused


def test_another_seed_is_refused_if_the_script_drew_before_a_reset(tmp_path):
    first = "import nest; nest.random.uniform().GetValue(); nest.ResetKernel(); nest.ResetKernel()"
    script = FEW.replace("import nest", first).replace("MORE", "")
    run_text(script, "--write-model", "m.toml", folder=tmp_path)
    with pytest.raises(spikemux.InputError, match=r"seed 1 cannot change .* at \w+\.py:1; "):
        spikemux.plan(tmp_path / "m.toml", seed=1)


def test_the_model_of_a_kept_run_refuses_another_seed_if_it_lists_draws(tmp_path):
    run_text(FEW.replace("MORE", ""), "--out", "kept", folder=tmp_path)
    kept = tmp_path / "kept/run-1"
    again = spikemux.run(kept / "model/model.toml", tmp_path / "again", seed=7, progress=False)
    assert spikemux.compare(kept, again.folder)
    with pytest.raises(spikemux.InputError, match=r"seed 1 cannot change .* at \w+\.py:3, \w+\.py:4; "):
        spikemux.plan(kept / "model/model.toml", seed=1)


SPATIAL = """import nest
grid = nest.spatial.grid([4, 4])
cells, drive = (nest.Create(each, positions=grid) for each in ("iaf_psc_exp", "dc_generator"))
rule = {"rule": "pairwise_bernoulli", "p": %s, "mask": {"circular": {"radius": 0.4}}, "allow_autapses": False}
nest.Connect(%s, cells, rule, {"weight": %s})
nest.Simulate(10)
"""


def planned_with_another_seed(model):
    return subprocess.run([program_path(), "plan", model, "--seed", "5"], capture_output=True, text=True)


@pytest.mark.parametrize("sources, weight", [("drive", "1.0"), ("cells", "nest.spatial.distance**-1")])
@pytest.mark.parametrize("p", [0.4, 1.0])
def test_a_seed_is_refused_if_the_script_has_listed_random_pairs_in_space(tmp_path, sources, weight, p):
    assert (
        run_text(SPATIAL % (p, sources, weight), "--write-model", "m.toml", folder=tmp_path).returncode == 0
    )
    result = planned_with_another_seed(tmp_path / "m.toml")
    assert (result.returncode, "script.py:5" in result.stderr) == ((2, True) if p < 1 else (0, False))


LATE_DRAW = """import nest
cells = nest.Create("iaf_psc_exp", 20)
nest.Simulate(10)
cells.I_e = nest.random.uniform(400.0, 600.0)
nest.Simulate(10)
"""


def test_a_seed_is_refused_if_a_kept_script_has_drawn_after_its_first_simulate(tmp_path):
    assert run_text(LATE_DRAW, "--threads", "1", "--out", "kept", folder=tmp_path).returncode == 0
    spikemux.program.call("branch", tmp_path / "kept/run-1", "--out", tmp_path / "start", "--threads=1")
    result = planned_with_another_seed(tmp_path / "start/model/model.toml")
    assert result.returncode == 2 and "script.py:4" in result.stderr, result.stderr


def test_a_script_goes_on_although_its_draws_have_other_lines(tmp_path):
    for text in (LATE_DRAW, "\n" + LATE_DRAW + "nest.Simulate(5)"):
        result = run_text(text, "--threads", "1", "--out", "kept", folder=tmp_path)
        assert result.returncode == 0, result.stderr
