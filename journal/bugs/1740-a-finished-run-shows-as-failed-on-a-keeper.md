# Bug 1740: a finished run showed as failed on the keepers of its record's head

**Found by.** A model that tested the spread record of 0.9.0 independently, before the release.

**How it showed.** A short run on four disks was extended with `--checkpoint-every never`, so its record outgrew the head after the last save. All exited with 0.
On two machines, `status` then said `failed`, and `spikes` gave the record up to that save as of an unfinished run, with status 0.

**Cause.** Once the record is spread, a keeper's mark has a `held` of 0. With the same epoch and saved step, that ranks below the mark before it, which therefore stayed and counted.

**Fix.** A keeper removes its own last mark if that outranks the new one. The order of marks stays, since merged folders and earlier releases go by it.

**Test.** `LongRecord.EndsOnAllDisksIfItOutgrowsItsHeadAfterTheLastSave`.
