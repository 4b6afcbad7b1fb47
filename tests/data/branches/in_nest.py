"""Writes expected.json: what NEST gives for model.toml when each case of changes.json is set at its end."""

import json
import tomllib
from pathlib import Path
from typing import Any

import nest

HERE = Path(__file__).parent
MODEL = tomllib.loads((HERE / "model.toml").read_text())
END_MS = 70


def simulate(changes: dict[str, Any]) -> dict[str, Any]:
    nest.ResetKernel()
    types = {each["name"]: each for each in MODEL["synapse_type"]}
    nodes = {
        each["name"]: nest.Create(each["model"], each["size"], each.get("params"))
        for each in MODEL["population"]
    }
    neurons = sum(list(nodes.values())[1:], nodes["early"])
    for name, each in types.items():
        nest.CopyModel(each["model"], name, each["params"])
    for each in MODEL["stimulus"]:
        generator = nest.Create(each["model"], params={"spike_times": each["spike_times"]})
        nest.Connect(generator, nodes[each["target"]], syn_spec={"delay": 0.1})
    for each in MODEL["projection"]:
        synapse = {"synapse_model": each["synapse_type"], "weight": each["weight"], "delay": each["delay"]}
        nest.Connect(nodes[each["source"]], nodes[each["target"]], syn_spec=synapse)
    recorder = nest.Create("spike_recorder")
    nest.Connect(neurons, recorder)
    meter = nest.Create("multimeter", params={"record_from": ["V_m"], "interval": 5.0, "start": 40.0})
    nest.Connect(meter, neurons[2:])

    nest.Simulate(MODEL["simulation"]["duration_ms"])
    for key, value in changes.items():
        kind, section_name, *_, name = key.split(".")
        section = next(each for each in MODEL[kind] if each["name"] == section_name)
        if kind == "population":
            nodes[section["name"]].set({name: value})
        elif kind == "projection":
            ends = nodes[section["source"]], nodes[section["target"]]
            for connection in nest.GetConnections(*ends, synapse_model=section["synapse_type"]):
                if connection.weight * section["weight"] > 0:
                    connection.weight *= value
        elif section_name == "learning":
            nest.SetDefaults(section_name, {name: value})
        else:
            nest.GetConnections(synapse_model=section_name).set({name: value})
    nest.Simulate(END_MS + 1 - nest.biological_time)

    def rows(device: Any, *more: str) -> list[Any]:
        events = zip(*(device.events[key].tolist() for key in ("times", "senders", *more)), strict=True)
        return sorted(row for row in events if 40 < row[0] <= END_MS)

    learned = nest.GetConnections(synapse_model="learning")
    synapses = zip(learned.target, learned.source, learned.weight, strict=True)
    return {
        "spikes": " ".join(f"{neuron}:{round(time * 10)}" for time, neuron in rows(recorder)),
        "V_m": [round(row[2], 5) for row in sorted(rows(meter, "V_m"), key=lambda row: (row[1] - 1) // 2)],
        "weights": [round(row[2], 5) for row in sorted(synapses)],
    }


nest.verbosity = nest.VerbosityLevel.ERROR
cases = json.loads((HERE / "changes.json").read_text())
lines = [f"{json.dumps(name)}: {json.dumps(simulate(changes))}" for name, changes in cases.items()]
(HERE / "expected.json").write_text("{\n" + ",\n".join(lines) + "\n}\n")
