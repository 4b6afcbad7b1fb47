# Bug 297: a part that was damaged before its copying was saved wrong on both disks

**Found by.** A model that reviewed what the fault simulation spares.

**How it showed.** One bit of an unfinished part flipped on its disk. The step was reported as saved, and the next `resume` found it lost.

**Cause.** The copy is the file as it is read back, and nobody checked it.

**Fix.** The machine that takes a copy checks it before it gets its name. If it is damaged, the step is not saved, and the run recovers from the one before.

**Cost.** With several disks, each copy is read once more, from the page cache and beside the simulation. It was not measured.

**Test.** `Retention.APartThatIsDamagedBeforeItIsCopiedIsNotSaved`.
