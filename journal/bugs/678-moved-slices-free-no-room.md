# Bug 678: after a new list, disks with the stated room take no more slices

**Found** by a model that had not written the code, testing the fixes to storage. No release had it.

**How it showed.** A learning run went from 2 machines to 6, each with the stated room. After three links it said that it lacked room, and stored no more, so its replay grew.

**Cause.** The moves (512) evened out only each disk's total. One pair of disks got the oldest links, and the others the newest. New links fill all disks alike, but dropping an old one freed room only on that pair.

**Fix.** The moves even out the load of the links so far, at every link. That may send more than before, which was not timed.

**Test.** `SitePairs.ShareOutOldAndNewLinksAlike`.
