# Bug 535: a `Simulate` that Ctrl-C had undone had emptied the recorder's file

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** The clock and `n_events` were those of the call before, but the file had only its header.

**Cause.** `Simulate` began with a whole `Prepare`, which truncated the files.

**Fix.** An old file is replaced by a rename when the call becomes final. Until then the disk holds both. Only in a folder that takes no new file is
it rewritten in place, once the steps are done. [The design](../calls-that-happen-wholly.md) has the options. The rename caused [bug 672](672-open-file-keeps-the-old-trial.md), and is gone.

**Test.** `tests/python/test_nest_failed_calls.py`: `a_failed_call_changes_no_file_and_loses_no_event`.
