# Bug 569: `time_in_steps` outlived a change of `record_to`

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** A file had steps where NEST's has ms.

**Cause.** NEST keeps such options in the backend. Here they were plain values of the recorder.

**Fix.** `backends.py` says which keys each backend has. A new backend begins with its defaults. Trials in NEST 3.11 showed two more rules, which now
hold too: only a label that reaches the `ascii` backend names the files, and a model shares with all its copies the options of the last `SetDefaults`
or `CopyModel`. The table also mended `get()` of a recorder on the screen, which raised.

**Test.** `tests/python/test_nest_calls.py`, with NEST's outcomes in `tests/data/pynest/calls.txt`: the lines that change `record_to`, or set a
recorder's defaults.
