# Bug 2656: a chief that was killed before its last answer delayed the script

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The script exited only after the whole `--timeout`.

**Cause.** The next chief told the end again, to machines that had left.

**Fix.** The chief notes that it has told them before it answers the script.

**Test.** `tests/python/test_nest_passing_faults.py`: `a_chief_that_is_killed_after_it_has_told_the_end_does_not_delay_the_script`.
