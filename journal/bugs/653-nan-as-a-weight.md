# Bug 653: a `nan` in a weight matrix gave other spikes than in NEST

**Found** in 0.7.1 by a model that had not written the code, in its test of scripts and the other clients.

**How it showed.** It read back as `nan`, where NEST has the model's default weight.

**Cause.** NEST's `Connect` takes `nan` for a value that was not given.

**Fix.** So does ours, for weights and delays: as a number, in an array, and from a `Parameter` such as `sin(distance) / distance`.

**Test.** `tests/python/test_nest_calls.py`, with NEST's outcomes in `tests/data/pynest/calls.txt`: the lines with `np.nan`, and that which divides by
a distance.
