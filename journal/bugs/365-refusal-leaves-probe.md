# Bug 365: a refusal by the ranks could leave a machine's probes in the folder

**Found by.** CI, where `machines_that_share_only_one_of_them_are_refused` failed once. A model repeated it by pausing random processes for some milliseconds.

**How it showed.** All machines exited with 2, but `checkpoints/` and `record/` kept a file `machineN-epochE.probe`.

**Cause.** All ranks learn of such a refusal from one collective, and each then removed its probes. The first to finish it aborts the run, and a rank that hears
that first never gets the collective's result. Also, a launcher kills a rank that is still at work a second after another has failed.

**Fix.** The search for sites is now inside the one handler that removes the probes after any refusal, the process's own or a peer's.
The last member to leave a refused folder also removes the probes that it did not find there.

**Test.** `Running.LeavesNoProbeIfAPeersRefusalOvertakesTheSearchForSites`, and `test_a_refusal_leaves_nothing_of_a_rank_that_is_slow_to_end` in `tests/cli/folders/test_linked_folders.py`.
