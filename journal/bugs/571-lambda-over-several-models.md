# Bug 571: setting `lambda` over several synapse models raised an error that NEST does not

**Found** in 0.7.1 by a model that had not written the code, in its test of the leads that other tests had left.

**How it showed.** A script that caught it went on learning.

**Cause.** The key was checked against each model alone.

**Fix.** A single value goes to the connections that have its key, and raises only if none has. A list still needs the key in every connection, as in
NEST.

**Test.** `tests/python/test_nest_calls.py`, with NEST's outcomes in `tests/data/pynest/calls.txt`: the lines that set `lambda` or `weight` of two
models.
