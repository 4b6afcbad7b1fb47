# Bug 9: an interrupted save needed room for a fourth checkpoint

**Found by.** A model that tested saves and disks of 0.4.0 independently.

**How it showed.** After one kill during a save, every resume on a disk of the stated size ended with "No space left on
device".

**Cause.** Every checkpoint after the loaded one stayed until the run had passed it, since the user might bring back its
files. That included the parts of a save that never counted.

**Fix.** If nothing is lost, a recovery first removes the incomplete checkpoints of the agreed mark's epoch that lie
beyond it, and what a later recovery had begun to rewrite. That comes before the new mark, since only the old one shows
that they were never saved. Removing all beyond the mark would be wrong, because a loss takes the mark back. For that
reason a folder in which 0.4.0 has already tried again keeps the earlier tries' parts until the run has passed them.
Bases beyond the loaded step go too.
A kill between a save and its clean-up leaves three whole checkpoints, so a recovery that must store one anew first
removes the oldest.

**Test.** `Retention.AnInterrupted*` in `tests/checkpoint/retention_test.cpp`, and the fault simulation's check of
the disks after each recovery.
