import nest

neurons = nest.Create("iaf_psc_exp", 10, {"I_e": 900.0})
nest.Connect(neurons, neurons, syn_spec={"synapse_model": "stdp_synapse"})
nest.Simulate(50.0)
nest.GetConnections(source=neurons[:3], target=neurons).weight = 10.0
print(sum(nest.GetConnections(target=neurons).weight))
