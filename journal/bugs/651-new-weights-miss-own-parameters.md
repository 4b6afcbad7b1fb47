# Bug 651: new weights were not simulated if a `Connect`'s synapses had parameters of their own

**Found** in 0.7.1 by a model that had not written the code, in its test of scripts and the other clients.

**How it showed.** With an array as `U`, a lesion by a list read back as set, but the targets went on firing.

**Cause.** Each set of parameters had a mask of its rows, which `Pairs.table` took for row numbers.

**Fix.** A `Part` has positions or a slice, and never a mask.

**Test.** `tests/python/test_nest_calls.py`, with NEST's outcomes in `tests/data/pynest/calls.txt`: the line with an array as `U`.
