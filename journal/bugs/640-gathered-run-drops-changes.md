# Bug 640: a gathered kept run went on without the script's changes

**Found** in 0.7.1 by a model that had not written the code, and tested the operator's tools.

**How it showed.** An evicted machine of a script's run was told to copy the other folders into its own. It then went on from their last step, with its own old log, and exited with 0.

**Cause.** A copied folder gave its checkpoints, record and options, but not its log. The old log passed for a whole one, since the refused command had ended it ([bug 641](641-refused-resume-ends-a-log.md)).

**Fix.** Once the two folders are known to have [one history](517-advice-joins-two-histories.md), the longer log is taken in, before the steps that rest on it.
So is the longer duration, which a script stores without a new revision. Without it, `branch` said that the run had ended without a checkpoint.

**Test.** `tests/python/test_nest_machine_histories.py`: `an_evicted_machine_takes_the_changes_from_the_folders_that_it_is_told_to_copy`.
