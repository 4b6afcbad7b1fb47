# Bug 250: a sweep that forked a background worker kept every trial's runs

**Found by** a model that tested the fix of bug 239, which caused it. No release had it.

**How it showed.** After 20 trials, 20 runs were in `TMPDIR`, and trial 506 ran out of open files.

**Cause.** If a worker lived at `ResetKernel`, that kernel's folder was left to the end of the process.

**Fix.** Each later kernel's end looks at those folders again.

**Test.** `test_the_runs_of_earlier_trials_go_once_their_workers_have_ended`.
