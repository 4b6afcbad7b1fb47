"""Defaults that follow the resolution, the limits of delays, labels, and equal SynapseCollections."""

import nest

nest.verbosity = nest.VerbosityLevel.ERROR

for resolutions in ([0.01], [0.25], [0.3], [0.4], [0.7], [1.0], [2.0], [0.3, 0.1]):
    nest.ResetKernel()
    for resolution in resolutions:
        nest.resolution = resolution
    noise, neuron = nest.Create("noise_generator", params={"mean": 300.0}), nest.Create("iaf_psc_delta")
    nest.Connect(noise, neuron)
    print(
        resolutions,
        noise.dt,
        nest.GetDefaults("static_synapse", "delay"),
        nest.GetConnections().delay,
        end=" ",
    )
    nest.Simulate(resolutions[-1] * 101)
    noise.mean = 0.0  # It acts at the next draw.
    nest.Simulate(resolutions[-1] * 12)
    print(nest.min_delay, round(neuron.V_m, 6))

for limits in ((0.89, 2.01), (0.7, 0.7), (1.1, 2.3), (0.25, 0.31)):
    nest.ResetKernel()
    nest.set(min_delay=limits[0], max_delay=limits[1])
    print(nest.min_delay, nest.max_delay)

nest.ResetKernel()
neurons, meter = nest.Create("iaf_psc_exp", 3), nest.Create("voltmeter")
nest.Connect(neurons, neurons)
nest.GetConnections().delay = 5.0
nest.GetConnections().delay = 3.0
nest.Connect(meter, neurons, syn_spec={"delay": 3.0})
nest.Simulate(9)
print(nest.min_delay, nest.max_delay, meter.n_events)

nest.ResetKernel()
neurons = nest.Create("iaf_psc_exp", 5)
nest.Connect(neurons, neurons, syn_spec={"delay": nest.random.normal(5, 0.5)})
delays = nest.GetConnections().delay
print(abs(nest.min_delay - min(delays)) < 1e-9, abs(nest.max_delay - max(delays)) < 1e-9)

nest.ResetKernel()
neurons = nest.Create("iaf_psc_exp", 3)
nest.Connect(neurons, neurons, syn_spec={"synapse_model": "static_synapse_lbl", "synapse_label": 1})
nest.Connect(neurons, neurons, "one_to_one")
nest.GetConnections(neurons[1], synapse_model="static_synapse_lbl").synapse_label = 2
print([len(nest.GetConnections(synapse_label=label)) for label in (1, 2, 3)])
print(nest.GetConnections(target=neurons[0], synapse_label=1).source)
chosen = nest.GetConnections(target=neurons[0], synapse_label=1)
chosen.set([{"weight": 2.0}, {"delay": 3.0}])
print(chosen.weight, chosen.delay)
everything = nest.GetConnections()
print(everything == nest.GetConnections(neurons), everything != nest.GetConnections(neurons[0]))
print(everything[0] == everything[0], everything[0] == everything[1])

times = [1.0005, 2.0004, 3.0005, 4.0015, 16.0005]
print(
    list(
        nest.Create("spike_generator", params={"spike_times": times, "allow_offgrid_times": True}).spike_times
    )
)

nest.GetDefaults("multimeter")["record_from"].append("V_m")
nest.ResetKernel()
print(len(nest.GetDefaults("multimeter", "record_from")))

for resolution in (0.3, 0.7, 0.9):
    nest.ResetKernel()
    nest.resolution = resolution
    neuron, meter = nest.Create("iaf_psc_exp"), nest.Create("voltmeter")
    nest.Connect(meter, neuron)
    nest.Simulate(resolution * 20)
    print(meter.interval, meter.events["times"].round(3))
