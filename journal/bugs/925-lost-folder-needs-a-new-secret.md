# Bug 925: a lost folder needs a new secret, though no machine was replaced

**Found** in 0.8.0 by a model that ran the scripts of all known bugs.

**How it showed.** One of two folders was removed, and the same machines were resumed. They exited with status 2.

**Cause.** [The demand for a new secret](../replaced-machines.md#the-rule) counted only folders, and an empty one may be a successor's.

**Fix.** [The machines' memory](../replaced-machines.md#the-same-machines) shows that none was replaced. That costs one more note in `/dev/shm` for each machine.

**What remains.** If half of the disks are lost, and one of their machines has also rebooted, the run still asks for a new secret. It then looks exactly like [bug 567](567-resuming-a-replaced-machine.md), in which going on loses saved steps.
So does the first `resume` of a run of 0.8.0, which noted no meetings.

**Tests.** `machines_that_have_only_lost_their_folders_need_no_new_secret` in `tests/cli/test_replaced_machines.py`. The two after it show that a replaced machine gains nothing.
