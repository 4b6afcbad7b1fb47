"""What a model file says about its neurons in NESTML: their files, arrays, flags and streams."""

import csv
import json
import re
import shutil

import pytest
from known_bugs import demand, open_bug

COPYING = """model cell:
    parameters:
        tau_1 ms = 2 ms
        tau_2 ms = 5 ms
        tau_3 ms = 100 ms
    state:
        x ms = 0 ms
    update:
        x = %s
"""
METER = 'recorder = [{ name = "meter", model = "multimeter", target = "n", record_from = ["%s"] }]\n'


def write(lab, population, recorded="x", duration=2):
    (lab.path / "model.toml").write_text(
        f"simulation = {{ duration_ms = {duration} }}\n"
        f'population = [{{ name = "n", size = 1, {population} }}]\n' + METER % recorded
    )


def last_sample(lab, run):
    return float(lab.call("traces", run, "--recorder", "meter").stdout.splitlines()[-1].split(",")[-1])


@pytest.mark.parametrize("model", ['"a.nestml"', '{ file = "a.nestml" }'])
def test_another_file_brings_its_own_text(lab, model):
    for name, value in {"a": "1 ms", "b": "2 ms"}.items():
        (lab.path / f"{name}.nestml").write_text(COPYING % value)
    write(lab, f"model = {model}")
    lab.call("run", "model.toml", "--out", "set", "--set", "population.n.model.file=b.nestml")
    assert last_sample(lab, "set") == 2
    missing = lab.call("plan", "model.toml", "--set", "population.n.model.file=c.nestml", expect=2)
    assert "cannot read c.nestml" in missing.stderr

    shutil.copy(lab.path / "set/model/model.toml", lab.path / "copy.toml")
    (lab.path / "b.nestml").unlink()
    lab.call("run", "copy.toml", "--out", "copied")
    text = (lab.path / "copy.toml").read_text()
    (lab.path / "copy.toml").write_text(re.sub(r"(file = .)b", r"\1a", text))
    lab.call("run", "copy.toml", "--out", "edited")
    assert (last_sample(lab, "copied"), last_sample(lab, "edited")) == (2, 1)


def test_a_carriage_return_ends_a_line_and_its_comment(lab):
    (lab.path / "a.nestml").write_bytes(
        (COPYING % "1 ms  # First.\n        x = 2 ms").replace("\n", "\r").encode()
    )
    write(lab, 'model = "a.nestml"')
    lab.call("run", "model.toml", "--out", "run")
    assert last_sample(lab, "run") == 2


def test_a_short_array_leaves_further_parameters_their_defaults(lab):
    (lab.path / "a.nestml").write_text(COPYING % "tau_1 + tau_2")
    write(lab, 'model = "a.nestml", params = { tau = [3] }')
    lab.call("run", "model.toml", "--out", "run")
    assert last_sample(lab, "run") == 8


@pytest.mark.parametrize("command", ["run", "reference", "plan"])
def test_no_command_simulates_a_text_whose_meaning_would_be_a_guess(lab, command):
    (lab.path / "a.nestml").write_text(COPYING % "tau_1 < x < tau_2 ? 1 ms : 0 ms")
    write(lab, 'model = "a.nestml"')
    out = () if command == "plan" else ("--out", "run")
    assert "a.nestml:9:23: a chain of comparisons" in lab.call(command, "model.toml", *out, expect=2).stderr


def test_a_normalization_refuses_a_bound_that_it_cannot_know(lab):
    (lab.path / "rule.nestml").write_text(
        "model rule:\n state:\n  w real = 1\n input:\n  p <- spike\n onReceive(p):\n"
        "  w = w / 9 > 1 ? 9 : w + 1\n  emit_spike(w)\n"
    )
    (lab.path / "model.toml").write_text("""
simulation = { duration_ms = 2 }
synapse_type = [{ name = "own", model = "rule.nestml" }]
population = [{ name = "n", size = 1, model = "iaf_psc_exp" }]
projection = [{ source = "n", target = "n", rule = "all_to_all", synapse_type = "own" }]
""")
    lab.call("plan", "model.toml")
    rounds = "synapse_type.own.normalization={ interval = 1, mean = 20 }"
    assert "must know the bounds" in lab.call("plan", "model.toml", "--set", rounds, expect=2).stderr


def test_a_normalization_keeps_to_bounds_behind_early_returns(lab):
    (lab.path / "rule.nestml").write_text(
        "model rule:\n state:\n  w real = 1\n input:\n  p <- spike\n function held(v real) real:\n"
        "  if v < 2:\n   return 2\n  if v > 9:\n   return 9\n  return v\n"
        " onReceive(p):\n  w = held(w + 1)\n  emit_spike(w)\n"
    )
    for mean, bound in {1: 2, 20: 9}.items():
        (lab.path / "model.toml").write_text(f"""
simulation = {{ duration_ms = 2 }}
synapse_type = [{{ name = "own", model = "rule.nestml", normalization = {{ interval = 1, mean = {mean} }} }}]
population = [{{ name = "n", size = 1, model = "iaf_psc_exp" }}]
projection = [{{ source = "n", target = "n", rule = "all_to_all", weight = 5, synapse_type = "own" }}]
""")
        lab.call("run", "model.toml", "--out", f"to_{mean}")
        (row,) = csv.DictReader(
            lab.call("weights", f"to_{mean}", "--synapse-type", "own").stdout.splitlines()
        )
        assert float(row["weight"]) == bound


@pytest.mark.parametrize("name", ["id", "time_ms"])
def test_a_variable_with_the_name_of_a_column_is_not_recorded(lab, name):
    (lab.path / "a.nestml").write_text(f"model m:\n state:\n  {name} real = 7\n")
    write(lab, 'model = "a.nestml"', name)
    assert "all samples have a column" in lab.call("run", "model.toml", "--out", "run", expect=2).stderr


def test_a_ratio_of_units_keeps_its_factor_in_a_kernel_and_in_a_spike(lab):
    (lab.path / "model.toml").write_text(
        """
simulation = { duration_ms = 6 }
synapse_type = [{ name = "own", model = "rule.nestml" }]
population = [{ name = "p", size = 1, model = "parrot_neuron" }, { name = "n", size = 1, model = "a.nestml" }]
projection = [{ source = "p", target = "n", rule = "all_to_all", weight = 2, synapse_type = "own" }]
stimulus = [{ model = "spike_generator", target = "p", spike_times = [1] }]
"""
        + METER % "x"
    )

    def sample(out, in_kernel, in_spike):
        (lab.path / "a.nestml").write_text(
            "model m:\n state:\n  x real = 0\n equations:\n"
            f"  kernel K = (t / {in_kernel}) * exp(-t / (2 ms))\n"
            "  inline c real = convolve(K, spikes)\n input:\n  spikes <- spike\n update:\n  x = c\n"
        )
        (lab.path / "rule.nestml").write_text(
            "model rule:\n parameters:\n  T ms = 500 ms\n state:\n  w real = 1\n input:\n  p <- spike\n"
            f" onReceive(p):\n  emit_spike(w * T / {in_spike})\n"
        )
        lab.call("run", "model.toml", "--out", out)
        return last_sample(lab, out)

    right = sample("plain", "ms / 1000", "ms / 1000")
    assert right > 0
    assert sample("kernel", "s", "ms / 1000") == pytest.approx(right)
    assert sample("spike", "ms / 1000", "s") == pytest.approx(right)


def test_a_branch_sets_and_restarts_an_array_of_initial_values(lab):
    write(lab, 'model = "gif_psc_exp", params = { sfa = [4, 1], tau_sfa = [10, 20] }', "E_sfa", 10)
    lab.call("run", "model.toml", "--out", "run")
    key = "population.n.params.sfa"
    samples = {}
    for name, options in {
        "array": ("--set", f"{key}=[4, 1]"),
        "restart": ("--restart", key),
        "each": ("--restart", f"{key}_1", "--restart", f"{key}_2"),
    }.items():
        done = lab.call("branch", "run", "--out", name, "--duration", 20, *options)
        assert "sfa_1: the state is set to 4" in done.stdout + done.stderr
        samples[name] = last_sample(lab, name)
    assert set(samples.values()) == {last_sample(lab, "run")}


def test_a_boolean_with_a_condition_takes_true_and_false(lab):
    flags = "spike_dependent_threshold = true, after_spike_currents = %s, adapting_threshold = %s"
    for values, message in {
        ("true", "true"): "",
        ("false", "true"): "the condition on",
        ("true", 2): "boolean",
    }.items():
        write(lab, f'model = "glif_cond", params = {{ {flags % values} }}', "V_m")
        assert message in lab.call("plan", "model.toml", expect=2 if message else 0).stderr


def test_noise_follows_its_populations_name_and_stream(lab):
    def population(name, size=5, more=""):
        keys = 'model = "gif_psc_exp"\nparams = { I_e = 170 }'
        return f'[[population]]\nname = "{name}"\nsize = {size}\n{keys}\n{more}\n'

    def spikes(command, draws, first_id, *populations):
        head = f'[simulation]\nduration_ms = 100\ndraws = "{draws}"\n'
        (lab.path / "model.toml").write_text(head + "".join(populations))
        shutil.rmtree(lab.path / "run", ignore_errors=True)
        lab.call(command, "model.toml", "--out", "run")
        rows = lab.call("spikes", "run", "--population", "g").stdout.splitlines()
        return [(int(neuron) - first_id, step) for neuron, step in map(str.split, rows)]

    alone = spikes("reference", "by-name", 1, population("g"))
    assert len(alone) > 5
    assert spikes("run", "by-name", 4, population("a", 3), population("g"), population("b")) == alone
    assert spikes("run", "by-name", 1, population("g", more="stream = 1")) != alone

    first = spikes("run", "by-position", 1, population("g"), population("a", 3))
    moved = population("a", 3, "stream = 1"), population("g", more="stream = 0")
    assert spikes("run", "by-position", 4, *moved) == first
    own = population("g", more="stream = 1000")
    assert (
        spikes("run", "by-position", 4, population("a", 3), own)
        == spikes("run", "by-position", 1, own)
        != first
    )


def test_neurons_that_differ_in_the_sign_of_a_zero_share_no_coefficient(lab):
    (lab.path / "a.nestml").write_text(
        "model m:\n parameters:\n  a, b real = 0\n state:\n  x, y real = 1\n"
        " update:\n  x = y / (a * b) > 0 ? 1 : 2\n"
    )
    write(lab, 'model = "a.nestml", params = { b = [1, -1] }')
    lab.call("run", "model.toml", "--out", "run", "--set", "population.n.size=2", "--workers", 1)
    assert last_sample(lab, "run") == 2


def test_plan_counts_each_coefficient_that_a_drawn_parameter_enters(lab):
    count, size = 12, 1_000_000
    state = "".join(f"  v{i} real = 0\n" for i in range(count))
    ring = "".join(f"  v{i}' = (v{(i + 1) % count} - 2 * v{i}) / tau\n" for i in range(count))
    (lab.path / "a.nestml").write_text(
        f"model ring:\n parameters:\n  tau ms = 1 ms\n state:\n{state}"
        f" equations:\n{ring} update:\n  integrate_odes()\n"
    )

    def planned_bytes(tau):
        write(lab, f'model = "a.nestml", params = {{ tau = {json.dumps(tau)} }}', "v0")
        plan = lab.call("plan", "model.toml", "--set", f"population.n.size={size}", "--processes", 1).stdout
        number, unit = re.search(r"peak memory\s+([\d.]+) (MB|GB)", plan).groups()
        return float(number) * {"MB": 1e6, "GB": 1e9}[unit]

    assert planned_bytes("uniform(1, 2)") - planned_bytes(1.5) == pytest.approx(size * count**2 * 8, rel=0.1)


def run_with_two_spikes(lab, command, first, weight, further=""):
    (lab.path / "a.nestml").write_text(
        f"model m:\n state:\n  x real = {first}\n input:\n  spikes <- spike\n"
        f" onReceive(spikes):\n  x = min(10, max(0, x + get_weight(spikes, t)))\n{further}"
    )
    write(lab, 'model = "a.nestml"', duration=4)
    spike = f'{{ model = "spike_generator", target = "n", spike_times = [1], weight = {weight} }}'
    with (lab.path / "model.toml").open("a") as file:
        file.write(f"stimulus = [{spike}, {spike}]\n")
    return lab.call(command, "model.toml", "--out", "run", expect=None)


@open_bug(2955, "a spike of weight 0 does not run onReceive")
def test_a_spike_of_weight_0_meets_the_bound(lab):
    done = run_with_two_spikes(lab, "run", -5, 0)
    demand("onReceive" in done.stderr or last_sample(lab, "run") == 0)


@pytest.mark.parametrize("command", ["run", "reference"])
@pytest.mark.parametrize(
    ("first", "weight", "further", "last"),
    [
        (-5, 1, "", None),
        (15, -1, "", None),
        ("-1e20", 1, "", None),
        ("1e20", -1, "", None),
        ("-inf", 1, "", None),
        (-5, 1, " onCondition(t > 0 ms):\n  x = -5\n", None),
        (-5, -1, "", 0),
        (15, 1, "", 10),
        (0, 1, "", 2),
        (9, 1, "", 10),
        (-5, 1, " update:\n  x = max(0, x)\n", 2),
    ],
)
def test_spikes_meet_a_bound_as_if_one_by_one_or_the_run_stops(lab, command, first, weight, further, last):
    done = run_with_two_spikes(lab, command, first, weight, further)
    if last is None:
        assert done.returncode != 0 and "x at a.nestml:6" in done.stderr
    else:
        assert last_sample(lab, "run") == last
