# Bug 2867: an interrupted keeping left the name of a folder of slices unsynced

**Found** by the fault simulation, with the seed 1050000141, after another change had shifted its timing. By its code, 0.11.0 has it too.

**How it showed.** A recovery was interrupted while it put a kept step's slices into their folder. The next one found all files, and called the step sound. A power loss could then have taken that disk's copies.

**Cause.** It synced the files and their folder, and the names of the checkpoint's folders, but not the folder that holds those of the slices.

**Fix.** A recovery syncs the way to each kind of state that a kept step has.

**Test.** `simulation.MendsKeptStepsWithSlices`, whose seeds are unchanged.
