"""script.txt has the lines with a colon at the front that NEST 3.11 and NESTML 9.1.0 print for this."""

from pathlib import Path

import nest
import numpy as np
from pynestml.codegeneration.nest_code_generator_utils import NESTCodeGeneratorUtils
from pynestml.frontend.pynestml_frontend import generate_nest_target

HERE = Path(__file__).parent


def show(name, values):
    print(":", name, *np.ravel(values).tolist())


def train(seed, count):
    return nest.Create(
        "spike_generator",
        params={"spike_times": np.unique((seed * np.arange(1, count) ** 2) % 2999 + 1) / 10},
    )


def neurons():
    folder = Path.cwd()
    generate_nest_target(
        str(HERE / "plateau.nestml"), install_path=str(folder), module_name="own_module", suffix="_nestml"
    )
    nest.Install(str(folder / "own_module"))
    cells = nest.Create("plateau_neuron_nestml", 2, {"I_bias": [50.0, 200.0]})
    ports = cells[0].get("receptor_types")
    for seed, (port, weight) in enumerate({"PROXIMAL": 90.0, "TUFT": 2.0, "SOMA": -1.5}.items()):
        nest.Connect(train(seed + 7, 40), cells, syn_spec={"weight": weight, "receptor_type": ports[port]})
    nest.Connect(nest.Create("dc_generator", params={"amplitude": 80.0, "start": 40.0, "stop": 90.0}), cells)
    meter = nest.Create("multimeter", params={"record_from": ["V", "I_slow", "a__d"], "interval": 30.0})
    spikes = nest.Create("spike_recorder")
    nest.Connect(meter, cells[1])
    nest.Connect(cells[0], spikes)
    nest.Simulate(150)
    show("a", cells.get("a"))
    cells.set(V=-60.0, g_leak=8.0)
    nest.Simulate(150)
    show("spikes", spikes.events["times"])
    for key in ("V", "I_slow", "a__d"):
        show(key, meter.events[key])


def synapses():
    module, neuron, synapse = NESTCodeGeneratorUtils.generate_code_for(
        (HERE / "alpha.nestml").read_text(),
        str(HERE / "tagged.nestml"),
        post_ports=["post_spikes"],
        codegen_opts={"weight_variable": {"tagged_synapse": "w"}},
        logging_level="ERROR",
    )
    nest.ResetKernel()
    nest.Install(module)
    print(":", neuron, synapse)
    targets = nest.Create(neuron, 2, {"I_e": [450.0, 900.0]})
    sources = nest.Create("parrot_neuron", 4)  # Without a silent one, NESTML forgets spikes too soon.
    for seed in range(3):
        nest.Connect(train(seed + 11, 20 + 20 * seed), sources[seed])
    nest.CopyModel(synapse, "quick", {"rate": 1.5, "w": 20.0})
    nest.Connect(sources, targets, syn_spec={"synapse_model": "quick", "delay": 1.5})
    nest.Simulate(310)
    found = nest.GetConnections(sources, targets).get(["source", "target", "w"])
    show("w", [w for _, _, w in sorted(zip(found["source"], found["target"], found["w"], strict=True))])


def rewards():
    module, neuron, synapse = NESTCodeGeneratorUtils.generate_code_for(
        str(HERE / "alpha.nestml"),
        str(HERE / "rewarded.nestml"),
        post_ports=["post_spikes"],
        mod_ports=["rewards"],
        codegen_opts={"weight_variable": {"rewarded_synapse": "w"}},
        logging_level="ERROR",
    )
    nest.ResetKernel()
    nest.Install(module)
    targets = nest.Create(neuron, 2, {"I_e": [450.0, 900.0]})
    sources, giver = nest.Create("parrot_neuron", 4), nest.Create("parrot_neuron")
    transmitter = nest.Create("volume_transmitter")
    for seed, parrot in enumerate([giver, *sources[:3]]):
        nest.Connect(train(seed + 11, 20 + 10 * seed), parrot)
    # With a longer minimal delay, NESTML counts some time twice.
    nest.Connect(giver, transmitter, syn_spec={"delay": 0.1})
    nest.CopyModel(synapse, "rewarded", {"volume_transmitter": transmitter, "eta": 0.02})
    nest.Connect(sources, targets, syn_spec={"synapse_model": "rewarded", "delay": 1.5})
    nest.Simulate(310)
    found = nest.GetConnections(sources, targets).get(["source", "target", "w"])
    show(
        "rewarded", [w for _, _, w in sorted(zip(found["source"], found["target"], found["w"], strict=True))]
    )


def pools():
    module, synapse = NESTCodeGeneratorUtils.generate_code_for(
        str(HERE / "pools.nestml"),
        codegen_opts={"weight_variable": {"pools_synapse": "w"}},
        logging_level="ERROR",
    )
    nest.ResetKernel()
    nest.Install(module)
    source, target = nest.Create("parrot_neuron"), nest.Create("iaf_psc_exp")
    nest.Connect(train(11, 30), source)
    nest.Connect(source, target, syn_spec={"synapse_model": synapse, "weight": 900.0, "pool": 0.5})
    meter = nest.Create("multimeter", params={"record_from": ["V_m"], "interval": 30.0})
    nest.Connect(meter, target)
    nest.Simulate(310)
    show("released", meter.events["V_m"] + 70)
    show("pools", list(nest.GetConnections(source, target).get(["share", "pool"]).values()))


neurons()
synapses()
rewards()
pools()
