# Bug 2552: `gather` drops a file that it cannot read

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** One read of the only copy of a segment failed. `gather` said "going on without that" and exited with 0, after which the manual lets the user remove the other folder.

**Cause.** `gather` worked out from the marks whether other files made up for the unread one. Once the record is spread, only the first disk's mark says how long it is, so the check was empty. It overlooked kept steps too.

**Fix.** The check is gone. `gather` takes all that it can read, and exits with status 3 if any read has failed, unless the user gives `--accept-lost-steps`.

**Test.** `test_a_segment_that_cannot_be_read_fails_it_whatever_the_marks_say` in `tests/cli/folders/test_gather.py`.
