# Bug 1292: a trial on a shared new disk ends the machines that wait

**Found** in the tests of 0.8.2 by a model that had not written the code. **Open,** as a case of [1255](1255-a-late-trial-ends-the-waiting-machines.md), whose expected failure stands for it.

**How it shows.** Two machines share a new disk, in which a backup is gathered that was tried while the run went on. The waiting machines exit with 3. A `resume` of all goes on from the saved step.

**Cause.** Since the fix of bug 1251, such a disk takes the folder in as any other does. That fix stays, since it mends a loss of steps.
