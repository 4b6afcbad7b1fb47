"""Scripts that define models in NESTML."""

import json
from pathlib import Path

import pytest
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


def test_the_example_neurons_are_those_of_nest(tmp_path):
    result = python(
        "-m", "spikemux.nest", DATA / "library.py", DATA.parents[2] / "models" / "nestml", folder=tmp_path
    )
    assert (result.returncode, result.stderr) == (0, "")
    found = json.loads(result.stdout)
    for model, expected in json.loads((DATA / "library.json").read_text()).items():
        assert found[model]["spikes"] == expected["spikes"], model
        assert found[model]["V_m"] == pytest.approx(expected["V_m"], abs=0.01), model
