# Bug 37: a contradicting column was ignored if its title had a unit or capitals

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** `tau_rec (ms)` or `TAU_REC` said 100, and the synapses ran with 800. A `synapse_type` of `β` passed
as empty. While mending it: `inf` agreed with every value.

**Cause.** Parameters' titles were compared as they were spelt, a field without ASCII letters was absent, and the
tolerance was relative to the field's own value.

**Fix.** `edge_titles.cpp` matches a title in any case, and a time constant's with a unit; one in other units than ms is
refused. The exact spelling goes first, since `U` and `u` differ. A position such as `x (mm)` stays ignored. A stored
run keeps the old reading, and goes on with the network that it began with.

**Test.** `tests/model/edge_meaning_test.cpp`: `AFurtherColumnMustAgreeHoweverItsTitleIsSpelt`, which also holds each
file to its old rows under the rules of 0.4.0. `tests/cli/models/test_stored_edges.py` goes on with a folder of that release.
