"""Scripts that define models in NESTML."""

import json
from pathlib import Path

import pytest
import spikemux
from script_commands import python, run_text

DATA = Path(__file__).parents[1] / "data" / "nestml"
IMPORTS = "import nest\nfrom pynestml.frontend.pynestml_frontend import generate_nest_target\n"
PAIR = {"neuron": "alpha_neuron", "synapse": "pair_synapse", "post_ports": ["target"]}
FILES = [str(DATA / "alpha.nestml"), str(DATA / "pair.nestml")]


@pytest.fixture(autouse=True)
def own_modules(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path))


def test_a_script_gives_what_it_gives_with_nestml(tmp_path):
    result = python("-m", "spikemux.nest", "--processes", "2", DATA / "script.py", folder=tmp_path)
    assert (result.returncode, result.stderr) == (0, "")
    expected = (DATA / "script.txt").read_text().splitlines()
    for own, theirs in zip(result.stdout.splitlines(), expected, strict=True):
        own, theirs = own.split(), theirs.split()
        if "__with_" in theirs[1]:
            assert own == theirs
        else:
            assert list(map(float, own[2:])) == pytest.approx(list(map(float, theirs[2:])), 1e-5), own[1]


def test_a_later_script_finds_the_module(tmp_path):
    options = {"neuron_synapse_pairs": [PAIR], "weight_variable": {"pair_synapse": "w"}}
    first = run_text(IMPORTS + f"generate_nest_target({FILES}, codegen_opts={options})", folder=tmp_path)
    assert (first.returncode, first.stderr) == (0, "")
    text = """import nest
nest.Install("nestmlmodule")
nest.resolution = 0.25
cells = nest.Create("alpha_neuron__with_pair_synapse", 3, {"I_e": 500.0})
nest.Connect(cells, cells, syn_spec={"synapse_model": "pair_synapse__with_alpha_neuron", "w": 50.0})
nest.Simulate(100)
cells[0].I_e = 0.0
nest.Simulate(100)
print(cells[0].V_m < -60, 50.0 in nest.GetConnections().w)
"""
    second = run_text(text, folder=tmp_path)
    assert (second.stdout, second.stderr) == ("True False\n", "")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({}, "only with ['target'] as its post_ports"),
        (
            {"neuron_synapse_pairs": [PAIR], "weight_variable": {"pair_synapse": "before"}},
            "'w' as its weight",
        ),
        (
            {"neuron_synapse_pairs": [PAIR], "delay_variable": {"pair_synapse": "tau_plus"}},
            "no equation reads",
        ),
        (
            {"neuron_synapse_pairs": [PAIR], "strictly_synaptic_vars": {"pair_synapse": ["before", "after"]}},
            "after of pair_synapse is a trace of the target",
        ),
        ({"numeric_solver": "forward-Euler"}, "option numeric_solver = 'forward-Euler' is not supported"),
    ],
)
def test_an_option_that_would_change_the_result_is_refused(tmp_path, options, message):
    result = run_text(IMPORTS + f"generate_nest_target({FILES}, codegen_opts={options})", folder=tmp_path)
    assert result.returncode == 2 and message in result.stderr


def test_a_refusal_names_the_users_file(tmp_path):
    (tmp_path / "own.nestml").write_text("model m:\n  state:\n    x[3] real = 0\n")
    result = run_text(IMPORTS + "generate_nest_target('own.nestml')", folder=tmp_path)
    assert result.returncode == 2 and " own.nestml:3:6: vectors" in result.stderr


def test_the_neurons_that_the_program_holds_as_texts_are_those_of_nest(tmp_path):
    result = python("-m", "spikemux.nest", DATA / "library.py", folder=tmp_path)
    assert (result.returncode, result.stderr) == (0, "")
    cases = [json.loads(line) for line in (DATA / "library.jsonl").read_text().splitlines()]
    files = (DATA.parents[2] / "models" / "nestml").iterdir()
    assert {each["model"] for each in cases} == {each.stem for each in files}
    for found, expected in zip(map(json.loads, result.stdout.splitlines()), cases, strict=True):
        model = expected.pop("model")
        assert found["spikes"] == expected.pop("spikes"), model
        for name, values in expected.items():  # NEST resets w at the end of a substep of its own.
            assert found[name] == pytest.approx(values, abs=0.2 if name == "w" else 0.01), (model, name)


def test_a_refractory_time_off_the_grid_is_rounded_as_in_nest(tmp_path):
    """To microseconds, and then up to steps."""
    expected = {  # NEST 3.11's sums of the steps of each neuron's first three spikes.
        "hh_psc_alpha": [392, 392, 392, 392, 259, 81],
        "iaf_cond_beta": [150, 153, 153, 153, 462, 93],
        "mat2_psc_exp": [117, 120, 120, 120, 429, 101],
        "amat2_psc_exp": [108, 111, 111, 111, 420, 65],
        "aeif_psc_exp": [249, 252, 252, 252, 561, 192],
        "aeif_psc_alpha": [249, 252, 252, 252, 561, 192],
        "gif_psc_exp": [141, 144, 144, 144, 453, 84],
        "gif_cond_exp": [141, 144, 144, 144, 453, 84],
        "gif_psc_exp_multisynapse": [141, 144, 144, 144, 453, 84],
        "glif_cond": [129, 132, 132, 132, 441, 72],
    }
    text = f"""import nest
for model in {list(expected)}:
    nest.ResetKernel()
    params = {{"t_ref": [2.0004, 2.0006, 2.04, 2.06, 12.34, 0.03]}}
    cells = nest.Create(model, 6, params | ({{"Delta_V": 1e-9}} if "gif" in model else {{}}))
    spikes = nest.Create("spike_recorder")
    nest.Connect(nest.Create("dc_generator", params={{"amplitude": 3000.0}}), cells)
    nest.Connect(cells, spikes)
    nest.Simulate(40)
    times, senders = spikes.events["times"], spikes.events["senders"]
    print([round(10 * times[senders == each][:3].sum()) for each in range(1, 7)])
"""
    result = run_text(text, folder=tmp_path)
    assert (result.returncode, result.stderr) == (0, "")
    assert dict(zip(expected, map(json.loads, result.stdout.splitlines()), strict=True)) == expected


def test_their_lists_and_chances_are_as_in_nest(tmp_path):
    text = """import nest
params = {"I_e": 150.0, "Delta_V": 2.0, "lambda_0": 20.0, "q_sfa": [3.0], "tau_sfa": [50.0]}
cells, spikes = nest.Create("gif_psc_exp", 1000, params), nest.Create("spike_recorder")
nest.Connect(cells, spikes)
nest.Simulate(2000)
print(spikes.n_events)
cells[0].set(q_sfa=[3.0, 1e4], tau_sfa=[50.0, 1e4])
spikes.n_events = 0
nest.Simulate(500)
print(*((spikes.events["senders"] == 1).sum(), len(cells[0].q_sfa), len(cells[1].q_sfa), len(cells[1].q_stc)))
cells[1].tau_sfa = []
nest.Simulate(1)
"""
    result = run_text(text, folder=tmp_path)
    spikes, others = result.stdout.splitlines()
    assert int(spikes) == pytest.approx(24_901, rel=0.01)  # NEST 3.11's.
    assert others == "1 2 1 0"
    assert "q_sfa and tau_sfa must have the same length" in result.stderr


def test_an_entry_that_leaves_a_list_leaves_no_adaptation_behind(tmp_path):
    text = """import nest
lists = {"q_stc": [60.0, 9.0], "tau_stc": [8.0, 40.0], "q_sfa": [6.0], "tau_sfa": [25.0]}
for model in ("gif_psc_exp", "gif_psc_exp_multisynapse", "gif_cond_exp"):
    nest.ResetKernel()
    cell = nest.Create(model, params={"I_e": 400.0, **lists})
    meter = nest.Create("multimeter", params={"interval": 0.1, "record_from": ["I_stc", "E_sfa"]})
    nest.Connect(meter, cell)
    nest.Simulate(50)
    cell.set(lambda_0=0.0, **dict.fromkeys(lists, []))
    nest.Simulate(5)
    cell.set(lists)
    nest.Simulate(5)
    current, threshold = (list(map(float, meter.events[key])) for key in ("I_stc", "E_sfa"))
    print(set(current[500:]), set(threshold[500:]), current[499] > 0)
"""
    result = run_text(text, folder=tmp_path)
    assert (result.stdout, result.stderr) == ("{0.0} {-35.0} True\n" * 3, "")  # As in NEST 3.11.


@pytest.mark.parametrize("model", ["aeif_psc_exp", "aeif_psc_alpha"])
def test_a_second_spike_within_a_step_is_not_dropped_silently(tmp_path, model):
    text = f"""import nest
for resolution in (0.1, 1.0):
    nest.ResetKernel()
    nest.resolution = resolution
    spikes = nest.Create("spike_recorder")
    nest.Connect(nest.Create("{model}", params={{"I_e": 3000.0, "V_reset": -46.0, "b": 0.0}}), spikes)
    nest.Simulate(20)
    print(spikes.n_events)
"""
    result = run_text(text, folder=tmp_path)
    assert result.stdout == "41\n"  # NEST 3.11's, at both resolutions.
    assert result.returncode == 2 and "changes too fast" in result.stderr


def test_random_neurons_follow_the_last_seed(tmp_path):
    text = """import nest
def trial(first, *later):
    nest.ResetKernel()
    nest.rng_seed = first
    params = {"Delta_V": 1e9, "lambda_0": 100.0, "t_ref": 0.0}  # Chance alone makes them fire.
    cells, spikes = nest.Create("gif_psc_exp", 3, params), nest.Create("spike_recorder")
    nest.Connect(cells, cells, {"rule": "fixed_indegree", "indegree": 1}, {"weight": 0.0})
    nest.Connect(cells, spikes)
    for seed in later:
        if seed:
            nest.rng_seed = seed
        spikes.n_events, start = 0, nest.biological_time
        nest.Simulate(100)
        yield sorted(zip(spikes.events["senders"], (spikes.events["times"] - start).round(1)))
unseeded, one, two, one_again, _, going_on = trial(7, None, 1, 2, 1, 7, None)
(built_before,) = trial(7, 2)
(other_first,) = trial(8, 2)
(only,) = trial(2, None)
print(one == one_again, built_before == two == other_first == only)
print(len({str(each) for each in (unseeded, one, two, going_on)}))
"""
    result = run_text(text, folder=tmp_path)
    assert (result.stdout, result.stderr) == ("True True\n4\n", "")  # As in NEST 3.11.


def test_a_written_model_names_them_and_learns_onto_them(tmp_path):
    (tmp_path / "script.py").write_text("""import nest
cells = nest.Create("mat2_psc_exp", 3, {"I_e": 500.0})
nest.Connect(cells, cells, syn_spec={"synapse_model": "stdp_synapse"})
nest.Simulate(20)
cells.I_e = 600.0
nest.Simulate(20)
""")
    result = python("-m", "spikemux.nest", "--write-model", "model.toml", "script.py", folder=tmp_path)
    assert result.returncode == 0, result.stderr
    assert '{ file = "mat2_psc_exp" }' in (tmp_path / "model.toml").read_text()


def test_a_rule_takes_new_parameters_and_each_synapse_its_own_first_state(tmp_path):
    options = {"neuron_synapse_pairs": [PAIR], "weight_variable": {"pair_synapse": "w", "pools_synapse": "w"}}
    text = f"""generate_nest_target({[*FILES, str(DATA / "pools.nestml")]}, codegen_opts={options})
import numpy as np
nest.Install("nestmlmodule")
cells = nest.Create("alpha_neuron__with_pair_synapse", 3, {{"I_e": [500.0, 600.0, 700.0]}})
for model in ("pair_synapse__with_alpha_neuron", "stdp_synapse"):
    nest.Connect(cells, cells, syn_spec={{"synapse_model": model, "weight": 50.0}})
parrot, targets, pools = nest.Create("parrot_neuron"), nest.Create("iaf_psc_exp", 99), np.linspace(0, 1, 99)
nest.Connect(nest.Create("spike_generator", params={{"spike_times": [8.0]}}), parrot)
nest.Connect(parrot, targets, syn_spec={{"synapse_model": "pools_synapse", "pool": pools[:, None]}})
nest.Simulate(100)
nest.GetConnections(cells, cells).set({{"lambda": 0.2, "alpha": 2.0}})
nest.Simulate(100)
np.testing.assert_allclose(*np.split(np.array(nest.GetConnections(cells, cells).weight), 2), 1e-9)
share = 0.3 + 0.7 * 0.1 * np.exp(-9 / 40)
left = (1 + (pools - 1) * np.exp(-9 / 90)) * (1 - share)
np.testing.assert_allclose(nest.GetConnections(parrot).pool, left)
np.testing.assert_allclose(nest.GetConnections(parrot).last, 9.0)
nest.GetConnections(cells[0], cells).set({{"lambda": 0.0}})
"""
    result = run_text(IMPORTS + text, folder=tmp_path)
    assert result.returncode == 2 and "a new lambda for only some connections" in result.stderr, result.stderr


def test_one_neuron_of_several_loses_the_entries_that_leave_its_lists(tmp_path):
    text = """import nest
lists = {"q_stc": [60.0], "tau_stc": [80.0], "q_sfa": [6.0], "tau_sfa": [500.0]}
for model in ("gif_psc_exp", "gif_psc_exp_multisynapse", "gif_cond_exp"):
    nest.ResetKernel()
    nest.SetDefaults(model, {"I_e": 400.0, **lists})
    cells = nest.Create(model, 2)
    nest.Simulate(50)
    cells[0].set(lambda_0=0.0, **dict.fromkeys(lists, []))
    nest.Simulate(0.1)
    print(cells[0].E_sfa, cells[0].I_stc, cells[1].E_sfa > -30)
"""
    result = run_text(text, folder=tmp_path)
    assert (result.stdout, result.stderr) == ("-35.0 0.0 True\n" * 3, "")  # As in NEST 3.11.


def test_two_models_of_one_name_are_refused_unless_one_is_hidden(tmp_path):
    for folder in ("models", "models/.backup"):
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "alpha.nestml").write_text((DATA / "alpha.nestml").read_text())
    text = IMPORTS + "generate_nest_target('models')"
    assert run_text(text, folder=tmp_path).returncode == 0
    (tmp_path / "models/.backup").rename(tmp_path / "models/old")
    assert "have a model named alpha_neuron" in run_text(text, folder=tmp_path).stderr


def test_a_module_in_the_working_folder_hides_no_installed_one(tmp_path):
    (tmp_path / "nestmlmodule.nestml.json").write_text("{}")
    assert run_text(IMPORTS + f"generate_nest_target({FILES[:1]})", folder=tmp_path).returncode == 0
    result = run_text(
        "import nest\nnest.Install('nestmlmodule')\nnest.Create('alpha_neuron')", folder=tmp_path
    )
    assert (result.returncode, result.stderr) == (0, "")


TYPED = '''import nest
from pynestml.codegeneration.nest_code_generator_utils import NESTCodeGeneratorUtils
module, name = NESTCodeGeneratorUtils.generate_code_for("""model typed:
    state:
        odd boolean = false
        count integer = 0
        id, times real = 7
    equations:
        kernel K = exp(-t / 2 ms)
        inline g real = convolve(K, spikes)
    input:
        spikes <- spike
    update:
        odd = not odd
        count += 1
""")
nest.Install(module)
cells = nest.Create(name, 3)
'''


def test_booleans_and_integers_are_read_as_such_and_can_be_set_again(tmp_path):
    text = """keys = ["odd", "count"]
print(cells[0].get(keys), nest.GetDefaults(name, "count"))
nest.Simulate(0.3)
saved, all_saved = cells[0].get(keys), cells.get(keys)
nest.Simulate(0.1)
cells[0].set(saved)
nest.Simulate(0.1)
print(cells.get(keys))
cells.set(all_saved)
nest.Simulate(0.1)
print(cells.get(keys))
"""
    result = run_text(TYPED + text, folder=tmp_path)
    assert (result.stderr, result.stdout.splitlines()) == (
        "",
        [
            "{'odd': False, 'count': 0} 0",
            "{'odd': (False, True, True), 'count': (4, 5, 5)}",
            "{'odd': (False, False, False), 'count': (4, 4, 4)}",
        ],
    )


@pytest.mark.parametrize(
    "call",
    [
        "cells.set(tau__for_rule_nestml=5.0)",
        "cells.set(K__X__spikes=5.0)",
        "cells.get('tau__for_rule_nestml')",
        "nest.Connect(nest.Create('multimeter', params={'record_from': ['id']}), cells)",
        "nest.Connect(nest.Create('multimeter', params={'record_from': ['times']}), cells)",
    ],
)
def test_what_only_nestml_can_do_is_unsupported_even_if_caught(tmp_path, call):
    (tmp_path / "script.py").write_text(TYPED + f"try:\n    {call}\nexcept Exception:\n    pass\n")
    result = python("-m", "spikemux.nest", "script.py", folder=tmp_path)
    assert result.returncode == 2, result.stderr


def test_the_librarys_recordables_are_nests(tmp_path):
    text = """import nest
cell = nest.Create("mat2_psc_exp")
nest.Connect(nest.Create("multimeter", params={"record_from": cell.recordables}), cell)
print(cell.recordables, nest.GetDefaults("gif_psc_exp_multisynapse", "recordables"))
print(nest.Create("glif_cond", params={"tau_syn": [1.0], "E_rev": [0.0]}).recordables[:5])
"""
    assert run_text(text, folder=tmp_path).stdout == (  # As in NEST 3.11.
        "['V_m', 'V_th'] ['E_sfa', 'I_stc', 'V_m']\n['ASCurrents_sum', 'I', 'V_m', 'g_1', 'threshold']\n"
    )


@pytest.mark.parametrize("model", ['"cell.nestml"', '{ file = "cell.nestml" }'])
def test_a_loaded_model_keeps_its_own_file(tmp_path, monkeypatch, model):
    for folder, value in {"study": 1, "other": 2}.items():
        (tmp_path / folder).mkdir()
        (tmp_path / folder / "cell.nestml").write_text(f"model cell:\n state:\n  x real = {value}\n")
    (tmp_path / "study/model.toml").write_text(f"""simulation = {{ duration_ms = 1 }}
population = [{{ name = "a", size = 1, model = {model} }}, {{ name = "b", size = 1, model = "gif_psc_exp" }}]
recorder = [{{ name = "meter", model = "multimeter", target = "a", record_from = ["x"] }}]
""")

    def value_in(model, out):
        return spikemux.run(model, tmp_path / out, workers=1, progress=False).traces("meter")["x"][0]

    loaded = spikemux.Model.load(tmp_path / "study/model.toml")
    assert value_in(loaded, "loaded") == value_in(loaded.save(tmp_path / "other/model.toml"), "saved") == 1
    assert "../study/cell.nestml" in (tmp_path / "other/model.toml").read_text()
    made = spikemux.Model(duration_ms=1)
    made.add_population("a", 1, "cell.nestml")
    made.add_recorder("meter", "multimeter", "a", record_from=["x"])
    monkeypatch.chdir(tmp_path / "other")
    assert value_in(made, "made") == 2


def test_a_saved_model_drops_the_text_of_a_namesake(tmp_path):
    (tmp_path / "cell.nestml").write_text("model cell:\n state:\n  x real = 2\n")
    (tmp_path / "stored.toml").write_text("""simulation = { duration_ms = 1 }
recorder = [{ name = "meter", model = "multimeter", target = "a", record_from = ["x"] }]
[[population]]
name = "a"
size = 1
model = { file = "cell.nestml", text_of = "cell.nestml", text = "model cell:\\n state:\\n  x real = 1" }
""")
    model = spikemux.Model.load(tmp_path / "stored.toml")
    model.document["population"][0]["model"]["file"] = str(tmp_path / "cell.nestml")
    run = spikemux.run(model.save(tmp_path / "saved.toml"), tmp_path / "run", workers=1, progress=False)
    assert run.traces("meter")["x"][0] == 2


def test_a_written_model_keeps_its_modules_text_without_the_file(tmp_path):
    (tmp_path / "cell.nestml").write_text("model cell:\n state:\n  x real = 2\n")
    text = """generate_nest_target("cell.nestml")
nest.Install("nestmlmodule")
nest.Create("cell")
nest.Simulate(1)
"""
    written = run_text(IMPORTS + text, "--write-model", "model.toml", folder=tmp_path)
    assert written.returncode == 0, written.stderr
    (tmp_path / "cell.nestml").unlink()
    spikemux.run(tmp_path / "model.toml", tmp_path / "run", workers=1, progress=False)


@pytest.mark.parametrize("before", ["", "nest.Simulate(1)"], ids=["at once", "later"])
def test_an_edited_copy_of_a_scripts_model_keeps_its_text_without_the_file(before, tmp_path):
    (tmp_path / "cell.nestml").write_text("model cell:\n state:\n  x real = 2\n")
    text = f"""generate_nest_target("cell.nestml")
nest.Install("nestmlmodule")
nest.Create("iaf_psc_exp", params={{"I_e": 123.0}})
{before}
nest.Create("cell")
nest.Simulate(1)
"""
    assert run_text(IMPORTS + text, "--out", "kept", folder=tmp_path).returncode == 0
    (tmp_path / "cell.nestml").unlink()
    start, edited = tmp_path / "start", tmp_path / "edited.toml"
    spikemux.program.call("branch", tmp_path / "kept/run-1", "--out", start)
    edited.write_text((start / "model/model.toml").read_text().replace("= 123.0", "= 321.0"))
    spikemux.program.call("branch", start, "--model", edited, "--out", tmp_path / "run", "--duration", "3")
    assert "321.0" in (tmp_path / "run/model/model.toml").read_text()
