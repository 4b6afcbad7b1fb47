# Bug 348: `plan` was ten times too high for an edge file with a range of delays

**Found by** a model that tested the fix of bug 313, which caused it. No release had it.

**How it showed.** 269 MB were planned and 27 taken.

**Cause.** Only a file's shortest delay counted as reached, so the plan had rings that no process has.

**Fix.** The survey notes which delays 1, 2, 4 and more rows reach. The plan takes the one that over ten rows a process do, and likewise for a rule.

**What remains,** as in earlier releases. A file whose many targets all lie on few processes, such as every eighth neuron on 8, is planned as if they were spread: 48 MB for 122.
Dealing out the whole sample of bug 313 would show that, but its noise would raise the plans of even files on many processes. It was not built.

**Test.** `test_an_edge_files_long_delays_are_planned_without_rings`, and the expected failure after it.
