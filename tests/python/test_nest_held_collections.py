"""A SynapseCollection keeps its connections, and defaults go with values of a Connect's own."""

import pytest
from script_commands import run_text

# The first collection has as many sources and targets as the Connect has connections.
HALVES = """import nest
sources, targets = nest.Create("iaf_psc_exp", 200), nest.Create("iaf_psc_exp", 100)
nest.Connect(sources, targets, {"rule": "fixed_indegree", "indegree": 1}, "tsodyks2_synapse")
some, others = nest.GetConnections(sources[:100]), nest.GetConnections(sources[100:])
left = len(others)
others.weight = 2.0
"""


@pytest.mark.parametrize(
    "action",
    [
        "nest.Disconnect(some); print(0 < left == nest.num_connections)",
        "nest.Simulate(1); some.U = 0.1; print(0 < left == nest.GetConnections().U.count(0.5))",
    ],
    ids=["Disconnect", "set"],
)
def test_a_set_of_other_connections_does_not_widen_a_collection(tmp_path, action):
    result = run_text(HALVES + action, folder=tmp_path)
    assert (result.stdout, result.stderr) == ("True\n", "")


def test_a_default_lambda_may_change_beside_individual_ones(tmp_path):
    text = """import nest, numpy
cells = nest.Create("iaf_psc_exp", 2, {"I_e": [600.0, 700.0]})
rates = numpy.array([[0.01, 0.02], [0.03, 0.04]])
nest.Connect(cells, cells, syn_spec={"synapse_model": "stdp_synapse", "lambda": rates})
nest.Simulate(20.0)
nest.SetDefaults("stdp_synapse", {"lambda": 0.1})
nest.Connect(cells[0], cells[1], syn_spec="stdp_synapse")
nest.Simulate(50.0)
print(sorted(nest.GetConnections().get("lambda")))
"""
    result = run_text(text, folder=tmp_path)
    assert (result.stdout, result.stderr) == ("[0.01, 0.02, 0.03, 0.04, 0.1]\n", "")
