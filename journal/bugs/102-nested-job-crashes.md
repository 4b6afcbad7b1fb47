# Bug 102: a job inside a job of the thread pool crashed

**Found by.** A model that tested the library of 0.4.0 independently.

**How it showed.** `finish()` or `connect()` inside `workers.run` gave a segmentation fault.

**Cause.** The pool took its busy workers for done, and they later called a function that was gone.

**Fix.** A nested job is a `UsageError`. A lead beside it is mended too: `run_and_idle` threw if one of its two
functions was empty.

**Test.** `ThreadPool.RefusesAJobInsideAJob` and `NeedsNeitherOfTheWaits`.
