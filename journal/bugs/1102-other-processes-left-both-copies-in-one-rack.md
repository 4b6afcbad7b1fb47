# Bug 1102: with other processes, a tight disk left both copies of slices in one rack

**Found** in 0.8.2's tests by a model that had not written the code, beside [bug 1060](1060-a-tight-disk-put-both-copies-in-one-rack.md). 0.8.1 has it too.

**How it showed.** A lost disk got a smaller successor, and the run was resumed on the same list with another `--processes`. It gave a notice, and saved on. The loss of two neighbours, or of one machine with two disks, then cost all saved steps.

**Cause.** A file that other ranks had written went to the disk with most room, wherever that was. The recovery relied on the moves that follow, which try only opposite disks, and give up after two refusals.

**Fix.** If the run has as many disks as its newest mark tells, such a file is meant for the roomiest disk that is apart from its own. From there the rule of bug 1060 holds: it passes that disk only for others that are as safe, and else a refusal stops the run.
With another number of disks the first place is still only a stopover, since all files are paired anew. What those moves leave close now gets [further copies](1103-a-kill-between-two-substitute-copies.md).

**Cost.** Some recoveries below the stated room now stop, and lose nothing. Of 45 drawn ones with other processes, 9 had gone on to a loss. Now 3 of those go on safely, and 6 stop.

**Tests.** `SlicesBesideFullDisks.OutlastEachRackThoughOtherProcessesMendThem` and `StopOtherProcessesThatHaveNoSafePlaceForThem`.
