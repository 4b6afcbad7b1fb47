# Bug 730: `except ValueError` missed errors that it catches in NEST

**Found** before 0.8.0 was released, by a model that had not written the code, in its test of the fixes to models and scripts.

**How it showed.** A script with a fallback for NEST 2 died at `SetKernelStatus({"grng_seed": 1})`. So did those that catch a weight array of the wrong shape, or a `Parameter` in `SetDefaults`.

**Cause.** In 0.7.1 every mistake was a `ValueError` too, which hid that many had another class than in NEST. The fix of [bug 657](657-events-of-a-file-recorder.md) ended that.
PyNEST checks some arguments before it calls its kernel, and raises Python's errors for them. We raised `NESTError`.

**Fix.** `Connect`, `SetDefaults` and `SetKernelStatus` make those checks first, with NEST's classes. We compared 403 calls with NEST 3.11. With `calls.txt` they reach 179 of the 185 places
that raise a mistake. Of the 364 that now have NEST's class, 119 had not. Two calls that NEST takes raised a mistake, and are now refused: a `Parameter` in `CopyModel`, and an unknown
key beside `dict_miss_is_error=False`. Twenty odd calls still differ ([bug 736](736-odd-calls-raise-another-class.md)), none of which is a `ValueError` in NEST.

**Test.** `tests/python/test_nest_errors.py`, with NEST's classes in `tests/data/pynest/errors.txt`. Where NEST is installed, it checks that table too.
