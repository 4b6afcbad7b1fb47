# Bug 1103: a kill between a file's two substitute copies leaves it in one rack

**Found** in 0.8.2's tests by a model that had not written the code. It came with the fix of [bug 1060](1060-a-tight-disk-put-both-copies-in-one-rack.md); 0.8.1 stops in that recovery.

**How it showed.** A file of slices was to pass a tight disk for two others, and a process was killed when only one had it. The next recovery gave a notice, and the run saved on. The loss of half of the list then cost all saved steps.

**Cause.** The file was on two disks, so the mending took it for whole. The moves that follow try only opposite disks, and had no room there.

**Fix.** After the moves, each file is judged by where its copies lie. One that is still close gets further copies on any disks that make it apart, whatever has brought it there. No file is removed for that. If a quota refuses one, the new copies are taken back, and other disks are tried, up to eight times.

**What is open.** If no such disks have room, the run still goes on after the notice, where it should stop. A recovery that a refusal has stopped between the two copies leaves the same state as a kill.
A changed list leaves files in the same state, and there the run must go on. The marks name the new list before the files move, so the next recovery cannot tell the two apart. That needs a stored fact, such as a list's first epoch in the mark, and was not built.

**Tests.** `SlicesBesideFullDisks.GetTheSubstituteThatAKillHasLeftOut`. `StopTheRunIfNoDiskTakesTheSubstituteThatAKillHasLeftOut` is the expected failure.
