# Bug 2652: a retried start, or a power loss after a new start, barred all later jobs

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The later job was refused, since the script "reads something that was not read then".

**Cause.** A retry repeated only the changes. So the second of two equal questions got the first one's stored answer, and was never stored. A new start's folder had no earlier reads at all, and relied on a file that nobody synced.

**Fix.** [No fault opens another folder](../scripts-after-any-fault.md#one-folder-for-each-trial). A kept run's transcript now has its questions too, so a retry stores any answers that the folder lacks.

**Test.** `tests/python/test_nest_trials.py`: `a_later_job_goes_on_after_a_killed_program`. `sweep_on_one_machine` in `tests/promises` has the power losses.
