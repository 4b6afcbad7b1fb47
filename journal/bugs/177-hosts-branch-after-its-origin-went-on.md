# Bug 177: a host's branch could not resume once its origin had gone on

**Found by.** A model that tested the clients.

**How it showed.** A host that set `RunOptions::origin` from `origin_in()` in every start was refused with "saved for
another model".

**Cause.** `origin_in` gives the origin's present step, and the step is part of the branch's digest.

**Fix.** A branch keeps its first checkpoint. If the folder has a saved one before the given step, whose digest is that
of this model and origin at its own step, the branch goes on from there. That needs no new file, so it mends stored
branches too. A host whose model depends on the step has another digest, and is still refused. If the origin is gone,
`origin_in` has nothing to read, and the host must have kept its result.

**Test.** `Branch.KeepsItsFirstStepIfTheHostAsksAnOriginThatHasGoneOn`.
