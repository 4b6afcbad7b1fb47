"""Parameters that differ between connections from the start, and that are set for any selection later."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR
STDP = {"lambda": (0.0, 0.08), "alpha": (0.5, 1.4), "Wmax": (25.0, 90.0), "tau_plus": (4.0, 20.0)}
POWERS = {"mu_plus": (0.0, 2.0), "mu_minus": (0.4, 1.0)}
RELEASE = {"U": (0.1, 0.9), "tau_rec": (20.0, 300.0), "tau_fac": (0.0, 80.0)}
# With the ranges of their parameters, and of their initial values.
MODELS = {
    "stdp_synapse": (STDP | POWERS, {"Kplus": (0.0, 2.0)}),
    "stdp_nn_symm_synapse": (STDP, {}),
    "stdp_nn_restr_synapse": (STDP, {}),
    "stdp_nn_pre_centered_synapse": (STDP, {}),
    "stdp_triplet_synapse": (
        {
            "Aplus": (0.0, 0.3),
            "Wmax": (25.0, 90.0),
            "tau_plus": (4.0, 16.0),
            "tau_plus_triplet": (30.0, 200.0),
        },
        {"Kplus": (0.0, 1.0), "Kplus_triplet": (0.0, 3.0)},
    ),
    "vogels_sprekeler_synapse": ({"eta": (0.0, 0.2), "alpha": (0.1, 3.0), "tau": (5.0, 45.0)}, {}),
    "tsodyks2_synapse": (RELEASE, {"u": (0.1, 0.9), "x": (0.2, 1.5)}),
    "tsodyks_synapse": (RELEASE | {"tau_psc": (1.0, 9.0)}, {"u": (0.0, 0.9), "x": (0.2, 1.0)}),
}


def spread(bounds, synapses, salt):
    """By what a connection says of itself, so that their order does not matter."""
    own = synapses.get(["source", "target", "delay"])
    places = np.multiply(own["source"], 37) + np.multiply(own["target"], 11) + np.multiply(own["delay"], 70)
    return (bounds[0] + (bounds[1] - bounds[0]) * ((np.round(places) + salt) % 101) / 100).tolist()


def report(what, model, keys, recorder):
    nest.Simulate(60.3)
    own = nest.GetConnections(synapse_model=model).get(["source", "target", "delay", "weight", *keys])
    order = np.lexsort([own[key] for key in ("delay", "target", "source")])
    factors = np.sqrt(1 + np.arange(len(order)) % 7)
    sums = (f"{key} {np.take(own[key], order) @ factors:.6g}" for key in ("weight", *keys))
    print(f" {what}: {recorder.n_events} spikes,", *sums)


def play(model, ranges, initial, differs_at_first):
    print(model)
    nest.ResetKernel()
    neurons = nest.Create("iaf_psc_exp", 12, {"I_e": np.linspace(380.0, 1500.0, 12), "t_ref": 1.0})
    recorder = nest.Create("spike_recorder")
    nest.Connect(neurons, recorder)
    synapse = {"synapse_model": model, "weight": 20.0} | ({"Wmax": 60.0} if "vogels" in model else {})
    nest.Connect(neurons, neurons, syn_spec=synapse | {"delay": 1.5})
    nest.Connect(neurons[:4], neurons[2:7], syn_spec=synapse | {"delay": 2.3})  # The same pairs again.
    synapses = nest.GetConnections(synapse_model=model)
    for salt, (key, bounds) in enumerate((ranges | initial).items() if differs_at_first else ()):
        synapses.set({key: spread(bounds, synapses, salt)})
    keys = [*ranges, *initial]
    report("at first", model, keys, recorder)
    for salt, (key, (low, high)) in enumerate(ranges.items()):
        nest.GetConnections(neurons[salt : salt + 3], neurons[3:9]).set({key: low})
        report(f"{key} of a block", model, keys, recorder)
        onto_two = nest.GetConnections(target=neurons[4:6])
        onto_two.set({key: spread((low, high), onto_two, salt)})
        for one in nest.GetConnections(neurons[1], neurons[2:4]):
            if one.delay > 2:
                one.set({key: (low + high) / 2})
        report(f"{key} of each", model, keys, recorder)
        if salt % 2 == 0:
            nest.GetConnections(synapse_model=model).set({key: high})
            report(f"{key} of all", model, keys, recorder)


for number, (model, (ranges, initial)) in enumerate(MODELS.items()):
    for differs_at_first in (False, True) if model in ("stdp_synapse", "tsodyks2_synapse") else [number % 2]:
        play(model, ranges, initial, differs_at_first)
