# Bug 475: on one machine or a shared folder, a run that stands still on a hung disk says `running`

**Found by.** A model that tested the fix of bug 472. Release 0.5.0 does the same with a fixed period.

**How it shows.** The step stands still. At `--progress-timeout`, a run of several processes logs "the wait is over", and it exits only once the sync returns. One process says nothing. Nothing saved is lost.

**Cause,** by reading. The saver's task, which hangs in its sync, is joined before the fault is logged or the state set. With one process, the wait for it has no limit.

**Why it is open.** No fix was tried.

**Test.** `a_run_that_stands_still_on_its_only_disk_is_not_running` in `tests/cli/disks/test_slow_disks.py`, which is expected to fail.

**Mended.** Each rank watches its own calls to the disk; see [one bad machine](../one-bad-machine.md).
