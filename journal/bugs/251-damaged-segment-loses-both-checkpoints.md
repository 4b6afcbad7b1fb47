# Bug 251: on one disk, a damaged segment lost both kept checkpoints

**Found by.** It stood in the manual as a limit, and was what remained of [bug 41](41-one-anchor-for-both-checkpoints.md).

**How it showed.** One flipped bit in an early segment made a run recompute from step 0. A branch whose origin was gone could not go on at all.

**Cause.** A checkpoint needs the record up to its step, and one disk had that only once.

**Fix.** The only keeper also keeps what a second one would, as `*.spikes.copy`. The two series are written together, but merged, checked
and mended each by itself, with the code that two disks use. So a recovery fills a gap in either from the other, and gives an earlier
release's folder its copies. Once the record is on two disks, they go. 0.5.0 ignores them, and readers do too.

Copies byte for byte, as of an anchor, would have needed rules of their own for a crash within a merge. A subfolder would have
changed what scripts find in `record/`.

**Cost.** On one disk: twice the record's room, one more sync for each segment, each merge twice, and twice the reading at a recovery and at the end.

**Test.** `tests/cli/saving/test_one_disk.py` harms each file of four runs in turn, and fails with 0.5.0. Also
`Retention.OnOneDiskAnyFileOfTheRecordMayBeDamagedGoneOrBroken` and `TheRecordIsCopiedOnlyWhileItIsOnOneDisk`. The fault simulation now lets a
segment rot on a single disk: without the copies, 41 of its 3,000 seeds fail.
