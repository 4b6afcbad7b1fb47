"""Every command that takes a model names a mistake by the user's own line."""

import pytest

MODEL = """simulation.duration_ms = 1
[[population]]
name = "A"
size = 100
model = "iaf_psc_delta"
"""


@pytest.mark.parametrize("part", [".a", ' . "a,\\""', ".'='"])
def test_a_key_of_very_many_parts_is_refused(lab, part):
    (lab.path / "m.toml").write_text(f"{MODEL}a{part * 500_000} = 1\n")
    assert "m.toml:6" in lab.call("plan", "m.toml", expect=2).stderr


@pytest.mark.parametrize("assignment", ["population.A.params{}=1", "population.A.params={{a{} = 1}}"])
def test_so_is_one_in_an_option(lab, assignment):
    (lab.path / "m.toml").write_text(MODEL)
    assert (
        "too many parts"
        in lab.call("plan", "m.toml", "--set", assignment.format(".a" * 60_000), expect=2).stderr
    )


CHAIN = "600.5" + "-0.1" * 70


@pytest.mark.parametrize("quote", ['"', "'", '"""', "'''"])
def test_the_dots_of_a_text_or_a_comment_are_no_keys(lab, quote):
    (lab.path / "m.toml").write_text(f"{MODEL}params.I_e = {quote}{CHAIN}{quote}  # {'a.' * 70}\n")
    lab.call("run", "m.toml", "--out", "run", "--set", f"population.A.params.C_m={CHAIN}")
    lab.call("spikes", "run")


@pytest.mark.parametrize("value", ['"#"', '""', r'"\""', r"'\'", '"""a"\n""""', "[ # it's\n]"])
def test_no_text_or_comment_hides_a_key_of_very_many_parts(lab, value):
    (lab.path / "m.toml").write_text(f"{MODEL}params = {{ b = {value}, a{'.a' * 500_000} = 1 }}\n")
    assert "too many parts" in lab.call("plan", "m.toml", expect=2).stderr


SHARING = """params.I_e = "uniform() + uniform() + uniform() + uniform()"
[[population]]
name = "B"
size = 1
model = "parrot_neuron"
stream = 9
[[population]]
name = "C"
size = 1
model = "iaf_psc_delta"
stream = 4
params.I_e = { distribution = "uniform", min = 0, max = 1 }
"""


@pytest.mark.parametrize(
    "keys",
    ['params.V_th = "normal(-60, 9)"', "params = { E_L = 0, V_reset = -1, V_th = 1e-20 }", SHARING],
    ids=["drawn", "fine", "streams"],
)
def test_forecasts_refuse_the_neurons_that_a_run_refuses(lab, keys):
    (lab.path / "m.toml").write_text(MODEL + keys)
    refusal = lab.call("run", "m.toml", "--out", "run", expect=2).stderr
    for command in "plan", "rehearse":
        assert lab.call(command, "m.toml", "--processes", 1, "--threads", 1, expect=2).stderr == refusal


@pytest.mark.parametrize("command", [["run"], ["run", "--processes", 2], ["reference"]])
def test_a_refusal_of_the_build_names_the_users_line(lab, command):
    (lab.path / "m.toml").write_text(f"""{MODEL}positions.shape = [10, 10]
        [[projection]]
        source = "A"
        target = "A"
        rule = "fixed_indegree"
        indegree = 3
        allow_multapses = false
        mask.circular.radius = 0.01
        """)
    assert " m.toml:7: " in lab.call(*command, "m.toml", "--out", "run", expect=2).stderr
