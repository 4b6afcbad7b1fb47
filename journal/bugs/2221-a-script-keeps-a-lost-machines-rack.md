# Bug 2221: a script's next run kept a lost machine's rack

**Fixed in 0.10.0.** Found in 0.9.0 by the model that gave [spares to scripts](../spares.md#scripts), by reading.

**How it showed.** A script with `--racks` lost a machine. Its next run was refused, since the racks were named for more machines than the list had.

**Cause.** The crew shortened the list and the processes, but not the racks.

**Fix.** It takes the racks and spares from the code that prints a shorter list's command.

**Test.** `test_a_machine_that_a_run_has_begun_without_waits_for_the_next` in `tests/python/test_nest_spares.py`.
