# Bug 1742: the loss of an old segment could not be accepted

**Found by.** A model that tested the spread record of 0.9.0 independently, before the release.

**How it showed.** All copies of an old segment were damaged. The run found that at its end, and asked for `--accept-lost-steps`. With that option it went on, and gave the same advice at its end, time and again.

**Cause.** The option holds only for a command's first recovery. That left the old segments unread, and so saw no loss.

**Fix.** A recovery with that option reads the whole record.
The option could instead have held for the whole command, but would then accept losses that come days later.

**Test.** `LongRecord.IsComputedAgainOnceTheLossOfAnOldSegmentIsAccepted`.
