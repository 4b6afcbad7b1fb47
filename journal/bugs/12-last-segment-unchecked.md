# Bug 12: the record's last segment was never read

**Found by.** A model that tested saves and disks of 0.4.0 independently.

**How it showed.** A bit that flipped in the last segment left status 0 and "finished", with a record that could not be
read.

**Cause.** The check ran beside the final save, and listed the segments before that had stored the last one.

**Fix.** The keepers read the whole record after the final save, and check that no step is missing. All wait for their
verdict, so damage ends the epoch while every process is still in `run()`, and the recovery restores or recomputes the
steps. This also follows a resume that simulates nothing, whose recovery may have written segments. The reading no
longer overlaps the final save.

**Test.** `Faults.DamageToTheLastSegmentIsMendedBeforeTheRunEnds` in `tests/checkpoint/fault_test.cpp`.
