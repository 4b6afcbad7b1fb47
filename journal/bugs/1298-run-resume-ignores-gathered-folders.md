# Bug 1298: `run --resume` begins at step 0 beside gathered folders

**Found** in 0.8.2 by a model that had not written the code, and tested the promises.

**How it showed.** A new machine's folder held only copies of a run's two folders, saved to step 10,000. `resume` refused it, but `run --resume` began a new run at step 0 and ended with status 0.
The manual then lets the user remove the copies.

**Cause.** Subfolders are taken in only if they have the folder's run id. A folder without a run drew a new one, so the copies counted as another run's.

**Fix.** A command that may go on with a run, which is `resume` or any with `--resume`, begins none while a subfolder has saved steps. It names those folders, and says to gather the others in one of them.
On several machines this is a reservation, so the folder still joins a run that another machine holds, and then takes the copies in.

Taking them in was the other option. It would have to choose one run among several, and a model and options for it, which is a guess. Nor does the refusal compare models: an earlier release's digests differ, and so does a mistyped `--seed`.

**Test.** `run_resume_begins_no_run_beside_gathered_folders` in `tests/cli/test_intake.py`, on one machine and on two.
