# Bug 120: a branch forgot its hosts after a first start that timed out

**Found by.** A model that tested the operator's work on the folders of 0.4.0 independently.

**How it showed.** The same `branch --resume` went on alone on each machine, and gave each folder an id of its own.

**Cause.** `run.json` was written at once, and `machine-N.json` only when all had met.

**Fix.** A new run stores its hosts when it enters the folder.

**Test.** `tests/cli/folders/test_identity.py`: `test_the_hosts_outlast_a_first_start_that_timed_out`.
