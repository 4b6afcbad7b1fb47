# Bug 570: a caught error about an unknown key left other values than in NEST

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** One dict went to `SetDefaults` of two models, within `try`. NEST set the keys that the second model has; here it got none.

**Cause.** All keys were checked first.

**Fix.** `SetDefaults`, `CopyModel` and `set` now do what NEST does before it raises: the known keys are set, nodes go in turn up to the first that
fails, and a copy stays. The defaults of a device ignore unknown keys, as in NEST.

What is left of a failed `Connect`, or of a failed `set` of connections, depends on NEST's order and threads, and NEST even keeps some of the values
that it rejects. Those calls, and a wrong one among several kernel attributes, raise `PartlyDone`: a `NESTError` that counts as a refusal if it is
caught.

**Test.** `tests/python/test_nest_calls.py`, with NEST's outcomes in `tests/data/pynest/calls.txt`: the lines with `fails(`, and
`an_error_after_which_nest_has_done_a_part_cannot_be_swallowed`.
