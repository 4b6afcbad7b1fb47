# Bug 437: a host's branch could not resume after one lost disk, or one lost mark of its origin

**Found by.** A model that tested the library of 0.5.1 before its release.

**How it showed.** The guide had every process call `origin_in()`. On a machine with an empty disk that threw at every start, although the other machine had the origin and the whole branch.

**Cause.** `origin_in()` reads one folder, and `run()` wanted its result from all processes.

**Fix.** The host gives only the folder, as the guide now says, and `run()` takes the latest step that any machine knows. Without a mark, the origin's files still name its model, which is enough for a branch that has begun.
A collective `origin_in()` was rejected: a replaced process would call it while the others are inside `run()`.

**Cost.** One reduction in each epoch of such a branch. A host that still calls `origin_in()` gets its documented error on that machine.

**Tests.** `Branch.FindsItsOriginOnAnyMachineIfOnlyItsFolderIsGiven` and `Branch.GoesOnButNeverBeginsIfItsOriginHasLostItsMark`. Both failed before.
