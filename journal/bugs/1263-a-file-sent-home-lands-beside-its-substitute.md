# Bug 1263: a file that is sent home lands beside its substitute

**Found** in 0.8.2's tests by a model that had not written the code, beside [1103](1103-a-kill-between-two-substitute-copies.md).

**How it showed.** Of five disks, disk 1 got a small successor, so its slices went to disk 0, and their other files lay on disk 3. Later disk 1 had room, and disk 3 was lost. The recovery sent the files home to disk 1, and no disk had room to move them apart. The run went on after a notice, though its list had never changed. The loss of the neighbours 0 and 1 then cost all saved steps.

**Cause.** A lone part goes to its usual holder, which is apart only from the part's other usual place. The moves that follow stop the run only for a part with a note, and only a third file brought one.

**Fix.** If the number of disks has not changed, a part also gets the note when its new file is to land in the rack of the old one, though a single disk would be apart. If the moves then find no room, the run stops with status 3 and asks for it.

The third files that follow failed moves brought no note either, so the loss of one of them ended in the notice too. They now get theirs once they are stored. A note before that would stop a run whose changed list finds no room. A kill just between the files and the notes leaves such a part apart, but without a note.

**Not chosen:** sending the file straight to a disk that is apart. The replay waits for files that come home, and the note changes nothing where there is room.

**Cost.** Slices that a changed list has left close may lose a disk before they have moved. If there is still no room to move them, the run now stops, where it gave the notice. So it does if a disk is lost and the list is put in another order at once.

**Tests.** In `SlicesBesideFullDisks`: `StopTheRunIfOnlyItsSubstitutesNeighbourTakesAPartHome` and `StopTheRunIfNoDiskTakesThePlaceOfALostFileThatWasAddedLater`. The finder's script passes, also with a third copy that is lost again.
