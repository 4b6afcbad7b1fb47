# Bug 1293: a latecomer that is killed and resumed takes a gathered trial's options

**Found** in the tests of 0.8.2 by a model that had not written the code. 0.8.1 has it too. **Open,** with no fix tried. Its symptom and remedy are those of [1255](1255-a-late-trial-ends-the-waiting-machines.md).

**How it shows.** A new disk with a gathered trial joins waiting machines, is killed while it waits for another, and is resumed. The healthy machines exit with 3. A `resume` of all goes on rightly.

**Cause.** At the second start the folder has a `run.json`, so the intake on entry takes the trial's options under their higher revision. The fix of bug 1250 covers only the first start.

**Weighed, not tried.** The intake on entry could keep the folder's options. But it must take those of a gathered folder that has truly gone on, and the folder stores nothing that tells the two cases apart.

**Fixed** in 0.9.0, by [deleting the guesses](../witness-alone.md). A start takes in no folder any more; `spikemux gather` does that beforehand.

**Test.** `an_intake_that_fails_is_repeated` in `tests/cli/folders/test_gather.py`.
