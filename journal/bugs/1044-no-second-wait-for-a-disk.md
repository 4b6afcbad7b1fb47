# Bug 1044: a script's further machine did not wait for its disk a second time

**Found** as a lead by a model that read 0.8.1, and reproduced by another.

**How it showed.** Read errors outlasted `--timeout`, and the script caught the `RunStopped`. The disk came back, and failed again as the next call began. That call got no wait, and raised after its two retries.

**Cause.** The wait of [bug 905](905-long-read-errors-end-a-script.md) was renewed only once a run had started.

**Fix.** Between runs, the machine keeps looking into its folder, and renews the wait as soon as that works. The retries of one call still share a wait while the fault lasts.

**Test.** `test_a_disk_that_has_come_back_is_waited_for_again` in `tests/python/test_nest_passing_faults.py`. It takes about 15 s, since a timeout must pass.
