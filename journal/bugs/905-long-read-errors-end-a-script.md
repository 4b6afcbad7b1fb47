# Bug 905: read errors of over 10 s on a further machine ended a script

**Found by.** A model that tested 0.8.0 left it as a lead.

**How it showed.** No file could be opened on the second machine for 20 s, and the script's call raised `RunStopped`. A machine that is lost outright has until `--timeout`.

**Cause.** That machine failed each new start at once, which used up the [two retries](742-read-errors-end-a-script.md).

**Fix.** A machine that cannot look into the new run's folder now waits for its disk, for a second less than `--timeout` in all. That leaves no further folders. A lasting fault is told at once on that machine, but raises only after that time.
A disk that fails only later calls, such as writes, still gets only the two retries.

**Test.** The case of 20 s of `test_some_seconds_of_read_errors_on_one_machine_cost_only_time` in `tests/python/test_nest_passing_faults.py`.
