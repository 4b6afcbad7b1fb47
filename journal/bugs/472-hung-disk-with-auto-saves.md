# Bug 472: with `--checkpoint-every auto`, a disk whose syncs hang is neither evicted nor named

**Found by.** A model that tested the last fixes of 0.5.1. It is a remainder of bug 281. Release 0.5.0 has it too.

**How it showed.** One host's syncs hang. The run stays `running`, `done_step` rises, `last_saved_step` does not, and no log says anything, whatever `--evict-after` and `--progress-timeout` are.
One machine alone does the same. No saved step is lost, but all later work stays unsaved. With `--checkpoint-every 300`, the host is evicted.

**Cause.** `IntervalLoop::cast_ballot` votes `not_yet` for as long as a save is pending, so the main channel never stalls, and `Watch::find_stall` counts a wait in the background
only while it does.

**Fix.** A pending save puts the next off for 270 s at most, or for `--progress-timeout` if that is less. Then the loop waits for it, as with a fixed period, and the usual limits apply.

**Cost.** The simulation stands still for the rest of a save that takes longer, and a stall that then outlasts `--progress-timeout` ends the run. One machine alone still says `running`: [bug 475](475-hung-disk-of-one-machine.md).

**Test.** `a_hung_disk_is_evicted_with_automatic_saves` in `tests/cli/disks/test_slow_disks.py`, which failed before.
