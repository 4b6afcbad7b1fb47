# Bug 529: a column of spike times was cut to its first

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** `spike_times` of the shape (10, 1) gave one spike.

**Cause.** The rows were taken for one list for each node, and those beyond the last node were dropped.

**Fix.** More lists than nodes are an error, as in NEST, unless a list of numbers stands beside them; then NEST too drops the rest. A NumPy column is
refused by name. The tester's NEST rejected it, but with NumPy 1.24 NEST gives each node the whole column, so it has no one meaning.

**Test.** `tests/python/test_nest_calls.py`, with NEST's outcomes in `tests/data/pynest/calls.txt`: the lines with nested lists, and the refusals
named `a column`.
