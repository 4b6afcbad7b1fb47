"""Recorders that write files, over two kernels."""

from pathlib import Path

import nest

nest.verbosity = nest.VerbosityLevel.ERROR
for in_steps in (False, True):
    nest.ResetKernel()
    nest.SetKernelStatus({"total_num_virtual_procs": 2, "overwrite_files": True, "data_prefix": "my_"})
    neurons = nest.Create("iaf_psc_exp", 9, {"I_e": [500.0 + 100 * i for i in range(9)]})
    recorder = nest.Create(
        "spike_recorder", params={"record_to": "ascii", "label": "spikes", "time_in_steps": in_steps}
    )
    meter = nest.Create("voltmeter", params={"record_to": "ascii", "interval": 5.0, "precision": 5})
    nest.Connect(neurons, recorder)
    nest.Connect(meter, neurons[3:5])
    nest.Simulate(8.0)
    with nest.RunManager():
        nest.Run(6.0)
        nest.Run(6.0)
    print(recorder.n_events, meter.n_events, recorder.filenames[-1])
    for file in sorted(Path().glob("my_*.dat")):
        print(file, *file.read_text().splitlines()[1:], sep="\n")
