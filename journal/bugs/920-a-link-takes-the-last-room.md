# Bug 920: a link that only just fits takes the room of the next checkpoints

**Found by.** The model that fixed [bug 811](811-moving-slices-ignores-a-quota.md), sweeping the size of the quota.

**How it shows.** Under a quota below the stored weights, a run stores one last link. The next brief checkpoint is then refused, and so at each `resume`. With a slightly smaller or larger quota, the run goes on. No saved step is lost.
It showed in 5 of 40 cases where the system told no quota, and in 1 of 40 where it did. 0.8.0 stopped in 37 and 2 of them.

**Cause.** Where no quota is told, only a refusal shows the limit, and a saved link cannot be taken back. Besides, the size of a brief checkpoint left out its last batches of items, which are all of a small one.

**Fix.** A process saves weights only while it [holds the room](../refused-writes.md#holding-the-room-to-go-on) for the checkpoints that would follow a refusal. It writes that room once in an epoch, and not at each save.
All of 130 cases then went on: 88 on six disks and 42 on one, half of them with a quota that is told.

The room is finite. A record or a log of spikes that goes on growing fills it at last, and then the run stops as on any full disk.

**Test.** `test_a_run_goes_on_whether_or_not_its_last_slices_just_fit`.

**Since 0.9.0,** a run goes past only the quotas that the system or [`--disk-budget`](../disk-budget.md) tells of. Any other refusal stops it, and loses nothing.
