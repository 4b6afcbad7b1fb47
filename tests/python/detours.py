"""A small network, and drawn changes of it."""

import spikemux.nest as nest

CHANGES = [
    "nest.rng_seed = pick(3, 4)",
    "neurons.V_m = nest.random.uniform(-70, -56)",
    "neurons[pick(0, 3)].set(V_m=-58.0, I_e=pick(300.0, 600.0))",
    "neurons.tau_minus = pick(5.0, 40.0)",
    "spikes[pick(0, 1)].rate = pick(0.0, 900.0, 5000.0)",
    "noise[pick(0, 1)].set(std=pick(0.0, 400.0), dt=pick(0.7, 6.0))",
    "noise.origin = nest.biological_time + pick(0.0, 2.0)",
    "meter.set(start=pick(0.0, 1000.0))",
    "nest.SetDefaults('learning', {'lambda': pick(0.0, 0.2)})",
    "nest.SetDefaults('learning', {'tau_plus': pick(0.1, 5.0, 60.0)})",
    "learning.weight = np.multiply(learning.weight, pick(0.3, 2.0))",
    "fixed.weight = pick(0.0, -15.0, -70.0)",
]


def network():
    neurons = nest.Create("iaf_psc_exp", 6, {"I_e": 450.0, "V_m": nest.random.uniform(-70, -56)})
    spikes = nest.Create("poisson_generator", 2, {"rate": 2000.0})
    noise = nest.Create("noise_generator", 2, {"std": 200.0, "dt": 3.0})
    recorder, meter = nest.Create("spike_recorder"), nest.Create("voltmeter")
    nest.CopyModel("stdp_pl_synapse_hom", "learning")
    nest.Connect(
        neurons,
        neurons,
        {"rule": "fixed_indegree", "indegree": 3},
        {"synapse_model": "learning", "weight": 30.0},
    )
    nest.Connect(neurons[:2], neurons, syn_spec={"weight": -11.0, "delay": 2.0})
    nest.Connect(spikes + noise, neurons, syn_spec={"weight": 2.0})
    nest.Connect(neurons, recorder)
    nest.Connect(meter, neurons)
    learning, fixed = (
        nest.GetConnections(neurons, neurons, model) for model in ("learning", "static_synapse")
    )
    return locals()
