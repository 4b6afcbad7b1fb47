"""Short runs of ten neurons, which --set varies."""

MODEL = """
simulation.duration_ms = 100
synapse_type = [{ name = "own", model = "static_synapse" }]
population = [{ name = "E", size = 10, model = "iaf_psc_exp", params.I_e = 500 }]

[[projection]]  # too weak to move a spike
source = { first = 1, last = 2 }
target = { first = 3, last = 4 }
rule = "one_to_one"
synapse_type = "own"
weight = 0.001

[[recorder]]
name = "W"
model = "weight_sampler"
target = "E"
synapse_type = "own"
interval = 20
"""
METER = '[[recorder]]\nname = "{}"\nmodel = "multimeter"\ntarget = "E"\nrecord_from = {}\n'
LEARNING = "synapse_type.own.model=stdp_pl_synapse_hom"


def sets(*assignments):
    return [word for each in assignments for word in ("--set", each)]


def run(lab, out, *assignments, model=MODEL):
    (lab.path / "m.toml").write_text(model)
    lab.call("run", "m.toml", "--out", out, *sets(*assignments))
