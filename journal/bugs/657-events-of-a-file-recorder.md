# Bug 657: the `events` of a recorder that writes a file raised another class than in NEST

**Found** in 0.7.1 by a model that had not written the code, in its test of scripts and the other clients.

**How it showed.** A script's `except KeyError` missed it.

**Cause.** It was a `NESTError`.

**Fix.** With [bug 569](569-options-outlive-the-backend.md), such a recorder simply lacks the key. The tester also saw that every mistake was a
`ValueError` too. Now only those of NEST's own `ValueError` are. So an error about a name or key that NEST lacks too is no longer an `UnsupportedError`, which is a `ValueError`.

**Test.** `tests/python/test_nest_calls.py`, with NEST's outcomes in `tests/data/pynest/calls.txt`: the line that reads such `events`, and
`a_handler_of_value_errors_takes_no_error_of_another_class`.
