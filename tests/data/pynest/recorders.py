"""The order of recorders' events, their changing windows, and the names of their files."""

import nest
import numpy as np

nest.verbosity = nest.VerbosityLevel.ERROR


def show(meter):
    events = meter.events
    print(
        *zip(
            events["senders"].tolist(),
            events["times"].round(1).tolist(),
            events["V_m"].round(4).tolist(),
            strict=True,
        )
    )
    meter.n_events = 0


neurons = nest.Create("iaf_psc_exp", 2, {"I_e": [500.0, 900.0]}) + nest.Create(
    "iaf_psc_alpha", 2, {"I_e": 700.0}
)
meter = nest.Create("voltmeter")
nest.Connect(meter, neurons[2], syn_spec={"delay": 2.0})
nest.Connect(meter.tolist() * 2, [2, 1], "one_to_one", {"delay": np.full(2, 2.0)})
nest.Simulate(5)
nest.Connect(meter, neurons[3], syn_spec={"delay": 2.0})
for window in (
    {},
    {"origin": 10.0},
    {"origin": 0.0, "stop": 15.0},
    {"stop": 100.0},
    {"start": 50.0},
    {"start": 0.0},
):
    meter.set(window or {"start": 0.0})
    nest.Simulate(5)
    show(meter)
nest.Simulate(4)
for backend in ("screen", "memory"):
    meter.record_to = backend
print(meter.n_events, len(meter.events["times"]), sorted(meter.events))
try:
    nest.Connect(meter, neurons[0], syn_spec={"delay": 2.0})
except nest.NESTError:
    print("only once")

nest.ResetKernel()
early = nest.Create("spike_recorder", params={"record_to": "ascii"})
late = nest.Create("spike_recorder")
nest.Create("iaf_psc_exp", 7)
nest.CopyModel("spike_recorder", "filing", {"record_to": "ascii"})
tenth, eleventh = nest.Create("filing"), nest.Create("filing")
nest.Create("iaf_psc_exp", 100)
late.record_to = "ascii"
early.label = "early"
nest.Create("iaf_psc_exp", 1000)
nest.Simulate(1)
print([np.ravel(each.filenames).tolist() for each in (early, late, tenth, eleventh)], flush=True)

nest.ResetKernel()
neurons = nest.Create("iaf_psc_exp", 2, {"I_e": [900.0, 950.0]})
meter = nest.Create("voltmeter", params={"record_to": "screen", "interval": 3.0, "precision": 2})
neurons += nest.Create("iaf_psc_exp", 1, {"I_e": 1000.0})
recorders = [
    nest.Create("spike_recorder", params={"record_to": "screen", "precision": digits}) for digits in (1, 4)
]
nest.Connect(neurons[1:], recorders[1], syn_spec={"delay": 4.0})
nest.Connect(neurons, recorders[0], syn_spec={"delay": 4.0})
nest.Connect(meter, neurons[0], syn_spec={"delay": 4.0})
nest.Simulate(14)
nest.Simulate(7)
