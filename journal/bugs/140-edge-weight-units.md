# Bug 140: `weight (nS)` was refused, and wrong units were accepted

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** The right unit onto `iaf_cond_exp` gave "has no column weight", while pA and mV passed onto any
neuron.

**Cause.** The units were a list of two, and were never compared with the target.

**Fix.** All three are known, and each row's target must take the header's. A stored run keeps the old reading, and goes
on with the network that it began with.

**Test.** `tests/model/edge_meaning_test.cpp`: `TheUnitOfTheWeightsMustBeTheirTargets`, which also holds each file to
its old rows under the rules of 0.4.0. `tests/cli/models/test_stored_edges.py` goes on with a folder of that release.
