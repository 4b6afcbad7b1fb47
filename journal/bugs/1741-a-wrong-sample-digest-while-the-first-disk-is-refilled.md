# Bug 1741: an old run got a wrong sample digest if its first disk was lost

**Found by.** A model that tested the spread record of 0.9.0 independently, before the release.

**How it showed.** Release 0.5.1 stored 80 MB of samples on four disks, and the first was lost. `resume` finished with the right record, but its `sample_digest` differed from the reference's.
The checkpoints kept that digest, so a later proof of the record by its digests would have failed.

**Cause.** Such checkpoints have no digest of the samples, so a recovery takes it from the first disk's record. That disk now had only the head, and the rest was still to come.

**Fix.** That recovery refills the first disk before it counts. This happens once in a run's life.

**Test.** `LongRecord.GivesAnEarlierFormatTheDigestOfAllSamplesThoughTheFirstDiskIsLost`.
