# Bug 625: with a full `TMPDIR`, a script ended with an error that had no text

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** It printed only `RunStopped:`.

**Cause.** The program's messages went into a file in that same folder.

**Fix.** They go into a nameless file in `/dev/shm`. So do those of the readers and of questions, and the list of refusals.

**Test.** `tests/python/test_nest_failed_calls.py`: `the_programs_reason_arrives_although_tmpdir_is_full`.
