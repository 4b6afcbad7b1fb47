# Bug 138: a reader that overlapped a run's end said that the record was lost

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** `spikes` exited with 2 on an intact folder, about once in a hundred ends. More often it called
`report.json` damaged while a run was ending or being resumed.

**Cause.** It read the record's length before the mark, so the mark could be newer. And it took an ended mark without a
report for damage.

**Fix.** It reads report, mark and record in the reverse of the order in which they are written, which needs no second
try. A report counts as missing only if no command is alive.

**Test.** `tests/cli/results/test_whole_exports.py`: the last two tests, which hold a process with a lease on a file.
