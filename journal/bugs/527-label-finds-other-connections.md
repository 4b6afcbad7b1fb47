# Bug 527: `GetConnections(synapse_label=)` found other connections too

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** Of 16 connections of one `Connect`, 4 had the label. All 16 were found and cut.

**Cause.** The matching rows became a set of sources and a set of targets, and all connections between those were taken.

**Fix.** Where a link's labels differ, the answer holds the rows themselves. A label that was set for some connections also stays an integer now; it
had become a float.

**Test.** `tests/python/test_nest_calls.py`, with NEST's outcomes in `tests/data/pynest/calls.txt`: the lines with `synapse_label=`, among them two
multapses with different labels after a `Simulate`.
