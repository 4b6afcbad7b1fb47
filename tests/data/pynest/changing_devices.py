"""Generators and recorders that change between Simulates, while their input is under way."""

import nest

nest.verbosity = nest.VerbosityLevel.ERROR
neurons = nest.Create("iaf_psc_delta", 4, {"I_e": 300.0, "t_ref": 0.5})
current = nest.Create("dc_generator", params={"amplitude": 500.0})
steps = nest.Create(
    "step_current_generator", params={"amplitude_times": [2.0, 25.0], "amplitude_values": [900.0, 0.0]}
)
noise = nest.Create("noise_generator", params={"mean": 800.0, "dt": 3.0})
pulses = nest.Create(
    "spike_generator", params={"spike_times": [9.0, 10.3, 10.4], "spike_multiplicities": [1, 2, 1]}
)
recorder = nest.Create("spike_recorder", params={"start": 3.0})
meter = nest.Create("multimeter", params={"record_from": ["V_m"], "interval": 0.5})
for generator, neuron in zip((current, steps, noise), neurons[:3], strict=True):
    nest.Connect(generator, neuron, syn_spec={"delay": 2.5})
nest.Connect(pulses, neurons[3], syn_spec={"weight": 16.0, "delay": 2.0})
nest.Connect(neurons[:2], recorder)
nest.Connect(meter, neurons)


def simulate(duration):
    nest.Simulate(duration)
    print("spikes", *zip(recorder.events["senders"].tolist(), recorder.events["times"].tolist(), strict=True))
    for sender, time, potential in zip(
        *meter.get("events", ["senders", "times", "V_m"]).values(), strict=True
    ):
        print(sender, time, f"{potential:.7f}")
    meter.n_events = 0


simulate(10.3)
current.amplitude = 1500.0
steps.set(amplitude_times=[5.0, 14.0], amplitude_values=[-500.0, 2000.0])
noise.mean = 3000.0
pulses.set(spike_times=[5.0, 10.4, 12.0], spike_multiplicities=[1, 1, 1])
nest.Connect(neurons[2:], recorder)
simulate(7.7)
recorder.n_events = 0
pulses.origin = nest.biological_time
current.stop = 1.0
nest.GetConnections(steps).weight = 0.5
nest.Connect(nest.Create("dc_generator", params={"amplitude": 700.0}), neurons[0])
simulate(12.0)
pulses.spike_times = [1.0, 2.0, 3.0]
simulate(3.0)
