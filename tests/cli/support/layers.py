"""A model whose learned weights take much more room than the rest of a checkpoint."""

LAYERS = """
simulation = {{ seed = 7, duration_ms = 300 }}
synapse_type = [{{ name = "learning", model = "stdp_pl_synapse_hom" }}]
population = [
  {{ name = "others", size = {others}, model = "parrot_neuron" }},
  {{ name = "input", size = {sources}, model = "parrot_neuron" }},
  {{ name = "E", size = 100, model = "iaf_psc_exp", params = {{ I_e = 400.0 }} }},
]
stimulus = [{{ model = "poisson_generator", target = "input", rate = 5 }}]

[[projection]]
source = "input"
target = "E"
rule = "fixed_indegree"
indegree = {indegree}
synapse_type = "learning"
weight = 0.001
delay = 1.5
"""
WEIGHT_BYTES = 8 * 100 * 20000


def run_layers(lab, every, *options, others=64, sources=64, indegree=20000, expect=0):
    (lab.path / "m.toml").write_text(LAYERS.format(others=others, sources=sources, indegree=indegree))
    options += ("--checkpoint-every", 15, "--weights-every", every)
    return lab.call("run", "m.toml", "--out", "run", *options, expect=expect)
