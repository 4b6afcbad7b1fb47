"""Prints a line for each neuron of model.toml: its number of spikes, their steps, and V_m after each step."""

import tomllib
from pathlib import Path

import nest

model = tomllib.loads((Path(__file__).parent / "model.toml").read_text())
duration = model["simulation"]["duration_ms"]
nest.verbosity = nest.VerbosityLevel.ERROR
recorders = []
for population in model["population"]:
    neuron = nest.Create(population["model"], params=population.get("params", {}))
    for stimulus in model["stimulus"]:
        if stimulus["target"] == population["name"]:
            generator = nest.Create("spike_generator", params={"spike_times": stimulus["spike_times"]})
            nest.Connect(generator, neuron, syn_spec={"weight": float(stimulus["weight"]), "delay": 0.1})
    meter = nest.Create("multimeter", params={"record_from": ["V_m"], "interval": 0.1, "stop": duration})
    spikes = nest.Create("spike_recorder", params={"stop": duration})
    nest.Connect(meter, neuron)
    nest.Connect(neuron, spikes)
    recorders.append((meter, spikes))
nest.Simulate(duration + 1)
for meter, spikes in recorders:
    steps = [round(10 * time) for time in spikes.events["times"]]
    print(len(steps), *steps, *(f"{potential:.11f}" for potential in meter.events["V_m"]))
