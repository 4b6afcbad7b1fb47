"""The neurons with adaptation or alpha-shaped conductances, through the commands."""

import pytest

NEURONS = {
    "iaf_cond_alpha": ("", "dg_ex", "dg_in=30"),
    "iaf_cond_exp_sfa_rr": ("", "g_sfa", "q_sfa=1"),
    "aeif_cond_exp": ("I_e = { distribution = 'lognormal', mean = 7, std = 3, max = 2e5 }", "w", "w=0"),
    "aeif_cond_alpha": ("t_ref = 1", "w", "Delta_T=0"),
    "glif_psc": ("after_spike_currents = true", "I", "asc_amps=[-9.18, 0]"),
}


def write_model(lab, neuron, params, recorded):
    (lab.path / "model.toml").write_text(f"""
        [simulation]
        seed = 3
        duration_ms = 90
        [[population]]
        name = "a"
        size = 45
        model = "{neuron}"
        params = {{ {params} }}
        [[synapse_type]]
        name = "learning"
        model = "stdp_pl_synapse_hom"
        params = {{ lambda = 0.0001 }}
        [[projection]]
        source = "a"
        target = "a"
        rule = "fixed_indegree"
        indegree = 5
        synapse_type = "learning"
        weight = 2
        delay = {{ distribution = "uniform", min = 0.5, max = 4 }}
        receptor_type = {int(neuron == "glif_psc")}
        [[stimulus]]
        model = "noise_generator"
        target = "a"
        mean = 900
        std = 500
        [[recorder]]
        name = "meter"
        model = "multimeter"
        target = "a"
        record_from = ["V_m", "{recorded}"]
        interval = 0.3
        """)
    return lab.path / "model.toml"


@pytest.mark.parametrize("neuron", NEURONS)
def test_they_resume_and_branch_on_other_layouts(lab, neuron):
    params, recorded, change = NEURONS[neuron]
    model = write_model(lab, neuron, params, recorded)
    lab.call("plan", model)
    lab.call("rehearse", model, "--processes", 2, "--threads", 1, "--duration", 10)
    saving = ("--checkpoint-every", 7, "--weights-every", 30)
    lab.call(
        "run", model, "--out", "run", "--audit", "--duration", 45.3, *saving, "--processes", 2, "--threads", 2
    )
    lab.call("branch", "run", "--out", "same", "--duration", 90, "--threads", 1)
    lab.call(
        "branch",
        "run",
        "--out",
        "other",
        "--duration",
        90,
        "--threads",
        1,
        f"--set=population.a.params.{change}",
    )
    lab.call("resume", "run", "--duration", 90, "--processes", 3, "--threads", 1)
    lab.check("run", model=model)
    assert lab.report("run")["spikes"] > 100
    for command, *options in (
        ("spikes",),
        ("traces", "--recorder", "meter"),
        ("weights", "--synapse-type", "learning"),
    ):
        whole, same, other = (lab.call(command, each, *options).stdout for each in ("run", "same", "other"))
        assert whole == same != other


@pytest.mark.parametrize(
    ("neuron", "params"), [("iaf_cond_alpha", "g_in = 1e12"), ("aeif_cond_exp", "I_e = 1e300")]
)
def test_an_equation_beyond_the_solver_stops_the_run(lab, neuron, params):
    model = write_model(lab, neuron, params, "g_in")
    for command in "run", "reference":
        error = lab.call(command, model, "--out", command, expect=2).stderr
        assert "(step 1), neuron 1 of population 'a' cannot be simulated further" in error


def test_a_branch_keeps_the_state_of_a_tsodyks_synapse(lab):
    model = write_model(lab, "iaf_cond_alpha", "", "g_in")
    text = model.read_text().replace("stdp_pl_synapse_hom", "tsodyks_synapse")
    model.write_text(text.replace("lambda = 0.0001", "x = 0.5"))
    lab.call("run", model, "--out", "run", "--duration", 20)
    for key in "uxy":
        change = f"--set=synapse_type.learning.params.{key}=0.2"
        assert (
            "origin's u, x and y"
            in lab.call("branch", "run", "--out", key, "--duration", 30, change, expect=2).stderr
        )
