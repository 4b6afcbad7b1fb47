# Bug 2545: a chief that was killed with its shell as the script ended left the other machines waiting

**Found** before the release of 0.10.0 by `a_chief_that_is_killed_with_its_shell_is_replaced_too`, which failed once on a loaded machine. 0.9.0 has the same code.

**How it showed.** The script ended with 0 and the right results. The other machine kept "waiting for the script", which ends after `--timeout` with status 3.

**Cause.** The fix of bug 743 repeated every question but the last. Before it sent the end, the script looked once whether the chief had hung up, and then took any hang-up for success. A killed process can hold its socket for a moment longer, and the kill can also come after the look.

**Fix.** The chief answers the end once it has told the others, and the script asks it like any other question. So without an answer, it starts a new chief and asks again.

**Test.** `tests/python/test_nest_passing_faults.py`: `the_end_is_told_though_chief_and_shell_are_killed_before_they_read_it` pauses both, lets the script send its end, and then kills them. The test that found the bug is unchanged.
