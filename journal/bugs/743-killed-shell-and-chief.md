# Bug 743: a kill of the chief's shell, and later of the chief, ended a script

**Found** before the release of 0.8.0 by a model that had not written the code, in its histories of faults.

**How it showed.** The next call raised "the process that links the script to the other machines was killed".

**Cause.** Since the fix of bug 621 the shell restarts the chief, but nothing restarted the shell.

**Fix.** The script holds the chief's memory too. If it finds both gone, it starts them again and repeats its question under a new number. Between two runs, the other machines wait up to `--timeout` for that.

**Test.** `tests/python/test_nest_passing_faults.py`: `a_chief_that_is_killed_with_its_shell_is_replaced_too`.
