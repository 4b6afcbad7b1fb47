# Bug 493: a few failed reads erased a script's log

**Found** in 0.7.1 by a model that had not written the code, in its test of the operator's tools.

**How it showed.** Three reads in a row failed in a `resume`. The intact log and its spare were cut to nothing, and every later command took the run for one without changes.

**Cause.** `LogReader` took an error for the log's end, and `ChangeFile` cut both files to that length.

**Fix.** The log is read through [the reading layer](../reading-layer.md), and is never cut. It is only replaced by a checked copy, and not at all while a file that cannot be read is longer than that copy. See [the log's copies](../log-copies.md) for the cost. Nothing can bring back a log that 0.7.1 has erased, and it cannot be told from that of a script that was killed before its first step.

**Test.** `tests/cli/disks/test_failed_calls.py`: `a_spell_of_failed_reads_cuts_no_log`.
