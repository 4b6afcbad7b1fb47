# Bug 2702: another program's queue on a link all but stopped the saving

**Found** by a model that tested the fix of [bug 2693](2693-own-copies-fill-the-queue.md), which caused it. No release had it.

**How it showed.** A download shared a link of 40 Mbit/s with a queue of 1 s. A checkpoint's copy then moved at 13 kB/s.

**Cause.** The window shrank whenever a round trip took longer than 250 ms, whoever caused the delay.

**Fix.** A delay that the smallest window meets is not the stream's own. It counts as usual from then on, up to 2 s.
In one run on a busy machine, that stop took 26 s. 0.10.0, which sends everything at once, took 12 and 14 s.

**Test.** `SendWindow.GrowsOnAPathWhoseDelayIsNotItsOwn`.
