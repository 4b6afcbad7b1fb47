# Bug 326: an old disk on host 0 threw the healthy machines out

**Found** by a model that tested the fix of bug 259, which caused it. No release has it.

**How it showed.** Host 0 had the folder of an earlier try. The two that held the run exited with 2.

**Cause.** Of different runs, the earliest machine's always counted.

**Fix.** The run that most folders hold counts, and the earliest machine only breaks a tie. In a tie nothing tells an earlier try from a younger run's
folder that was named by mistake; neither side has a majority, so nothing is lost.

**Test.** `test_a_first_disk_from_an_earlier_try_is_the_one_that_leaves` in `tests/cli/witness/test_old_disks.py`.
