# Bug 690: on one disk, a mended copy stayed distrusted

**Found** by a model that read the recovery while it finished the fix of [bug 647](647-one-folder-holds-both-copies.md).

**How it showed.** A recovery mended a damaged copy of a link. Later in the same command, that link's part was lost. The run went back from step 90 to 40, although the copy was intact.

**Cause.** A process distrusts a damaged file by its name, and forgot that after the mending only for the folder of a link's parts. The copies had since moved to a folder of their own.

**Fix.** It now forgets it for both folders, and on one disk also for an anchor and a branch's first checkpoint, which are mended in the same way.

**Test.** `SavedSlices.OnOneDiskOutlastAPartWhoseCopyWasMendedInTheSameCall`.
