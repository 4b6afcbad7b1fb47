# Bug 1384: a refused start lengthens a log of changes

**Found** by the fault simulation, in one of 20,000 histories. Its seed, 2000013264, has since taken another course, but the real program shows the bug.

**How it shows.** A script's run and a copy of it go on with different changes. A start joins a folder of the copy with one of the run, whose log ends before the two parted. The witness refuses that start, but the shorter log has by then got the copy's changes.
The next `resume` of the run is refused, since that log "differs from the log with which the run has gone on". It says which files to remove. No saved step is lost.

**Cause.** `SteeredEngine::connect` gives every machine the longest log. The recovery, and so the claim, comes after that.

**First fix.** A refused command cut the log back to where it had ended. A start that was killed or failed before its refusal still left the longer log.

**Fix.** The first rank holds the longest log as a draft, and reads it from there. It installs that, and gives it to the other machines, only when the recovery loads a state, which is after the claim and before the first mark. So the cutting is gone.
A script that returns still gets the log at once, since it must read it.

**Test.** `test_a_refused_start_leaves_no_changes_of_the_other_history` and `test_nor_does_a_start_that_fails_before_the_witness_has_answered` in `tests/python/test_nest_machine_histories.py`.
