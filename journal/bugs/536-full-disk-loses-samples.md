# Bug 536: a full disk under one recorder lost another's events

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** After an `OSError` the clock had moved, but a voltmeter in memory lacked that call's samples.

**Cause.** The files were written after the clock had moved, in one loop with the recorders in memory.

**Fix.** The files are written first. If that fails, they are cut back, and the call has not happened. Repeating it starts the simulation anew. [The
design](../calls-that-happen-wholly.md) has the options.

**Test.** `tests/python/test_nest_failed_calls.py`: `a_failed_call_changes_no_file_and_loses_no_event`.
