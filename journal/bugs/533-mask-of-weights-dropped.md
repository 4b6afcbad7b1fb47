# Bug 533: the mask of a weight matrix was dropped

**Found** in 0.7.1 by a model that had not written the code, in its test of the leads that other tests had left.

**How it showed.** A masked weight of 9999 was used, where NEST takes the default.

**Cause.** `np.array` drops a mask.

**Fix.** Masked entries are refused wherever units are, and in ids and indices. NEST has no one rule for them: it takes a default, drops the mask or
raises, depending on the call. Its default comes from reading a masked entry as `nan`, which its `Connect` takes for a value that was not given. So a
`nan` as a weight or a delay now gives the default here too.

**Test.** `tests/python/test_nest_calls.py`, with NEST's outcomes in `tests/data/pynest/calls.txt`: the refusals named `masked`, and the lines with
`np.nan`.
