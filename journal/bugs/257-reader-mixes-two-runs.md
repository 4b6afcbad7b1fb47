# Bug 257: a reader went on in the next run of its folder's name

**Found by.** A model that tested the operator's tools and the disks of 0.5.0.

**How it showed.** While `spikes run` was under way, the folder was moved or removed and another run took its name. The output was one run's up to a
segment's end and the other's from there, with status 0.

**Cause.** A reader compared the segments' digests only when it opened. When a segment was gone it listed the folder anew, as after a merge. Commands
that read twice also opened the record by its name again.

**Fix.** Every segment must have the digest of the first listing. A `RecordWriter`'s segments have none, but are never merged, so one that goes is
an error. A second pass checks that the name still leads to the same folder.

**Test.** `Readers.NeverGoOnInTheNextRunOfTheirFoldersName`, the test after it, and `OutputTest.ASecondPassNeverReadsTheNextRunOfTheFoldersName`.
