"""Neurons with unusual parameters or input, beside the solutions of their equations."""

import math

import pytest


def simulate(lab, model, params, until, spikes=(), sampled="V_m", simulation="step_ms = 0.1", expect=0):
    """Returns the last sample, or the refusal. `spikes` has pairs of times and a weight."""
    text = f"""
        simulation = {{ duration_ms = {until}, {simulation} }}
        population = [{{ name = "N", size = 1, model = "{model}", params = {{ {params} }} }}]
        [[recorder]]
        name = "R"
        model = "multimeter"
        target = "N"
        record_from = ["{sampled}"]
        interval = {until}
        """
    for times, weight in spikes:
        text += f'[[stimulus]]\nmodel = "spike_generator"\ntarget = "N"\nspike_times = {times}\n'
        text += f"weight = {weight}\n"
    (lab.path / "m.toml").write_text(text)
    done = lab.call("run", "m.toml", "--out", until, "--threads", 1, expect=expect)
    return (
        done.stderr if expect else float(lab.call("traces", until, "--recorder", "R").stdout.split(",")[-1])
    )


@pytest.mark.parametrize("model", ["aeif_cond_exp", "aeif_cond_alpha"])
def test_a_refractory_neuron_adapts_to_its_reset_however_high_that_is(lab, model):
    params = "Delta_T = 0.5, V_reset = -40, t_ref = 5, V_m = -10"
    early, late = (simulate(lab, model, params, until, sampled="w") for until in (1, 5))
    final = 4 * (-40 + 70.6)
    assert late == pytest.approx(final + (early - final) * math.exp(-4 / 144), abs=1e-6)


def test_a_neuron_that_would_fire_without_end_stops_the_run(lab):
    params = "Delta_T = 0.1, V_reset = -40, V_m = -10"
    assert "runs away" in simulate(lab, "aeif_cond_exp", params, 1, expect=2)


@pytest.mark.parametrize("keys, rise", [("step_ms = 0.1", 0.8 * math.e), ("from_script = true", 2.367)])
def test_a_very_long_tau_m_gets_the_equations_charge_and_in_a_script_nests(lab, keys, rise):
    params = "tau_m = 1e6, tau_syn_ex = 0.2"
    assert simulate(lab, "iaf_psc_alpha", params, 10, [([1], 1000)], simulation=keys) == pytest.approx(
        rise - 70, abs=1e-3
    )


@pytest.mark.parametrize(
    "model, step, tau, weight, potential",
    [
        ("iaf_cond_alpha", 0.1, 0.02, 0.00177828, -69.996018907),
        ("iaf_cond_alpha", 1.0, 0.1, 1.0, -68.920717886),
        ("iaf_cond_exp_sfa_rr", 0.1, 0.05, 0.03162278, -69.961945629),
        ("iaf_cond_exp_sfa_rr", 1.0, 0.02, 7.49894209, -69.657287783),
    ],
)
def test_the_errors_of_a_fast_conductance_do_not_add_up(lab, model, step, tau, weight, potential):
    """The potentials are from SciPy's DOP853, at a relative tolerance of 1e-12."""
    times = [round(each * step, 1) for each in range(1, round(60 / step))]
    got = simulate(lab, model, f"tau_syn_ex = {tau}", 60, [(times, weight)], simulation=f"step_ms = {step}")
    assert got == pytest.approx(potential, abs=0.000005)


@pytest.mark.parametrize(
    "capacitance, weight, potential",
    [(250, 1e7, -64.450454806), (5, 1e5, -64.449787827), (250, 1e10, -64.451843308)],
)
def test_the_strongest_conductances_stay_within_the_stated_error(lab, capacitance, weight, potential):
    """The potentials are from SciPy's Radau, at a tolerance of 1e-12."""
    spikes = [([0.1], weight / 2), ([0.1], -weight)]
    assert simulate(lab, "iaf_cond_exp", f"C_m = {capacitance}", 0.3, spikes) == pytest.approx(
        potential, abs=0.00005
    )


def test_a_very_late_pairing_is_within_the_stated_error_of_nests(lab):
    """NEST 3.11's weights, by the time of the target's input. A full step is lambda, here 0.1."""
    in_nest = {
        500: 1.3887943864964022e-12,
        560: 6.914400106940204e-14,
        561: 6.577180834492401e-14,
        600: 9.357622968840175e-15,
    }
    (lab.path / "m.toml").write_text("""
        simulation.duration_ms = 700
        synapse_type = [{ name = "L", model = "stdp_pl_synapse_hom", params = { mu = 0, alpha = 0 } }]
        population = [{ name = "P", size = 1, model = "parrot_neuron" },
                      { name = "N", size = 1, model = "iaf_psc_delta" }]
        projection = [{ source = "P", target = "N", rule = "all_to_all", synapse_type = "L", weight = 0 }]
        stimulus = [{ model = "spike_generator", target = "P", spike_times = [1, 690] },
                    { model = "spike_generator", target = "N", spike_times = [1], weight = 99 }]
        """)
    for time, expected in in_nest.items():
        lab.call("run", "m.toml", "--out", time, "--set", f"stimulus.1.spike_times=[{time}]")
        weight = float(lab.call("weights", time, "--synapse-type", "L").stdout.split(",")[-2])
        assert abs(weight - expected) < 1e-12 * 0.1, time
        assert (weight > 0) == (time <= 560), time
