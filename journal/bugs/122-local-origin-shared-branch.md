# Bug 122: an origin on local disks could not be branched into a shared folder

**Found by.** A model that tested the operator's tools of 0.4.0 independently.

**How it showed.** All machines exited with 2, and said that no disk held the state, though the origin's folders were
intact.

**Cause.** Machines that share the branch's folder were taken to share the origin's, so only the first listed it.

**Fix.** An origin is only read, so it takes no probes. But only one disk has `part0.state` of its checkpoint: machines
of a site that see that file share the folder, and every other lists its own. Letting each machine list and check a
shared origin would have grown with the square of the machines.

**Test.** `Branch.MayShareAFolderThoughItsOriginDoesNot` in `tests/checkpoint/branch_test.cpp`.
