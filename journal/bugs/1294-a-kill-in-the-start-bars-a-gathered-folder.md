# Bug 1294: a machine that is killed and resumed within a start bars a gathered folder

**Found** in the tests of 0.8.2 by a model that had not written the code. 0.8.1 has it too. **Open.**

**How it shows.** One machine has an older backup. Two others share a new disk, in which their own, later folder is gathered. One of the two is killed while it stores the model, and is resumed while the others wait. A disk error that ends it there does the same.
All exit with status 3, and say that the run has gone on without the folders that are here. Each later `resume` refuses with the same words.
With `--accept-lost-steps`, the run goes on from the gathered folder's last step, so none is lost.

**Cause.** The resumed machine is a latecomer. `Session::take_terms` lets it conclude that the command has begun an epoch if `begun` exceeds the terms' `newest_epoch` by more than 1, which is what an orderly end adds.
But `newest_epoch` leaves gathered folders out, and so is the backup's. The orderly end of the gathered folder's epoch then passes for a new epoch, and the machine's file stores it as `missed`. No folder has reached that epoch, since it never ran.

**Weighed, not tried.** The comparison could count the epochs of gathered folders. But `missed` is also what keeps a replaced machine from taking saved steps back, and a gathered trial's epoch can be later than the run's ([1255](1255-a-late-trial-ends-the-waiting-machines.md)).

**Fixed** in 0.9.0, by [deleting the guesses](../witness-alone.md). A start takes in no folder any more; `spikemux gather` does that beforehand.

**Test.** `an_intake_that_fails_is_repeated` in `tests/cli/folders/test_gather.py`.
