# Bug 1010: write errors at the end of a `Simulate` ended a script

**Found** in 0.8.1 by a model that had not written the code, in its test of the fix of [bug 886](886-write-errors-in-a-restart-end-a-script.md).

**How it showed.** The first machine's temporary folder gave EIO for 3 s, from within a `Simulate` to beyond its end. The call raised a bare `OSError`. So did a first `Simulate`.

**Cause.** The transcript of requests was made and written outside the retries, and an error counted as a failed try only after another fault.

**Fix.** EIO always counts as a failed try. The transcript makes its file at its first write, and tries a write for 10 s, which needs no new start. A lasting EIO therefore ends a call 10 s later than before, as `RunStopped`. A full disk is still told at once.

**Test.** `tests/python/test_nest_passing_faults.py`: `a_spell_of_errors_in_the_scripts_own_files_costs_only_time` and `errors_that_last_end_the_call`.
