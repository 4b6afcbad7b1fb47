# Bug 380: a run went on after its history could not be stored

**Found** by a model that read the agreement process, and shown on the real programs.

**How it showed.** A sync of `generation-1.json` failed in a recovery. The run said one line and went on, although a failed sync must stop all with status 3.
That machine no longer answered newcomers, and would have been evicted in the next wait.

**Cause.** Any error only ended the agreement process.

**Fix.** After an error of the disk, the launcher names it and stops the run as a SIGTERM does. Killing the ranks instead would leave the other machines waiting for `--timeout`.

**Test.** `a_history_that_cannot_be_stored_stops_all` in `tests/cli/evictions/test_failing_machines.py`.
