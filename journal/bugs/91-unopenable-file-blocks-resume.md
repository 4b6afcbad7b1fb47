# Bug 91: one file that could not be opened stopped every resume

**Found by.** A model that tested saves and disks of 0.4.0 independently.

**How it showed.** With one damaged inode on one of three disks, all machines exited with 3 at every resume, even for a
file that was not needed.

**Cause.** Only a failed read counted as damage. A failed open, size, listing, rename or removal ended the run.

**Fix.** The disk throws `BrokenFile` for the errors that show a broken file, such as `EIO` and `EBADMSG`. A stored file
then counts as damaged, a checkpoint's folder as empty, and what cannot be removed stays. A broken segment may keep its
name, so its steps are stored anew under the later epoch, which outranks it. A lack of descriptors, memory or permission
ends the run with 3, now also in a read, since intact steps would otherwise be recomputed.

**Test.** `Retention.AnyBrokenFileOrCheckpointOnOneOfSeveralDisksIsMended` and
`ASummaryThatCannotBeOpenedComesFromTheOtherKeeper` in `tests/checkpoint/retention_test.cpp`.
