# Bug 802: a column `syn_type` that named another synapse model was ignored

**Found** by a model that had not written the code, in its test of the clients.

**How it showed.** Rows whose `syn_type` said `stdp_synapse` were loaded as static synapses.

**Cause.** Only `synapse_type` and `synapse_model` were known titles.

**Fix.** `syn_type` and `syn_model` are checked if their cell names a synapse type of the model file, or a synapse model that exists here. To check every cell would refuse tables of anatomy, whose cells say `chemical` or `113`.
The same lead named two more titles. `receptor_id` was already checked. `weight.1` stays ignored beside `weight`, since just one column has that name, and pandas' output must load.

**Test.** `EdgeGrammar.AColumnOfKindsOfSynapsesMayNameNoOtherType`.
