# Bug 2400: a spare kept a checkpoint that its script had taken back

**Found** before any release, by the model that tested [spares for scripts](../spares.md#scripts), when it lost a machine before a later job's first save.

**How it showed.** A script went on in a later job with more `--spares`. When a spare took a lost machine's place, the script failed, since "the checkpoint of step 606 needs machines that have left".

**Cause.** The later job [removes the earlier one's last checkpoint](1870-a-taken-back-checkpoint-stays.md), but only on the machines that work. A machine that had just become a spare still had its part, and said that this step was saved.

**Fix.** In a script's run, a disk with the saved state goes on working even if `--spares` is raised. The script's next run has all its spares.

**Test.** `test_more_spares_in_a_later_job_keep_no_checkpoint_that_the_script_takes_back` in `tests/python/test_nest_spares.py`.
