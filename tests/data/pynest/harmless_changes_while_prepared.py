"""Values that NEST takes in Prepare, set so that no Run goes by an old one."""

import nest

nest.verbosity = nest.VerbosityLevel.ERROR
neuron, parrot = nest.Create("iaf_psc_exp"), nest.Create("parrot_neuron")
recorder, spikes = nest.Create("spike_recorder"), nest.Create("spike_generator")
direct = nest.Create("dc_generator", params={"amplitude": 500.0, "start": 0.3})
nest.Connect(spikes, parrot)
nest.Connect(direct, neuron)
nest.Connect(neuron + parrot, recorder)

with nest.RunManager():
    for trial, stop in enumerate([float("inf"), 1e20, 1e300]):
        spikes.set(origin=trial * 10.0, spike_times=[0.1, 2.0, 10.0])
        direct.set(amplitude=600.0 + trial, start=0.1 * 3, stop=stop)
        nest.Run(10)
    spikes.origin = 35.0
    neuron.tau_m = 5.0
    neuron.tau_m = 10.0
    nest.Run(20)
    neuron.C_m = 200.0
    direct.stop = 80.0
    late = nest.Create("spike_generator", params={"spike_times": [60.0]})
    nest.Connect(late, parrot)
    spikes.spike_times = [50.0]
nest.Simulate(50)
print(
    *sorted(zip(recorder.events["times"].round(1).tolist(), recorder.events["senders"].tolist(), strict=True))
)
