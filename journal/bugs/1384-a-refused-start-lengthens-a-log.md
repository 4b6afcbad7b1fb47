# Bug 1384: a refused start lengthens a log of changes

**Found** by the fault simulation, in one of 20,000 histories. Its seed, 2000013264, has since taken another course, but the real program shows the bug.

**How it shows.** A script's run and a copy of it go on with different changes. A start joins a folder of the copy with one of the run, whose log ends before the two parted. The witness refuses that start, but the shorter log has by then got the copy's changes.
The next `resume` of the run is refused, since that log "differs from the log with which the run has gone on". It says which files to remove. No saved step is lost.

**Cause.** `SteeredEngine::connect` gives every machine the longest log. The recovery, and so the claim, comes after that.

**Fix.** A refused command already puts back the small files that it has changed. Now the last member to leave a folder also cuts the log and its spare back to where they ended when it came.
It does so only if the folder shows no new epoch, no script is being served, and the log was read without an error. So nothing rests on the entries that go, and their source still has them.

**What remains open.** A start that is killed between the copy and its refusal, or that ends with status 3 there, leaves the longer log. The next `resume` then names the files to remove.
To close that, the first rank would have to hold the longest log aside until the claim. `Simulation` has no call between the claim and the first mark that every recovery makes.

**Test.** `test_a_refused_start_leaves_no_changes_of_the_other_history` in `tests/python/test_nest_machine_histories.py`. `test_nor_does_a_start_that_fails_before_the_witness_has_answered` is an expected failure.
