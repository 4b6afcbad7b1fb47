# Bug 530: a sweep died after about 1,000 trials, for lack of open files

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** A loop that kept each trial's `recorder.get()` ended with `Too many open files`.

**Cause.** The dict held its kernel, whose transcript was closed only when it was collected.

**Fix.** A `Status` holds only the names that it must refuse. Collections do hold their kernel, so `ResetKernel` makes that drop all but its nodes and
settings.

**Test.** `tests/python/test_nest_sweeps.py`.
