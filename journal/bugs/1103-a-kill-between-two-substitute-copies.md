# Bug 1103: a kill between a file's two substitute copies leaves it in one rack

**Found** in 0.8.2's tests by a model that had not written the code. It came with the fix of [bug 1060](1060-a-tight-disk-put-both-copies-in-one-rack.md); 0.8.1 stops in that recovery.

**How it showed.** A file of slices was to pass a tight disk for two others, and a process was killed when only one had it. The next recovery gave a notice, and the run saved on. The loss of half of the list then cost all saved steps.

**Cause.** The file was on two disks, so the mending took it for whole. The moves that follow try only opposite disks, and had no room there.

**Fix.** After the moves, each file is judged by where its copies lie. One that is still close gets further copies on any disks that make it apart, whatever has brought it there. No file is removed for that. If a quota refuses one, the new copies are taken back, and other disks are tried, up to eight times.

If no such disks had room, the run still went on after the notice. A changed list leaves files in the same state, and there the run must go on. So did the later loss of one of the two substitutes, without any kill.

So a recovery now stores a fact. Before a part gets a third file, each disk that has or gets one writes an empty note, `partP-disksN.apart`, into the link's folder. If a noted part is still close after all moves, on as many disks, the run stops with status 3 and asks for room. A recovery without third files writes no note, and only one that would give the notice reads them.

**Not chosen:** the list's first epoch in the mark. The marks of released versions lack it, so the first recovery of an upgraded run would have stayed unsafe. Links that are older than the list, but were moved apart, would have too.

**Cost.** The notes count disks, since a successor may have another name. So if the list is only put in another order, a noted part that has no room to move stops the run too.

**Not covered,** by reading: a part to which a save gave three files, as after an eviction, has no note. If it loses one, and no disk has room for another, the run goes on after the notice, as in 0.8.1.

**Tests.** In `SlicesBesideFullDisks`: `GetTheSubstituteThatAKillHasLeftOut`, `StopTheRunIfNoDiskTakesTheSubstituteThatAKillHasLeftOut` and `StopTheRunIfNoDiskTakesThePlaceOfALostSubstitute`. The second once made its state by renaming files, which leaves no note. It now ends a real recovery before the last substitute gets its name.
`ThirdFilesUnderAQuota` shows that a part which only gained a file keeps it when the moves go back.
