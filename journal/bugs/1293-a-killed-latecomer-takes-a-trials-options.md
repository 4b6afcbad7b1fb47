# Bug 1293: a latecomer that is killed and resumed takes a gathered trial's options

**Found** in the tests of 0.8.2 by a model that had not written the code. 0.8.1 has it too. **Open,** with no fix tried and no test of its own. Its symptom and remedy are those of [1255](1255-a-late-trial-ends-the-waiting-machines.md).

**How it shows.** A new disk with a gathered trial joins waiting machines, is killed while it waits for another, and is resumed. The healthy machines exit with 3. A `resume` of all goes on rightly.

**Cause.** At the second start the folder has a `run.json`, so the intake on entry takes the trial's options under their higher revision. The fix of bug 1250 covers only the first start.
