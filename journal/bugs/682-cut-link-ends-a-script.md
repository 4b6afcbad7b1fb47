# Bug 682: one cut link ended a script on all machines

**Found** before 0.8.0 by a model that had not written the code, and tested histories of faults.

**How it showed.** A script ran on eight machines with `--evict-after`. The link between the first and the last, which no spikes take, was cut for longer than `--timeout`. All exited with 3, and blamed a signal.

**Cause.** A machine that had no word from the script for `--timeout` sent its launcher SIGTERM. That launcher was still part of a healthy run, which took it for the user's stop.

**Fix.** Such a machine leaves only once its launcher has ended. The run has its own timeouts for a lost first machine, and evicts the far end as soon as it needs the link. The next run leaves the machine out too.
Killing the launcher instead would have cost an eviction that nothing needs, or the script if there is no `--evict-after`. The cost is that a machine which is still cut off when the script ends waits `--timeout` from then.

**Test.** `a_machine_that_hears_nothing_of_the_script_does_not_stop_its_run` in `tests/python/test_nest_machine_links.py`.
