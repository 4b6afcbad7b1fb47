# Bug 342: an evicted machine that hung in its start made status say building

**Found** by a model that tested the fix of bug 268.

**How it showed.** In a shared folder, a finished run stayed `building` for as long as that launcher hung.

**Cause.** Any starting launcher was taken for the next command.

**Fix.** Beside the statuses of a later generation, it is that only once a machine of that generation has been started anew. A command that finds nobody in the
folder removes those statuses anyway.

**Test.** The test with `hangs_in_its_start` in `tests/cli/evictions/test_evicted_machines.py`.
