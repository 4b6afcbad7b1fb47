# Bug 412: a machine that no longer kept the record gave a crashed call's spikes

**Found by.** A model that tested the fix of [bug 372](372-reader-gives-unsaved-segment.md).

**How it showed.** After a crash the first machine became the third, and the host computed the steps otherwise. A reader on that machine gave the crashed call's spikes. The first two machines had the right ones,
and the simulator was not affected.

**Cause.** Segments that reach beyond the recovery's step stay there, and each mark listed them.

**Fix.** With [bug 411](411-mark-adopts-a-crashed-segment.md), such a machine's marks have the first machine's epochs. Its own epoch for all steps after the recovery's would not do: the next call starts behind those steps. Its own epoch for all steps would
hide the keepers' segments once the folders are merged.

**Cost.** A former keeper also stops giving saved steps that the first machine has copied or merged since. It then reads like any third machine.

**Test.** `FormerKeeper.*`.
