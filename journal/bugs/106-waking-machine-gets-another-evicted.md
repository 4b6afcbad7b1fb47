# Bug 106: in a shared folder, a waking machine got a healthy one evicted

**Found** by a model that tested 0.4.0 independently, in its test of the running cluster.

**How it showed.** `status` lost a live rank, and its machine was evicted while it simulated.

**Cause.** A launcher in an outdated generation removed status files by that generation's rank numbers. Launchers judged their ranks' health
by those files.

**Fix.** Ranks and their launcher now talk through shared memory (`RankNotes`), so an unwritable status file is no hang either. A status
file is named by the rank's number among all hosts, which no eviction changes, and none is removed. It names its generation, and `status`
ignores earlier ones.

**Test.** `tests/cli/evictions/test_majorities.py`: `a_machine_that_wakes_in_an_old_generation_harms_no_shared_folder`.
