# Bug 1121: a log that all disks had lost ended a script

**Found** in 0.8.2's tests by a model that had not written the code. 0.8.1 has it too.

**How it showed.** After a save, a script's machines lost `changes.log` and its spare in their shared folder, or each on its own disk, and rank 0 was killed. The script's call raised `InputError`.

**Cause.** A log that lacks changes before a saved step was called bad input also while the script, which has them all, was still there. The fix of [1091](1091-a-lost-log-ended-a-script.md) covered only later changes.

**Fix.** While a script drives the run, this is a fault, so its machines start anew. On one machine the call raises `RunStopped`. `resume` and the other commands still refuse with status 2.

**Test.** `test_a_script_starts_anew_if_all_machines_lose_the_log` in `tests/python/test_nest_log.py`.
