# Bug 36: a commented header in another order swapped sources and targets

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** `# target,source,weight,delay` below a plain header was skipped.

**Cause.** The check applied only below a commented header, and only after the first row.

**Fix.** It applies below any header, also before the first row. One existing test demanded that such a line be skipped;
that case is gone from `EveryWayToSaveItGivesTheSameModel`, and is demanded to be refused. A stored run keeps the old
reading, and goes on with the network that it began with.

**Test.** `tests/model/edge_meaning_test.cpp`: `ACommentedHeaderInAnotherOrderIsRefused`, which also holds each file to
its old rows under the rules of 0.4.0. `tests/cli/models/test_stored_edges.py` goes on with a folder of that release.
