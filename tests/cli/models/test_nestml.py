"""A run keeps its NESTML models, and needs their files no more."""

import shutil
from pathlib import Path

import pytest

DATA = Path(__file__).parents[2] / "data" / "nestml"
MODEL = """
simulation = { duration_ms = 100, seed = 2 }
[[population]]
name = "n"
size = 90
model = "equations/plateau.nestml"
params = { I_bias = "uniform(200, 400)", noise = 100 }
[[projection]]
source = "n"
target = "n"
rule = "fixed_indegree"
indegree = 10
weight = 2
receptor_type = 2
"""


def test_a_run_resumes_and_branches_by_the_content_of_its_equations(lab):
    file = lab.path / "equations" / "plateau.nestml"
    file.parent.mkdir()
    text = b"# Latin-1: \xe9\n" + (DATA / file.name).read_bytes()
    file.write_bytes(text)
    (lab.path / "model.toml").write_text(MODEL)
    lab.call("reference", "model.toml", "--out", "whole")
    lab.call("run", "model.toml", "--out", "run", "--duration", 40, "--processes", 2)

    branch = ("branch", "run", "--duration", 100, "--model", "model.toml", "--out")
    file.write_bytes(text.replace(b"-50 mV", b"-51 mV"))
    assert "NESTML text" in lab.call(*branch, "refused", expect=2).stderr
    file.write_bytes(text + b"# Only a comment.\n")
    lab.call(*branch, "same")
    assert lab.report("same")["model_digest"] == lab.report("whole")["model_digest"]

    shutil.rmtree(file.parent)
    assert "cannot read equations/plateau.nestml" in lab.call("plan", "model.toml", expect=2).stderr
    changed = lab.call(
        "branch", "run", "--out", "other", "--duration", 100, "--set", "population.n.params.kick=0"
    )
    assert "kick: 20 -> 0" in changed.stdout + changed.stderr
    lab.call("resume", "run", "--duration", 100, "--processes", 1, "--threads", 3)
    lab.call("compare", "run", "whole")
    lab.call("verify", "run")


def test_a_rules_weights_are_replayed_from_slices_and_a_branch_keeps_its_traces(lab):
    rule = f"""weight = 2
synapse_type = "own"
receptor_type = 2
[[synapse_type]]
name = "own"
model = "{DATA / "tagged.nestml"}"
schedule = [{{ start = 30, params = {{ top = 50 }} }}]
"""
    network = MODEL.replace("equations/", f"{DATA}/").partition("weight = 2")[0]
    (lab.path / "model.toml").write_text(network + rule)
    lab.call("run", "model.toml", "--out", "whole")
    saving = ("--checkpoint-every", 7, "--weights-every", "4checkpoints")
    lab.call("run", "model.toml", "--out", "run", "--duration", 60, "--processes", 2, *saving)
    assert (lab.path / "run" / "checkpoints" / "slices").is_dir()

    branch = ("branch", "run", "--duration", 100, "--set")
    refused = lab.call(*branch, "synapse_type.own.params.tau_y=9", "--out", "refused", expect=2)
    assert "keeps the parameters that shape its traces" in refused.stderr
    lab.call(*branch, "synapse_type.own.params.rate=0.01", "--out", "slower")
    lab.call("resume", "run", "--duration", 100, "--processes", 3)
    lab.check(model="model.toml")
    run, whole, slower = (
        lab.call("weights", each, "--synapse-type", "own").stdout for each in ("run", "whole", "slower")
    )
    assert run == whole != slower


@pytest.mark.parametrize(("sign", "bound"), [("", "max"), ("-", "min")])
def test_a_normalization_takes_no_lower_bound_for_an_upper_one(lab, sign, bound):
    text = (DATA / "tagged.nestml").read_text().replace("min(top, w + rate * tag)", f"w + {sign}rate * tag")
    (lab.path / "rule.nestml").write_text(text.replace("max(0.0,", f"{bound}({sign}1,"))
    (lab.path / "model.toml").write_text(f"""
simulation = {{ duration_ms = 50 }}
population = [{{ name = "n", size = 5, model = "iaf_psc_exp", params = {{ I_e = "uniform(500, 900)" }} }}]
projection = [{{ source = "n", target = "n", rule = "all_to_all", weight = {sign}9, synapse_type = "own" }}]
[[synapse_type]]
name = "own"
model = "rule.nestml"
normalization = {{ interval = 50, mean = {sign}20 }}
""")
    lab.call("run", "model.toml", "--out", "run")
    lab.check(model="model.toml")
    weights = ("weights", "run", "--synapse-type", "own")
    values = [float(row.split(",")[2]) for row in lab.call(*weights).stdout.splitlines()[1:]]
    assert sum(values) / 25 == pytest.approx(float(f"{sign}20"))
    assert lab.call(*weights, "--histogram", 3).stdout.endswith(f",inf,0,0\nat_bound,{sign}1,{sign}1,0,0\n")


@pytest.mark.parametrize("target", ["iaf_psc_exp", "parrot_neuron"])
def test_a_weight_that_crosses_zero_within_the_last_delay_stops_the_run(lab, target):
    text = (DATA / "tagged.nestml").read_text().replace("max(0.0, w - rate)", "w - 9")
    (lab.path / "rule.nestml").write_text(text)
    (lab.path / "model.toml").write_text(f"""
simulation = {{ duration_ms = 7 }}
population = [
  {{ name = "pre", size = 1, model = "iaf_psc_exp", params = {{ I_e = 1000 }} }},  # It fires at 4.8 ms.
  {{ name = "post", size = 1, model = "{target}" }},
]
synapse_type = [{{ name = "own", model = "rule.nestml" }}]
[[projection]]
source = "pre"
target = "post"
rule = "all_to_all"
weight = 5
delay = 5
synapse_type = "own"
""")
    lab.call("run", "model.toml", "--out", "short", "--duration", 4)
    for command in (
        ("reference", "model.toml", "--out", "reference"),
        ("run", "model.toml", "--out", "unsaved", "--checkpoint-every", "never"),
        ("run", "model.toml", "--out", "shared", "--processes", 2),
        ("resume", "short", "--duration", 7),
    ):
        assert "type 'own': a rule in NESTML stops a run" in lab.call(*command, expect=2).stderr
    assert ",5," in lab.call("weights", "short", "--synapse-type", "own").stdout


def test_modulated_and_short_term_rules_are_replayed_from_slices(lab):
    ends = 'source = "n", rule = "fixed_indegree", indegree = 10'
    (lab.path / "model.toml").write_text(f"""
simulation = {{ duration_ms = 100 }}
population = [
  {{ name = "n", size = 90, model = "iaf_psc_exp", params = {{ I_e = "uniform(400, 900)" }} }},
  {{ name = "v", size = 1, model = "volume_transmitter" }},
]
projection = [
  {{ {ends}, target = "v" }},
  {{ {ends}, target = "n", weight = 10, synapse_type = "rewarded" }},
  {{ {ends}, target = "n", weight = -200, synapse_type = "pools" }},
]
[[synapse_type]]
name = "rewarded"
model = "{DATA / "rewarded.nestml"}"
volume_transmitter = "v"
schedule = [{{ start = 30, params = {{ eta = 0.02 }} }}]
[[synapse_type]]
name = "pools"
model = "{DATA / "pools.nestml"}"
""")
    saving = ("--checkpoint-every", 7, "--weights-every", "4checkpoints")
    lab.call("run", "model.toml", "--out", "run", "--duration", 60, "--processes", 2, *saving)
    assert (lab.path / "run" / "checkpoints" / "slices").is_dir()
    branch = ("branch", "run", "--duration", 100, "--set")
    refused = lab.call(*branch, "synapse_type.pools.params.pool=1", "--out", "refused", expect=2)
    assert "goes on with the origin's state" in refused.stderr
    lab.call(*branch, "synapse_type.pools.params.U=0.9", "--out", "other")
    lab.call("resume", "run", "--duration", 100, "--processes", 3)
    lab.check(model="model.toml")
    run, other = (lab.call("weights", each, "--synapse-type", "rewarded").stdout for each in ("run", "other"))
    assert run != other


def test_a_file_names_a_neuron_of_the_library_and_the_run_keeps_its_text(lab):
    def write(params):
        population = f'{{ name = "n", size = 9, model = "gif_psc_exp", params = {{ I_e = 400, {params} }} }}'
        (lab.path / "model.toml").write_text(
            f"simulation = {{ duration_ms = 90 }}\npopulation = [{population}]"
        )

    write('q_sfa_1 = 9, q_sfa_2 = "uniform(1, 2)", tau_sfa_1 = 10, tau_sfa_2 = 80')
    lab.call("reference", "model.toml", "--out", "numbered")
    write('q_sfa = [9, "uniform(1, 2)"], tau_sfa = [10, 80], q_stc = []')
    lab.call("run", "model.toml", "--out", "run", "--duration", 40)
    lab.call("branch", "run", "--out", "branch", "--duration", 90, "--set", "population.n.params.q_sfa=[0]")
    lab.call("resume", "run", "--duration", 90)
    lab.call("compare", "run", "numbered")
    assert lab.report("run")["spikes"] > 9
    assert any("model gif_psc_exp:" in each.read_text() for each in (lab.path / "run/model").glob("*.toml"))
    for params, message in {
        "q_sfa = [9, 1], tau_sfa = [10]": "the condition on q_sfa_2",
        "q_sfa = [0, 0, 0, 0, 0]": "an array of at most 4 entries",
        "q_sfa = [0], q_sfa_3 = 0": "give either q_sfa or q_sfa_3",
    }.items():
        write(params)
        assert message in lab.call("plan", "model.toml", expect=2).stderr


@pytest.mark.parametrize(
    ("model", "params", "ports"),
    [
        ("glif_cond", "", 2),
        ("glif_cond", "tau_syn = [1], E_rev = [0]", 1),
        ("glif_cond", 'tau_syn = [1, 2, "uniform(3, 4)"], E_rev = [0, 0, 0]', 3),
        ("glif_cond", "tau_syn_3 = [3, 4], E_rev_3 = 0", 3),
        ("gif_psc_exp_multisynapse", "", 1),
        ("gif_psc_exp_multisynapse", "tau_syn = [1, 2, 3]", 3),
    ],
)
def test_a_neuron_of_the_library_has_a_port_only_for_each_time_constant(lab, model, params, ports):
    population = f'population = [{{ name = "n", size = 2, model = "{model}", params = {{ {params} }} }}]'
    for sender in (
        '[[projection]]\nsource = "n"\nrule = "all_to_all"',
        '[[stimulus]]\nmodel = "poisson_generator"\nrate = 900',
    ):
        text = f'simulation = {{ duration_ms = 9 }}\n{population}\n{sender}\ntarget = "n"\nreceptor_type = '
        (lab.path / "model.toml").write_text(text + str(ports + 1))
        assert f"has no port {ports + 1}" in lab.call("plan", "model.toml", expect=2).stderr
    (lab.path / "model.toml").write_text(text + str(ports))
    lab.call("reference", "model.toml", "--out", "run")


@pytest.mark.parametrize(
    ("params", "port"), [("tau_syn = [1, 2, 3]", 3), ("E_rev = [0]", 2), ("tau_syn_4 = 1", 4)]
)
def test_each_port_of_glif_cond_needs_its_reversal_potential(lab, params, port):
    population = f'{{ name = "n", size = 1, model = "glif_cond", params = {{ {params} }} }}'
    (lab.path / "model.toml").write_text(f"simulation = {{ duration_ms = 9 }}\npopulation = [{population}]")
    assert f"the condition on E_rev_{port}" in lab.call("plan", "model.toml", expect=2).stderr
