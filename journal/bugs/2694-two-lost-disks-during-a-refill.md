# Bug 2694: two lost disks during a refill cost all saved steps

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The first of four disks was replaced. The run recovered, saved and was stopped. The loss of two disks, which the manual allows, then cost all steps.

**Cause.** The recovery counted the first disk among the three that hold each stripe of the record, though it put that copy off until the refill.

**Fix.** Each stripe has its three copies on other disks than the first, whose own copy only serves the readers. A `resume` adds the copy that a run of 0.10.0 lacks.

**Test.** `LongRecord.IsSafeWhileTheFirstDiskIsRefilledAndWholeThereAtTheEnd` loses each pair of opposite disks. The simulation counts three copies after each recovery on four or more disks.
