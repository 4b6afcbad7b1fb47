# Bug 494: one damaged bit of the log reached every disk

**Found** in 0.7.1 by a model that had not written the code, in its review of the design.

**How it showed.** A bit flipped in the first machine's `changes.log` during a script. The script ended with 0, and no command could read the run.

**Cause.** The spare and the other machines got the file's bytes without a check.

**Fix.** Each entry goes from memory to both the log and the spare. A save reads both back, restores a damaged one, and sends only checked entries. See [the log's copies](../log-copies.md).

**Test.** `tests/python/test_nest_log.py`: `damage_to_the_first_machines_log_reaches_no_other_copy`.
