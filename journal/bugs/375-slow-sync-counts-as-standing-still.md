# Bug 375: a slow sync counted as a sleep

**Found** by a model that tested the running cluster with slow disks.

**How it showed.** Of two machines, one whose syncs took 0.6 s exited with 3 and said that it had stood still, when the other came back from a reboot.

**Cause.** That of bug 363: it synced its folder to greet the newcomer, and took the gap between two turns for a sleep.

**Fix.** That of bug 363.

**Test.** `a_slow_disk_is_no_sleep_when_the_other_machine_comes_back_from_a_reboot` in `tests/cli/machines/test_slow_greeting.py`.
