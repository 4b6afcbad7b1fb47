"""local_spike_counter, also of unrecorded neurons, and precise_times."""

import nest

nest.verbosity = nest.VerbosityLevel.ERROR

for recorded in (5, 1):
    nest.ResetKernel()
    nest.SetDefaults("spike_generator", {"precise_times": True})
    generator = nest.Create("spike_generator", {"spike_times": [0.1 * 3, 0.7, 0.7, 29.0, 41.1]})
    neurons = nest.Create("parrot_neuron") + nest.Create(
        "iaf_psc_exp", 4, {"I_e": [0.0, 500.0, 700.0, 900.0]}
    )
    recorder = nest.Create("spike_recorder")
    nest.Connect(generator, neurons, syn_spec={"weight": 900.0})
    nest.Connect(neurons[:recorded], recorder)
    counts = [nest.local_spike_counter]
    for duration in (30, 0, 10):
        nest.Simulate(duration)
        counts.append(nest.local_spike_counter)
    neurons[1:].I_e = 1500.0
    with nest.RunManager():
        for _ in range(5):
            nest.Run(4)
            counts.append(nest.GetKernelStatus()["local_spike_counter"])
    print(counts, recorder.events["times"].round(1).tolist())

nest.ResetKernel()
nest.Create("iaf_psc_exp", 3, {"I_e": 900.0})
for _ in range(6):  # By now a run has gone ahead of the script.
    nest.Simulate(19)
print(nest.local_spike_counter)

for resolution in (0.1, 0.003, 0.7):
    nest.ResetKernel()
    nest.resolution = resolution
    times = [0.0004, 0.009, 0.1 * 3, 0.7, 1.0001, 1.05, 2.1, 4.2, 5.9999]
    generator = nest.Create("spike_generator", {"precise_times": True, "spike_times": times})
    parrot, recorder = nest.Create("parrot_neuron"), nest.Create("spike_recorder")
    nest.Connect(generator, parrot, syn_spec={"delay": 2.1})
    nest.Connect(parrot, recorder, syn_spec={"delay": 2.1})
    nest.Simulate(21)
    print(generator.spike_times.round(6).tolist(), recorder.events["times"].round(3).tolist())
