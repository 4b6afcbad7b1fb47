# Bug 736: some odd calls raise another class than in NEST

**Found** by the model that fixed [bug 730](730-value-errors-of-nest-are-missed.md), in its comparison of errors with NEST 3.11.

**How it shows.** `nodes.set(V_m={"distribution": "normal"})` raises `NESTError`, and `KeyError` in NEST. For several connections that all lack the key, `get("U")` raises `KeyError`,
where NEST gives `[]`. A script that catches such an error may take another path than in NEST.

**Cause.** NEST has no check for most of these arguments, so its outcome follows from how it happens to use them.

**Still open.** No fix was tried for these twenty calls.

**Test.** An expected failure in `tests/python/test_nest_errors.py`: `an_odd_call_ends_as_in_nest_or_is_refused`, with the calls of `tests/data/pynest/errors_that_differ.txt`.
