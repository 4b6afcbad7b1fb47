# Bug 348: `plan` was ten times too high for an edge file with a range of delays

**Found by** a model that tested the fix of bug 313, which caused it. No release had it.

**How it showed.** 269 MB were planned and 27 taken.

**Cause.** Only a file's shortest delay counted as reached, so the plan had rings that no process has.

**Fix.** The survey notes which delays 1, 2, 4 and more rows reach. The plan takes the one that over ten rows a process do, and likewise for a rule.

Earlier releases also planned a file as if its targets were spread, when they all lay on few processes, such as every eighth neuron on 8: 48 MB for 122. The survey now keeps
8,192 of the sampled targets. They are dealt out only if some process has five standard deviations too many, since their noise would raise the plans of even files.
On 256 processes that shows from about twice the even share.

**Cost.** Four bytes a row on each process, up to 32 kB a file.

**Test.** `test_an_edge_files_long_delays_are_planned_without_rings` and `test_the_plan_is_of_the_process_that_has_all_of_an_edge_files_targets`.
